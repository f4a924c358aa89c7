package split

import (
	"slices"

	"keelstone.example/keelstone/internal/consensus/rounds"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/shard/flow"
	"keelstone.example/keelstone/internal/shard/ledger"
	"keelstone.example/keelstone/internal/shard/load/fetch"
	"keelstone.example/keelstone/proof"
)

// Until its shard is born, a replica has no log to replay, and gets each round's
// leaves from a peer. A peer keeps leaves by ID, so finding those of one old
// round costs it a pass over its disk, and so does finding those of a thousand.
// A replica therefore asks for a whole stretch of rounds at once. If it is
// further behind than is worth replaying, it skips the rounds with a new copy.

// maxStretchLeaves is the most that the range is expected to gain in one stretch, by its share of
// the network's. The stretch is cut short if it gains twice that, which bounds the memory.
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

// part is some subtrees' leaves of the rounds first to last, in ID order.
type part struct {
	first, last uint64
	room        int
	leaves      []proof.Leaf
}

// add takes more leaves, and gives up the later rounds if there are too many.
func (p *part) add(leaves []proof.Leaf, _ bool) error {
	late := func(leaf proof.Leaf) bool { return leaf.Round > p.last }
	p.leaves = append(p.leaves, slices.DeleteFunc(leaves, late)...)
	for len(p.leaves) > p.room && p.last > p.first {
		p.last = p.first + (p.last-p.first)/2
		p.leaves = slices.DeleteFunc(p.leaves, late)
	}
	return nil
}

// newStretch sorts leaves into the rounds from first on that every part has, up to last, and empties the parts.
// A leaf of an earlier round is a peer's mistake, and is left out.
func newStretch(first, last uint64, parts []*part) stretch {
	for _, p := range parts {
		last = min(last, p.last)
	}
	st := stretch{first: first, rounds: make([][]proof.Leaf, last-first+1)}
	for _, p := range parts {
		for _, leaf := range p.leaves {
			if first <= leaf.Round && leaf.Round <= last {
				st.rounds[leaf.Round-first] = append(st.rounds[leaf.Round-first], leaf)
			}
		}
		p.leaves = nil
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
		skipping := !goal.Thin() && s.cfg.SkipTo(goal.Header) // a copy needs roots to be checked against
		if !skipping {
			s.fetchStretch(next.Header.Round, end, again)
		}
	})
}

// historyIsArriving reports whether many more rounds are about to be stored, so
// that it is too soon to tell how far there is to go.
func (s *Splitter) historyIsArriving() bool {
	known := s.cfg.Rounds
	return known.HeardOf() > known.Number()+rounds.MaxLag(s.env.Network) && known.Age() < fetch.PageTimeout
}

// stretchEnd runs in a job. A stretch ends at the goal, or sooner once it is
// full, or where an earlier split narrows the range that is fetched.
func (s *Splitter) stretchEnd(applied, next, goal chain.Round, p ledger.Placement) (chain.Round, error) {
	span := p.Span(applied.Cut)
	return s.cfg.Rounds.First(next.Header.Round, goal, func(round chain.Round) bool {
		full := (round.Header.Leaves-applied.Header.Leaves)*(uint64(span.Last-span.First)+1)/proof.Subtrees >= maxStretchLeaves
		narrowed := p.Span(round.Cut).Last != span.Last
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
	runs := slices.Collect(slices.Chunk(changed, len(changed)/fetch.MaxWants+1))
	var parts []*part
	var wants []*fetch.Want
	for _, run := range runs {
		p := &part{first: first, last: end.Header.Round, room: 2 * maxStretchLeaves / len(runs)}
		parts = append(parts, p)
		wants = append(wants, &fetch.Want{Subtree: run[0], Through: run[len(run)-1], From: first, To: end.Header.Round, Take: p.add})
	}
	s.cfg.Fetcher.Fetch(s.ledger.Span(), wants, func(err error) {
		if err != nil {
			s.env.Fail(err)
			return
		}
		var fetched stretch
		s.ledger.Run(func() error {
			fetched = newStretch(first, end.Header.Round, parts)
			return nil
		}, func(error) {
			s.inherited = fetched
			done()
		})
	})
}
