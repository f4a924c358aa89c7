package split

import (
	"cmp"
	"errors"
	"slices"
	"sort"
	"time"

	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/shard/ledger"
	"keelstone.example/keelstone/internal/shard/load/fetch"
	"keelstone.example/keelstone/internal/store/history"
	"keelstone.example/keelstone/proof"
)

// cededRange is a range that a split gave to another shard. Until it is
// released, this shard may have the only copies. So every replica holds it,
// even one that is rebuilt after the split.
type cededRange struct {
	ledger.Span // the new shard and its range, as it got it
	round       uint64
	roots       *proof.Roots // nil while the history lacks them. The range is then not copied
	index       uint64       // of the old shard's log, in that round's cut
}

// listState says how far the search for them has got.
type listState int

const (
	unlisted listState = iota
	listing            // a job is searching the rounds
	listed
)

// cededRanges is what one ledger knows of them.
type cededRanges struct {
	list  []cededRange
	state listState
	above uint8 // list has those above this subtree
	whole bool  // since the tree was loaded, the store has had all that are not released

	rootless []uint64 // the rounds of the splits that are not released, and have no roots
	listedAt time.Duration
}

// relistEvery is how often the history is asked whether it has been sent such roots.
const relistEvery = time.Second

// findCeded lists the ranges that were ceded up to a round, in a job.
func (s *Splitter) findCeded(upTo chain.Round, done func([]cededRange, error)) {
	placement := s.ledger.Placement()
	var found []cededRange
	s.ledger.Run(func() (err error) {
		found, err = s.searchCuts(upTo, placement)
		return err
	}, func(err error) { done(found, err) })
}

// searchCuts finds the splits in the certified cuts, since a replica on an old
// disk may have a roster that lacks them.
func (s *Splitter) searchCuts(upTo chain.Round, p ledger.Placement) (found []cededRange, err error) {
	get := func(n int) chain.Round {
		round, failed := s.cfg.Rounds.Get(uint64(n))
		if failed != nil {
			round, err = upTo, cmp.Or(err, failed)
		}
		return round
	}
	last := p.Span(upTo.Cut).Last
	for last < p.Span(s.cfg.Genesis.Cut).Last {
		n := sort.Search(int(upTo.Header.Round), func(n int) bool { return p.Span(get(n).Cut).Last <= last })
		before, split := get(n-1), get(n)
		if err != nil || !p.In(before) { // the rest went before this shard was born
			break
		}
		roots := s.ledger.RootsOf(split, last+1)
		found = append(found, cededRange{ledger.Span(split.Cut.Owner(last + 1)), split.Header.Round, roots, p.Span(split.Cut).Index})
		last = p.Span(before.Cut).Last
	}
	return found, err
}

// WantCeded calls done with what the store lacks of the ranges that were ceded
// up to a round, and are not released. It leaves out those that could not be checked: KeepCeded sees to them.
func (s *Splitter) WantCeded(upTo chain.Round, done func([]*fetch.Want, error)) {
	s.findCeded(upTo, func(list []cededRange, err error) { done(s.wants(list), err) })
}

func (s *Splitter) wants(list []cededRange) (wants []*fetch.Want) {
	for _, c := range list {
		if c.roots == nil || s.cfg.Children.isReleased(c.Shard) {
			continue
		}
		for subtree := range c.Subtrees {
			if w := s.want(c, subtree); w != nil {
				wants = append(wants, w)
			}
		}
	}
	return wants
}

// want checks the subtree's root itself, as no tree is loaded from a ceded range.
func (s *Splitter) want(c cededRange, subtree uint8) *fetch.Want {
	store := s.ledger.Store()
	have, held := store.Head(subtree)
	w := fetch.IntoStore(store, subtree, c.round, have, held)
	if w == nil {
		return nil
	}
	w.Others = s.env.Roster().Replicas(c.Shard)
	w.Needless = func() bool { return s.cfg.Children.isReleased(c.Shard) }
	fill := w.Take
	w.Take = func(leaves []proof.Leaf, last bool) error {
		err := fill(leaves, last)
		if err != nil || !last {
			return err
		}
		_, err = s.ledger.CheckLeaves(subtree, c.round, c.roots[subtree])
		return err
	}
	return w
}

// LacksCededUpTo returns the log's index at the last split whose range the store lacks, or zero.
// Archiving the log up to there takes that range's leaves. known is false until the splits are listed.
func (s *Splitter) LacksCededUpTo() (index uint64, known bool) {
	if !s.ledger.Loaded() || s.ceded.state != listed {
		return 0, false
	}
	for _, c := range s.ceded.list {
		if len(s.ledger.Missing(c.Span)) > 0 {
			index = max(index, c.index)
		}
	}
	return index, true
}

// KeepCeded keeps the store to the ceded ranges that are not released, no more and no less.
func (s *Splitter) KeepCeded() {
	switch {
	case !s.ledger.Loaded() || s.cfg.Fetcher.Progress() != nil || s.ceded.state == listing:
	case s.ceded.state == unlisted || s.ceded.above != s.ledger.Span().Last:
		s.listCeded()
	case len(s.ceded.rootless) > 0 && s.env.Elapsed()-s.ceded.listedAt >= relistEvery:
		s.listCeded()
	case !s.ceded.whole:
		s.fetchCeded()
	default:
		for _, c := range s.ceded.list {
			needless := s.cfg.Children.isReleased(c.Shard) && !s.cfg.Unarchived(c.round)
			if needless && s.ledger.Durable().Header.Round >= c.round {
				s.ledger.DropRange(c.Span)
			}
		}
	}
}

func (s *Splitter) listCeded() {
	above := s.ledger.Span().Last
	s.ceded.state = listing
	s.findCeded(s.ledger.Applied(), func(list []cededRange, err error) {
		s.ceded.state = unlisted
		switch {
		case err == nil:
			s.ceded.list, s.ceded.state, s.ceded.above, s.ceded.listedAt = list, listed, above, s.env.Elapsed()
			s.seekRoots()
			s.KeepCeded()
		case !errors.Is(err, history.ErrNotYet): // the next tick tries again
			s.ledger.Fail(err)
		}
	})
}

// seekRoots asks for the roots that are missing, even of a range that the store has: a peer may need them from here.
func (s *Splitter) seekRoots() {
	var rootless []uint64
	for _, c := range s.ceded.list {
		if c.roots != nil || s.cfg.Children.isReleased(c.Shard) {
			continue
		}
		rootless = append(rootless, c.round)
		if s.cannotCopy(c) && !slices.Contains(s.ceded.rootless, c.round) {
			s.env.Log.Warn("this replica lacks a range that a split took, and the roots to check a copy against. It works, but is "+
				"not ready until a peer or the archive supplies them, or most of the new shard's replicas have the range", "shard", c.Shard, "round", c.round)
		}
	}
	s.ceded.rootless = rootless
	s.cfg.Rounds.SeekRoots(rootless)
}

// cannotCopy reports whether the store must have a range, lacks some of it, and has nothing to check a copy against.
func (s *Splitter) cannotCopy(c cededRange) bool {
	lacks := false
	for subtree := range c.Subtrees {
		have, held := s.ledger.Store().Head(subtree)
		lacks = lacks || !held || have < c.round
	}
	return lacks && c.roots == nil && !s.cfg.Children.isReleased(c.Shard)
}

// fetchCeded completes a store that was whole but for a ceded range, after damage
// or a restore from a backup. The replica works meanwhile, but does not count as ready.
func (s *Splitter) fetchCeded() {
	wants := s.wants(s.ceded.list)
	s.ceded.whole = len(wants) == 0 && !slices.ContainsFunc(s.ceded.list, s.cannotCopy)
	if len(wants) == 0 || s.ledger.Room() == 0 {
		return
	}
	s.env.Log.Info("copying a range that its new shard may not have yet", "subtrees", len(wants))
	s.cfg.Fetcher.Fetch(ledger.Span{}, wants, func(err error) {
		if err != nil {
			s.ledger.FailLoading(err)
			return
		}
		s.KeepCeded()
	})
}
