package archive

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/store/genesis"
	"keelstone.example/keelstone/internal/store/tree"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// maxWorkers bounds the subtrees that are listed or read at once.
const maxWorkers = 16

// Want describes the leaves that a Source gives.
type Want struct {
	// Round is certified, and the caller has verified it. It need not be archived
	// itself, if its leaves are. It may be thin only if every subtree is wanted.
	Round       chain.Block
	First, Last uint8 // subtrees
	Shape       proof.Shape
	// Scratch is an empty folder for the leaves since the bases, while they are
	// sorted by subtree. The caller removes it.
	Scratch disk.FS

	// Genesis, if set, is the base of any subtree that has none in the archive yet.
	Genesis genesis.Source
	// Held, if set, takes the place of the bases. Scan then visits only later leaves.
	Held *Held
	// Unarchived are leaves of the rounds after the chains' ends.
	Unarchived []proof.Leaf
}

// Held is the wanted subtrees up to a round, which the caller has already.
type Held struct {
	Round chain.Block
	Store interface {
		Scan(subtree uint8, from, to uint64, visit func([]proof.Leaf) error) error
	}
}

func (w Want) allHeld() bool {
	return w.Held != nil && w.Round.AddsNothing(w.Held.Round, w.First, w.Last)
}

// Source is a range of subtrees as of one round: each one's newest base, and the
// runs since. Its Scans may run concurrently.
type Source struct {
	archive  *Archive
	ctx      context.Context
	want     Want
	bases    [proof.Subtrees]uint64 // their rounds
	baseless [proof.Subtrees]bool   // those that start from want.Genesis
	spill    spill
	ends     []error // one for each chain that stops short of the round
}

// Source reads the runs that a range needs beside its bases. ctx also covers the Scans.
// A nil Archive has no bases and no runs.
func (a *Archive) Source(ctx context.Context, want Want) (*Source, error) {
	if want.Round.Thin() && (want.First > 0 || want.Last < proof.Subtrees-1) {
		return nil, fmt.Errorf("round %d has no subtree roots to check leaves against: choose a later one", want.Round.Header.Round)
	}
	s := &Source{archive: a, ctx: ctx, want: want, spill: spill{files: want.Scratch}}
	if want.allHeld() {
		return s, nil
	}
	if err := s.findBases(); err != nil {
		return nil, err
	}
	// A split only ever gives away the top of a range. So whichever shard owned a
	// subtree in the past now starts at or below it.
	for _, shard := range want.Round.Cut {
		if a == nil || shard.First > want.Last {
			break
		}
		if err := s.readRuns(shard); err != nil {
			return nil, err
		}
	}
	s.add(want.Unarchived)
	if err := s.spill.flush(); err != nil {
		return nil, err
	}
	if want.Round.Thin() {
		return s, s.findRoots()
	}
	return s, nil
}

// findRoots reads every leaf once, to give a thin round its roots.
func (s *Source) findRoots() error {
	roots := new(proof.Roots)
	var group errgroup.Group
	group.SetLimit(min(runtime.GOMAXPROCS(0), maxWorkers))
	for subtree := range roots {
		group.Go(func() (err error) {
			roots[subtree], err = s.scan(uint8(subtree), func([]proof.Leaf) error { return nil })
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	if h := s.want.Round.Header; roots.Root() != h.Root {
		return s.explain(fmt.Errorf("the newest objects in bases/, and the runs after them, do not reach the certified root of round %d", h.Round))
	}
	s.want.Round.Roots = roots
	return nil
}

func (s *Source) findBases() error {
	if held := s.want.Held; held != nil {
		for subtree := range s.bases {
			s.bases[subtree] = held.Round.Header.Round
		}
		return nil
	}
	if s.archive == nil {
		return errors.New("the network has no archive")
	}
	newest, err := s.archive.NewestBases(s.ctx, s.want.First, s.want.Last)
	if err != nil {
		return err
	}
	for subtree := int(s.want.First); subtree <= int(s.want.Last); subtree++ {
		round, found := newest[uint8(subtree)]
		if !found && s.want.Genesis == nil {
			return &ObjectError{string(basesOf(uint8(subtree))) + "/*", ErrNotYet}
		}
		s.bases[subtree], s.baseless[subtree] = round, !found
	}
	return nil
}

// readRuns spills what a shard has added to the wanted subtrees since their bases.
func (s *Source) readRuns(shard proof.ShardCut) error {
	target := s.want.Round.Header.Round
	from := slices.Min(s.bases[max(shard.First, s.want.First):int(s.want.Last)+1]) + 1
	from, to, err := s.roundsOwned(shard, from, target)
	if err != nil {
		return err
	}
	runs := s.archive.RunsFrom(shard.Shard, from)
	for next := from; next <= to; {
		run, err := runs.Next(s.ctx)
		if errors.Is(err, ErrNotYet) { // which is no loss if the shard has been idle since
			s.ends = append(s.ends, fmt.Errorf("shard %d is archived only up to round %d: %w", shard.Shard, next-1, err))
			return nil
		}
		if err != nil {
			return err
		}
		if run.Gap {
			s.ends = append(s.ends, &ObjectError{run.Name(), fmt.Errorf("it marks a gap, so rounds %d to %d need a later base, and %w", run.First, run.Last, ErrNotYet)})
		}
		s.add(run.Leaves)
		if err := s.spill.flushIfFull(); err != nil {
			return err
		}
		next = run.Last + 1
	}
	return nil
}

// add spills those of some leaves that are wanted, and that the bases lack.
func (s *Source) add(leaves []proof.Leaf) {
	for _, leaf := range leaves {
		subtree := leaf.ID[0]
		inRange := s.want.First <= subtree && subtree <= s.want.Last
		if inRange && s.bases[subtree] < leaf.Round && leaf.Round <= s.want.Round.Header.Round {
			s.spill.add(leaf)
		}
	}
}

// roundsOwned narrows the rounds from to to, to those in which a shard may have
// added to the wanted subtrees. If there are none, first is above last.
func (s *Source) roundsOwned(shard proof.ShardCut, from, to uint64) (first, last uint64, err error) {
	if from > to {
		return from, to, nil
	}
	if shard.Last < s.want.First {
		owned, err := s.ownedAt(shard.Shard, from-1)
		if err != nil || !owned {
			return to + 1, to, err
		}
	}
	born, err := s.archive.firstRun(s.ctx, shard.Shard, from)
	return max(from, born), to, err
}

// ownedAt reports whether a shard's range may have reached the wanted subtrees
// after a round. The cut is not verified: a wrong one can only make a root fail.
func (s *Source) ownedAt(shard uint16, round uint64) (bool, error) {
	run, err := s.archive.RoundsChain().walk(max(1, round)).read(s.ctx)
	if errors.Is(err, ErrNotYet) {
		return true, nil
	}
	if err != nil {
		return false, err
	}
	rounds, err := parseRounds(run)
	if err != nil {
		return false, err
	}
	then, born := rounds[max(1, round)-run.First].Cut.Of(shard)
	return !born || then.Last >= s.want.First, nil
}

// firstRun returns from, or the first round of a shard's chain if it was born later.
func (a *Archive) firstRun(ctx context.Context, shard uint16, from uint64) (uint64, error) {
	leaves := a.LeavesChain(shard)
	link, err := leaves.Find(ctx, from)
	if err != nil || link.First > 0 {
		return from, err
	}
	// Each run names the last round that its chain lacks. Those lead back to the birth.
	first := from
	for limit := uint64(Newest); ; {
		link, err := leaves.Find(ctx, limit)
		if err != nil || link.First == 0 {
			return first, err
		}
		first = max(from, min(link.First, link.NeedsBase+1))
		limit = first - 1
	}
}

// Scan visits a subtree's leaves in ID order, and then compares their root with
// the certified one. So nothing that it has visited may be used until it returns
// nil, as is the way with leafstore's FillFrom.
func (s *Source) Scan(subtree uint8, visit func([]proof.Leaf) error) error {
	if subtree < s.want.First || subtree > s.want.Last {
		return tree.ErrOutOfRange
	}
	if s.want.allHeld() {
		return nil
	}
	root, err := s.scan(subtree, visit)
	if err == nil && root != s.want.Round.Roots[subtree] {
		return s.mismatch(subtree)
	}
	return err
}

func (s *Source) scan(subtree uint8, visit func([]proof.Leaf) error) (proof.Hash, error) {
	recent, err := s.spill.sorted(subtree)
	if err != nil {
		return proof.Hash{}, err
	}
	round := s.want.Round.Header.Round
	return tree.SubtreeRoot(s.want.Shape, func(hash func([]proof.Leaf) error) error {
		give := func(leaves []proof.Leaf) error {
			if len(leaves) == 0 {
				return nil
			}
			if err := hash(leaves); err != nil { // a state is listed twice
				return errors.Join(err, s.mismatch(subtree))
			}
			if s.want.Held != nil {
				leaves = slices.DeleteFunc(leaves, func(leaf proof.Leaf) bool { return leaf.Round <= s.bases[subtree] })
			}
			return visit(leaves)
		}
		err := s.scanBase(subtree, func(old []proof.Leaf) error {
			var merged []proof.Leaf
			merged, recent = merge(slices.DeleteFunc(old, func(leaf proof.Leaf) bool { return leaf.Round > round }), recent)
			return give(merged)
		})
		if err != nil {
			return err
		}
		return give(recent)
	})
}

// scanBase visits what a subtree starts from. visit may change the leaves.
func (s *Source) scanBase(subtree uint8, visit func([]proof.Leaf) error) error {
	visitCopy := func(leaves []proof.Leaf) error { return errors.Join(s.ctx.Err(), visit(slices.Clone(leaves))) }
	switch {
	case s.want.Held != nil:
		return s.want.Held.Store.Scan(subtree, 0, s.bases[subtree], visitCopy)
	case s.baseless[subtree]:
		return s.want.Genesis.Scan(subtree, visitCopy)
	}
	return s.archive.scanBase(s.ctx, subtree, s.bases[subtree], visit)
}

// merge returns all of old with those of recent that sort among them, and the rest of recent.
func merge(old, recent []proof.Leaf) (merged, rest []proof.Leaf) {
	if len(recent) == 0 {
		return old, nil
	}
	merged = make([]proof.Leaf, 0, len(old)+len(old)/2)
	for _, leaf := range old {
		for len(recent) > 0 && recent[0].ID.Compare(leaf.ID) < 0 {
			merged, recent = append(merged, recent[0]), recent[1:]
		}
		merged = append(merged, leaf)
	}
	return merged, recent
}

func (s *Source) mismatch(subtree uint8) error {
	const what = "subtree %d does not reach its certified root in round %d from %s and the runs after it"
	base := basesOf(subtree).name(s.bases[subtree])
	if s.want.Held != nil || s.baseless[subtree] {
		base = fmt.Sprint("its leaves of round ", s.bases[subtree])
	}
	return s.explain(fmt.Errorf(what, subtree, s.want.Round.Header.Round, base))
}

// explain adds to a wrong root what the archive is known to lack.
func (s *Source) explain(err error) error { return errors.Join(append([]error{err}, s.ends...)...) }
