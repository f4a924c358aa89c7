package split

import (
	"slices"

	"keelstone.example/keelstone/internal/consensus/rounds"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/shard/fetch"
	"keelstone.example/keelstone/internal/shard/flow"
	"keelstone.example/keelstone/internal/shard/ledger"
	"keelstone.example/keelstone/proof"
)

// Until its shard is born, a replica has no log to replay, and gets each round's
// leaves from a peer. A peer keeps leaves by ID, so finding those of one old
// round costs it a pass over its disk, and so does finding those of a thousand.
// A replica therefore asks for a whole stretch of rounds at once. If it is
// further behind than is worth replaying, it skips the rounds with a new copy.

// maxStretchLeaves bounds the leaves that the whole network added in one
// stretch, and so the memory for them.
const maxStretchLeaves = 1 << 21

// stretch is the fetched leaves of consecutive rounds, each in ID order.
type stretch struct {
	first  uint64
	rounds [][]proof.Leaf
}

// take removes a round's leaves, if that round is the first.
func (st *stretch) take(round uint64) (leaves []proof.Leaf, ok bool) {
	if len(st.rounds) == 0 || st.first != round {
		return nil, false
	}
	leaves, st.rounds[0] = st.rounds[0], nil
	st.first, st.rounds = round+1, st.rounds[1:]
	return leaves, true
}

// newStretch sorts leaves into the rounds first to last, and empties bySubtree.
// A leaf of any other round is a peer's mistake, and is left out.
func newStretch(first, last uint64, bySubtree [][]proof.Leaf) stretch {
	st := stretch{first: first, rounds: make([][]proof.Leaf, last-first+1)}
	for subtree, leaves := range bySubtree {
		for _, leaf := range leaves {
			if first <= leaf.Round && leaf.Round <= last {
				st.rounds[leaf.Round-first] = append(st.rounds[leaf.Round-first], leaf)
			}
		}
		bySubtree[subtree] = nil
	}
	return st
}

// Inherit gets the leaves that the next round adds to a shard that is not born yet.
func (s *Splitter) Inherit(next chain.Round, done func(leaves [][]proof.Leaf)) {
	leaves, ok := s.inherited.take(next.Header.Round)
	if ok {
		done([][]proof.Leaf{leaves})
		return
	}
	again := func() { s.Inherit(next, done) }
	if s.historyIsArriving() {
		s.ledger.After(flow.Tick, again)
		return
	}

	placement, applied, latest := s.ledger.Placement(), s.ledger.Applied(), s.cfg.Rounds.Latest()
	var goal, end chain.Round
	s.ledger.Run(func() (err error) {
		goal, err = s.cfg.Rounds.First(next.Header.Round, latest, placement.In)
		if err != nil {
			return err
		}
		end, err = s.stretchEnd(applied, next, goal, placement)
		return err
	}, func(err error) {
		if err != nil {
			s.ledger.FailLoading(err)
			return
		}
		skipping := !goal.Thin() && s.cfg.SkipTo(goal.Header.Round) // a copy needs roots to be checked against
		if !skipping {
			s.fetchStretch(next.Header.Round, end, again)
		}
	})
}

// historyIsArriving reports whether many more rounds are about to be stored, so
// that it is too soon to tell how far there is to go.
func (s *Splitter) historyIsArriving() bool {
	known := s.cfg.Rounds
	return known.HeardOf() > known.Number()+rounds.MaxLag && known.Age() < fetch.PageTimeout
}

// stretchEnd runs in a job. A stretch ends at the goal, or sooner once it is
// full, or where an earlier split narrows the range that is fetched.
func (s *Splitter) stretchEnd(applied, next, goal chain.Round, p ledger.Placement) (chain.Round, error) {
	return s.cfg.Rounds.First(next.Header.Round, goal, func(round chain.Round) bool {
		full := round.Header.Leaves-applied.Header.Leaves >= maxStretchLeaves
		narrowed := p.Span(round.Cut).Last != p.Span(applied.Cut).Last
		return full || narrowed
	})
}

// fetchStretch fetches the leaves of the rounds from first to end.
func (s *Splitter) fetchStretch(first uint64, end chain.Round, done func()) {
	var changed []uint8
	for subtree := range s.ledger.Span().Subtrees {
		if end.Thin() || end.Roots[subtree] != s.ledger.Applied().Roots[subtree] {
			changed = append(changed, subtree)
		}
	}
	// All are asked for at once. A round trip for each would take longer than a round on a long link.
	found := make([][]proof.Leaf, proof.Subtrees)
	var wants []*fetch.Want
	for run := range slices.Chunk(changed, len(changed)/fetch.MaxWants+1) {
		take := func(leaves []proof.Leaf, _ bool) error {
			found[run[0]] = append(found[run[0]], leaves...)
			return nil
		}
		wants = append(wants, &fetch.Want{Subtree: run[0], Through: run[len(run)-1], From: first, To: end.Header.Round, Take: take})
	}
	s.cfg.Fetcher.Fetch(s.ledger.Span(), wants, func(err error) {
		if err != nil {
			s.env.Fail(err)
			return
		}
		var fetched stretch
		s.ledger.Run(func() error {
			fetched = newStretch(first, end.Header.Round, found)
			return nil
		}, func(error) {
			s.inherited = fetched
			done()
		})
	})
}
