package sequencer

import (
	"time"

	"keelstone.example/keelstone/internal/certifier/slicetest"
	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/attest"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/consensus/fence"
	"keelstone.example/keelstone/internal/consensus/shardtest"
	"keelstone.example/keelstone/proof"
)

const (
	entrySpends = 2
	entryEvery  = 400 * time.Millisecond
)

// shard stands in for a shard's leader: a log that grows steadily, and slices
// built from scratch by the real tree. It starts on a round only at its close,
// and takes one step for the first entry and another for the rest.
type shard struct {
	n    *net
	id   uint16
	node *simloop.Node // nil for shard 0, which is on the sequencer's
	env  loop.Env

	loaded    bool
	buildTime func(spends int) time.Duration
	split     *wire.Split

	log       []*wire.Ahead  // entry i has index i+1
	closes    []*wire.Agenda // the first word of each
	deadlines []uint64       // of each entry
	sequencer string

	// These are of the last close, once its slice is built.
	parts  []*wire.SlicePart
	offers []*wire.Offer // by step
	votes  []*ballot.Tally
}

func (n *net) addShard() *shard {
	s := &shard{n: n, id: uint16(len(n.shards)), loaded: true}
	s.buildTime = func(int) time.Duration { return 20 * time.Millisecond }
	n.shards = append(n.shards, s)
	if s.id > 0 {
		s.node = n.Add(roster.AggregatorName(s.id, 0), n.boot(s))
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
	s.log, s.deadlines = append(s.log, entry), append(s.deadlines, s.n.round()+10)
	if s.node == nil && s.n.leader.Up() || s.node != nil && s.node.Up() {
		s.toCertifiers(entry)
	}
}

// mark tells the certifiers of the log and its dues from now on, as a real leader does.
func (s *shard) mark() {
	s.n.After(100*time.Millisecond, s.mark)
	note := shardtest.Note(s.n.World, fence.SignClaim(s.n.Network.ID, s.env.Key, s.id, 1, 0, 0), uint64(max(len(s.log), 1)))
	note.Sent, note.KnowsDues = s.env.Elapsed(), true
	for i, deadline := range s.deadlines {
		if lastOfRound := i+1 == len(s.log) || s.deadlines[i+1] > deadline; lastOfRound && deadline > s.n.round() {
			note.Dues = append(note.Dues, fence.Due{Round: deadline, Index: uint64(i + 1)})
		}
	}
	s.toCertifiers(note)
}

func (s *shard) toCertifiers(m any) { loop.Broadcast(s.env, s.n.Roster.Certifiers(), m) }

func (s *shard) Handle(from roster.Node, m any) {
	switch m := m.(type) {
	case *wire.Agenda:
		s.sequencer = from.Name
		if s.node != nil {
			s.env.Send(from.Name, &wire.Pulse{})
		}
		if m.Closed {
			s.answer(m)
		}
	case *wire.Attestation:
		if len(s.parts) > 0 && m.Build == s.parts[0].Build && !s.votes[m.Step].Voted.Quorum() {
			_ = s.votes[m.Step].Add(from.Index, []proof.Signature{m.Signature}) // a bad one is not counted
			s.offer(int(m.Step))
		}
	case *wire.SliceNeed:
		for _, index := range m.Entries {
			s.env.Send(from.Name, s.log[index-1])
		}
		for _, part := range s.parts {
			if part.Build == m.From.Build {
				s.env.Send(from.Name, part)
			}
		}
	}
}

func (s *shard) offer(step int) {
	if o := *s.offers[step]; o.Added == 0 || s.votes[step].Voted.Quorum() {
		o.Votes = s.votes[step].Votes(0)
		s.env.Send(s.sequencer, s.sign(&o))
	}
}

func (s *shard) sign(o *wire.Offer) *wire.Offer {
	self, _ := s.n.Roster.Node(s.env.Name)
	m := attest.OfferedMove(s.id, o)
	o.Move = shardtest.Cosign(s.n.World, m.Sign(s.n.Network.ID, self.Index, s.env.Key), m.Passage(attest.EvidenceOf(o)))
	return o
}

func (s *shard) answer(m *wire.Agenda) {
	if len(s.closes) > 0 && m.Compare(s.closes[len(s.closes)-1]) <= 0 {
		if len(s.offers) > 0 {
			s.offer(len(s.offers) - 1)
			s.toCertifiers(&wire.StepQuery{StepID: s.parts[len(s.parts)-1].StepID})
		}
		return
	}
	s.closes, s.parts, s.offers, s.votes = append(s.closes, m), nil, nil, nil
	if s.id == 0 {
		s.n.closed[m.Round()] = s.n.Elapsed()
	}
	span, born := s.n.rounds[m.Certified].Cut.Of(s.id)
	if !born {
		return
	}
	old, parent := s.replay(m)
	entries := s.log[parent.Index:]
	s.env.After(s.buildTime(len(entries)*entrySpends), func() {
		if s.closes[len(s.closes)-1] == m {
			span.Position = parent
			s.build(m, span, old, entries)
		}
	})
}

func (s *shard) build(m *wire.Agenda, span proof.ShardCut, old []proof.Leaf, entries []*wire.Ahead) {
	steps := [][]*wire.Ahead{entries}
	if len(entries) > 1 {
		steps = [][]*wire.Ahead{entries[:1], entries[1:]}
	}
	label := wire.StepID{Round: m.Round(), Build: s.env.Rand().Uint64(), First: span.First, Last: span.Last}
	epoch, cut := ballot.CurrentEpoch(s.n.Network, s.n.verifier.Handovers()), proof.Position{Term: 1, Index: span.Index}
	for i := range steps {
		slice := slicetest.BuildSteps(s.n.Shape, label, old, steps[:i+1]...)
		fact := slice.Facts[i]
		fact.Shard, cut.Index = s.id, cut.Index+uint64(len(steps[i]))
		o := &wire.Offer{
			Ballot: m.Ballot, Round: fact.Round, First: span.First, Last: span.Last, Parent: span.Position, Before: fact.Before,
			Cut: cut, Added: fact.Added, Spends: fact.Spends, Final: i == len(steps)-1,
		}
		if o.Added > 0 {
			o.Roots = slice.Roots
		}
		if o.Final && s.split != nil && s.split.First <= span.Last {
			o.Split = s.split
		}
		s.parts, s.offers = slice.Parts, append(s.offers, o)
		s.votes = append(s.votes, ballot.NewTally(epoch, fact.Statement(s.n.Network.ID, epoch.Number)))
	}
	if len(entries) == 0 {
		s.offer(0)
		return
	}
	for _, part := range s.parts {
		s.toCertifiers(part)
	}
}

// replay returns the shard's leaves and cut as of the agenda's last sealed round.
func (s *shard) replay(m *wire.Agenda) (leaves []proof.Leaf, cut proof.Position) {
	for round := range m.Round() {
		var next proof.Position
		if round < m.Certified {
			span, _ := s.n.rounds[round].Cut.Of(s.id)
			next = span.Position
		} else {
			next = m.Cuts[round-m.Certified]
		}
		leaves, cut = append(leaves, slicetest.Leaves(round, s.log[cut.Index:next.Index]...)...), next
	}
	return leaves, cut
}
