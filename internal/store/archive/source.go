package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"

	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/store/genesis"
	"keelstone.example/keelstone/internal/store/tree"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

const (
	// maxWorkers bounds the subtrees that are listed or read at once.
	maxWorkers = 16
	// sourcePartsAhead lets S3, at 90 MB a second for each request, keep up with a core that hashes.
	sourcePartsAhead = 4
	// batchLeaves is how many leaves a scan hands over at a time.
	batchLeaves = 1 << 12
)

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

	// Genesis, if set, is the oldest base of every subtree.
	Genesis genesis.Source
	// Held, if set, takes the place of the bases. Scan then visits only later leaves.
	Held *Held
	// Unarchived are rival accounts of the rounds after the chains' ends. Scan takes
	// the first, until Check has found for each subtree one that gives its root.
	Unarchived []Account
}

// An Account returns, in ID order, the leaves that someone says a subtree has gained.
type Account func(subtree uint8) []proof.Leaf

// LeavesIn returns what some lists, each in ID order, have in a subtree. It is in the order of an Account.
func LeavesIn(subtree uint8, lists [][]proof.Leaf) (leaves []proof.Leaf) {
	for _, list := range lists {
		start := sort.Search(len(list), func(i int) bool { return list[i].ID[0] >= subtree })
		end := sort.Search(len(list), func(i int) bool { return list[i].ID[0] > subtree })
		leaves = append(leaves, list[start:end]...)
	}
	slices.SortFunc(leaves, ByIDThenRound)
	return leaves
}

// Held is the wanted subtrees up to a round, which the caller has already.
type Held struct {
	Round chain.Block
	Store interface {
		Scan(subtree uint8, from, to uint64, visit func([]proof.Leaf) error) error
	}
}

func (w Want) allHeld() bool {
	return w.Held != nil && len(w.Unarchived) == 0 && w.Round.AddsNothing(w.Held.Round, w.First, w.Last)
}

func (w Want) subtrees() (all []uint8) {
	for subtree := int(w.First); subtree <= int(w.Last); subtree++ {
		all = append(all, uint8(subtree))
	}
	return all
}

// Source is a range of subtrees as of one round: a base of each, and the runs since.
// It starts from the newest bases, and Check replaces those that fail.
// Its Scans may run concurrently, but not beside Check.
type Source struct {
	archive *Archive
	ctx     context.Context
	want    Want

	// What each subtree is read from.
	bases    [proof.Subtrees]uint64 // their rounds
	baseless [proof.Subtrees]bool   // it starts from want.Genesis
	held     [proof.Subtrees]bool   // it starts from want.Held
	accounts [proof.Subtrees]int    // its place in want.Unarchived

	// doubts and undated are rebuilt leaves that may be of other rounds, and redated those that stand in for them.
	doubts  [proof.Subtrees][][]proof.Leaf
	undated [proof.Subtrees]undated
	redated [proof.Subtrees][]proof.Leaf

	spill spill
	// unread is the last round whose leaves the spill lacks, for each subtree.
	unread [proof.Subtrees]uint64

	cuts map[uint64]proof.Cut // of the bases' rounds, as far as they were needed

	damage []error // objects that were needed, and are missing or bad
	lacks  []error // gaps, and chains that stop short of the round, which may be no loss
}

// Source reads the runs that a range needs beside its bases. ctx also covers the Scans.
// A nil Archive has no bases and no runs.
func (a *Archive) Source(ctx context.Context, want Want) (*Source, error) {
	if want.Round.Thin() && (want.First > 0 || want.Last < proof.Subtrees-1) {
		return nil, fmt.Errorf("round %d has no subtree roots to check leaves against: choose a later one", want.Round.Header.Round)
	}
	if a != nil {
		a = new(*a)
		a.partsAhead = sourcePartsAhead
	}
	s := &Source{archive: a, ctx: ctx, want: want, spill: spill{files: want.Scratch}, cuts: map[uint64]proof.Cut{}}
	if want.allHeld() {
		return s, nil
	}
	if err := s.findBases(); err != nil {
		return nil, err
	}
	for subtree := range s.unread {
		s.unread[subtree] = want.Round.Header.Round
	}
	if err := s.readRuns(); err != nil {
		return nil, err
	}
	if want.Round.Thin() {
		return s, s.findRoots()
	}
	return s, nil
}

func (s *Source) findBases() error {
	if held := s.want.Held; held != nil {
		for subtree := range s.bases {
			s.bases[subtree], s.held[subtree] = held.Round.Header.Round, true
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
	for _, subtree := range s.want.subtrees() {
		round, found := newest[subtree]
		if !found && s.want.Genesis == nil && s.want.Round.Thin() { // no subtree can be checked without it
			return noBase(subtree)
		}
		s.bases[subtree], s.baseless[subtree] = round, !found
	}
	return nil
}

func noBase(subtree uint8) error { return &ObjectError{string(basesOf(subtree)) + "/*", ErrNotYet} }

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
	root, err := s.scan(subtree, func(leaves []proof.Leaf) error {
		if held := s.want.Held; held != nil {
			leaves = slices.DeleteFunc(leaves, func(leaf proof.Leaf) bool { return leaf.Round <= held.Round.Header.Round })
		}
		return visit(leaves)
	})
	if errors.Is(err, errWrongRoot) || err == nil && root != s.want.Round.Roots[subtree] {
		return s.explain(s.mismatch(subtree))
	}
	return err
}

// A Store is what Fill fills: a leafstore.Store.
type Store interface {
	Head(subtree uint8) (round uint64, held bool)
	Fillers() int
	FillFrom(first, last uint8, round uint64, scan func(subtree uint8, visit func([]proof.Leaf) error) error) error
}

// Fill brings a store to the round. A sound archive is read once. If a subtree
// fails, it checks those that are left, and goes on.
func (s *Source) Fill(store Store) error {
	round := s.want.Round.Header.Round
	filled := func(subtree uint8) bool {
		head, held := store.Head(subtree)
		return held && head >= round
	}
	fill := func() error {
		return store.FillFrom(s.want.First, s.want.Last, round, func(subtree uint8, visit func([]proof.Leaf) error) error {
			if filled(subtree) {
				return nil
			}
			return s.Scan(subtree, visit)
		})
	}
	if err := fill(); err == nil || s.want.allHeld() {
		return err
	}
	if err := s.check(slices.DeleteFunc(s.want.subtrees(), filled), store.Fillers(), ignore); err != nil {
		return err
	}
	return fill()
}

// errWrongRoot stands for leaves that cannot be the certified ones.
var errWrongRoot = errors.New("the leaves do not give the root")

// badBase is a failure to read a subtree's base.
type badBase struct{ error }

func (b badBase) Unwrap() error { return b.error }

// scan visits a subtree's leaves, and returns their root. visit may change them.
func (s *Source) scan(subtree uint8, visit func([]proof.Leaf) error) (proof.Hash, error) {
	var unarchived []proof.Leaf
	if len(s.want.Unarchived) > 0 {
		unarchived = s.want.Unarchived[s.accounts[subtree]](subtree)
	}
	if redated := s.redated[subtree]; len(redated) > 0 {
		unarchived = slices.Concat(unarchived, redated)
		slices.SortStableFunc(unarchived, byID)
	}
	return tree.SubtreeRoot(s.want.Shape, func(hash func([]proof.Leaf) error) error {
		var batch []proof.Leaf
		give := func() error {
			leaves := batch
			batch = batch[:0]
			switch {
			case len(leaves) == 0:
				return nil
			case hash(leaves) != nil: // a state is listed twice
				return errWrongRoot
			}
			return errors.Join(s.ctx.Err(), visit(leaves))
		}
		err := s.merge(subtree, unarchived, func(leaf *proof.Leaf) error {
			batch = append(batch, *leaf)
			if len(batch) < batchLeaves {
				return nil
			}
			return give()
		})
		if err != nil {
			return err
		}
		return give()
	})
}

// merge gives take a subtree's leaves up to the round, in ID order: its base's, and the later ones.
// As in the tree, a state keeps its first leaf.
func (s *Source) merge(subtree uint8, unarchived []proof.Leaf, take func(*proof.Leaf) error) error {
	round := s.want.Round.Header.Round
	var lastOld proof.Hash
	var hasOld bool
	takeRecent := func(leaf *proof.Leaf) error {
		if leaf.Round <= s.bases[subtree] || leaf.Round > round || hasOld && leaf.ID == lastOld {
			return nil
		}
		return take(leaf)
	}
	return s.spill.read(subtree, unarchived, func(recent *merger) (failed error) {
		err := s.scanBase(subtree, func(old []proof.Leaf) error {
			for i := 0; i < len(old) && failed == nil; i++ {
				failed = recent.takeBefore(&old[i].ID, takeRecent)
				if failed == nil && old[i].Round <= round {
					lastOld, hasOld = old[i].ID, true
					failed = take(&old[i])
				}
			}
			return failed
		})
		switch {
		case failed != nil:
			return failed
		case err != nil:
			return badBase{err}
		}
		return recent.takeBefore(nil, takeRecent)
	})
}

// scanBase visits what a subtree starts from.
func (s *Source) scanBase(subtree uint8, visit func([]proof.Leaf) error) error {
	switch {
	case s.held[subtree]:
		return s.want.Held.Store.Scan(subtree, 0, s.bases[subtree], visit)
	case s.baseless[subtree] && s.want.Genesis == nil:
		return noBase(subtree)
	case s.baseless[subtree]:
		return s.want.Genesis.Scan(subtree, visit)
	}
	return s.archive.scanBase(s.ctx, subtree, s.bases[subtree], visit)
}

func (s *Source) mismatch(subtree uint8) error {
	const what = "subtree %d does not reach its certified root in round %d from %s and the runs after it"
	base := basesOf(subtree).name(s.bases[subtree])
	if s.held[subtree] || s.baseless[subtree] {
		base = fmt.Sprint("its leaves of round ", s.bases[subtree])
	}
	return fmt.Errorf(what, subtree, s.want.Round.Header.Round, base)
}

// Roots returns the round's subtree roots. Those of a thin round have been computed from the leaves, and give its certified root.
func (s *Source) Roots() *proof.Roots { return s.want.Round.Roots }

// Damage returns an error for each object that was needed and could not be used,
// whether or not something else has stood in for it.
func (s *Source) Damage() []error { return s.damage }

// explain adds to some failures what the archive is known to lack.
func (s *Source) explain(errs ...error) error {
	return errors.Join(slices.Concat(errs, s.damage, s.lacks)...)
}

// note adds an error to a list that does not have it yet.
func note(list *[]error, err error) {
	if !slices.ContainsFunc(*list, func(other error) bool { return other.Error() == err.Error() }) {
		*list = append(*list, err)
	}
}
