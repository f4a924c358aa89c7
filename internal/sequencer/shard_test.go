package sequencer

import (
	"time"

	"keelstone.example/keelstone/internal/certifier/slicetest"
	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/proof"
)

const (
	entrySpends = 2
	entryEvery  = 400 * time.Millisecond
)

// shard stands in for a shard's leader: a log that grows steadily, and slices
// built from scratch by the real tree.
type shard struct {
	n    *net
	id   uint16
	node *simloop.Node // nil for shard 0, which is on the sequencer's
	env  loop.Env

	loaded    bool
	buildTime func(spends int) time.Duration
	split     *wire.Split

	log      []*wire.Ahead // entry i has index i+1
	requests []*wire.SliceRequest
	ready    *wire.SliceReady             // answers the last request
	parts    map[uint64][]*wire.SlicePart // by round
}

func (n *net) addShard() *shard {
	s := &shard{n: n, id: uint16(len(n.shards)), loaded: true, parts: map[uint64][]*wire.SlicePart{}}
	s.buildTime = func(int) time.Duration { return 20 * time.Millisecond }
	n.shards = append(n.shards, s)
	if s.id > 0 {
		s.node = n.Add(roster.AggregatorName(s.id, 0), func(env loop.Env) (loop.Handler, error) {
			s.env = env
			return s, nil
		})
	}
	n.After(entryEvery, s.grow)
	return s
}

func (s *shard) grow() {
	s.n.After(entryEvery, s.grow)
	span, born := s.n.latest().Cut.Of(s.id)
	if !s.loaded || !born {
		return
	}
	// Only the first subtrees, so that a split moves no entry.
	entry := slicetest.Entry(s.n.Network.ID, uint64(len(s.log)+1), entrySpends, span.First, span.First+15)
	if s.log = append(s.log, entry); s.node == nil && s.n.leader.Up() || s.node != nil && s.node.Up() {
		s.toCertifiers(entry)
	}
}

func (s *shard) toCertifiers(m any) { loop.Broadcast(s.env, s.n.Roster.Certifiers(), m) }

func (s *shard) Handle(from roster.Node, m any) {
	switch m := m.(type) {
	case *wire.SliceRequest:
		s.answer(from, m)
	case *wire.SliceNeed:
		for _, index := range m.Entries {
			s.env.Send(from.Name, s.log[index-1])
		}
		for _, part := range s.parts[m.Round] {
			s.env.Send(from.Name, part)
		}
	}
}

func (s *shard) answer(from roster.Node, m *wire.SliceRequest) {
	s.env.Send(from.Name, &wire.SliceBuilding{Ballot: m.Ballot, Round: m.Round})
	if len(s.requests) > 0 {
		last := s.requests[len(s.requests)-1]
		if order := m.Ballot.Compare(last.Ballot); order < 0 || order == 0 && m.Round <= last.Round {
			if s.ready != nil {
				s.env.Send(from.Name, s.ready)
			}
			return
		}
	}
	s.requests, s.ready = append(s.requests, m), nil
	if s.id == 0 {
		s.n.closed[m.Round] = s.n.Elapsed()
	}
	old, span := s.replay(m.Steps)
	entries := s.log[span.Index:]
	entries = entries[:min(len(entries), max(m.MaxSpends/entrySpends, 1))]
	s.env.After(s.buildTime(len(entries)*entrySpends), func() {
		if s.requests[len(s.requests)-1] != m {
			return
		}
		label := wire.SlicePart{Round: m.Round, Build: s.env.Rand().Uint64(), First: span.First, Last: span.Last}
		slice := slicetest.Build(s.n.Shape, label, old, entries...)
		s.ready = &wire.SliceReady{
			Ballot: m.Ballot, Round: m.Round, Cut: proof.Position{Term: 1, Index: span.Index + uint64(len(entries))},
			Roots: slice.Roots, Inserted: uint64(len(slice.Leaves)),
		}
		if s.split != nil && s.split.First <= span.Last {
			s.ready.Split = s.split
		}
		if s.parts[m.Round] = slice.Parts; len(entries) > 0 {
			for _, part := range slice.Parts {
				s.toCertifiers(part)
			}
		}
		s.env.Send(from.Name, s.ready)
	})
}

// replay returns the shard's leaves and place as of the last step.
func (s *shard) replay(steps []wire.Step) (leaves []proof.Leaf, span proof.ShardCut) {
	for round := range steps[len(steps)-1].Round + 1 {
		var cut proof.Cut
		if round < steps[0].Round {
			cut = s.n.rounds[round].Cut
		} else {
			cut = steps[round-steps[0].Round].Cut
		}
		next, _ := cut.Of(s.id)
		leaves, span = append(leaves, slicetest.Leaves(round, s.log[span.Index:next.Index]...)...), next
	}
	return leaves, span
}
