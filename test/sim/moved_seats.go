package sim

import (
	"slices"
	"time"

	"keelstone.example/keelstone/internal/certifier/tenure"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/consensus/fence"
	"keelstone.example/keelstone/internal/sys/disk"
)

// moves is what a certifier's folder says of them. It outlasts the data.
type moves struct {
	approved []roster.Move
	admitted bool
}

func (m *machine) tenure() tenure.Config {
	cfg := tenure.Config{Approved: func() []roster.Move { return m.moves.approved }}
	if m.Instance > 0 && !m.moves.admitted {
		cfg.Admit = func() error { m.moves.admitted = true; return nil }
	}
	return cfg
}

// planMovedSeat is the theme MovedSeats. Beside two liars, an honest certifier is taken for lost and
// moves, while its old instance runs on with intact data and is never told.
func (p *plan) planMovedSeat() {
	p.mode, p.replicas, p.stormTime = third, 3, tenure.Lapse+30*time.Second
	p.shards, p.certifyDelay = min(p.shards, 2), min(p.certifyDelay, 300*time.Millisecond)
	p.story = func(r *run) { r.later(r.between(2*time.Second, 5*time.Second), r.moveSeat) }
}

// seatMove is one such move.
type seatMove struct {
	*run
	old, moved *machine
	// unaware never hears of the move. The liars and the other three honest seats admit the new instance.
	unaware   *machine
	approvers []*machine
	hasSigned bool   // the new instance
	then      func() // follows some seconds after that

	before *roster.Roster
	// restored is the approver whose folder has gone back to that roster, if one has.
	restored *simloop.Node
}

func (r *run) moveSeat() {
	s := r.moveSeatSince(r.Roster, r.honestSeats())
	s.then = either(r.inTheme(RestoredApprovers), s.restoreApprover, s.divide)
}

// moveSeatSince leaves the old side on the roster before. The first of the other honest seats is unaware.
func (r *run) moveSeatSince(before *roster.Roster, seats []*machine) *seatMove {
	s := &seatMove{run: r, old: r.certifiers()[r.plan.restored], unaware: seats[0], approvers: seats[1:], before: before}
	r.injected("certifier-moved", s.old)
	id := s.old.id
	id.Instance++
	r.Roster = r.Roster.Next()
	r.Roster.Put(id)

	s.moved = &machine{run: r, id: id, doubt: new(doubt), loss: &loss{round: r.rounds.number() + 2}}
	s.moved.Node = r.AddStopped(id.Name, s.moved.boot)
	s.moved.Instance = id.Instance
	r.machines[slices.Index(r.machines, s.old)] = s.moved
	s.moved.Restart()

	s.keepOldSide(before)
	for _, m := range s.approvers {
		m.Roster = before
		r.lasting(r.spell(), func() { m.Roster, m.moves.approved = nil, []roster.Move{id.Move()} })
	}
	for range r.Rand().IntN(3) {
		r.later(r.between(0, 6*time.Second), func() { r.stop(oneOf(r.Rand(), s.moved, s.approvers[0]), r.Chance(0.5), r.spell()/2) })
	}
	r.raise(r.plan.stormTime, &r.storm.widespread) // for most of which only four honest seats sign
	r.storm.filters = append(r.storm.filters, new(s.watch))
	return s
}

// keepOldSide leaves the old instance all the company that it can have: the unaware seat, a second
// face of each liar, the gateway and some replicas. The last two give it things to sign.
func (s *seatMove) keepOldSide(before *roster.Roster) {
	s.old.Roster = before
	for _, m := range s.certifiers() {
		if m.lie != honest {
			face := s.addFace(m, signsAnything, before)
			face.Restart()
			s.storm.filters = append(s.storm.filters, new(func(p *simloop.Packet) {
				p.Drop = p.From == face.Node && !s.seesOldFaces(p.To) || p.To == face.Node && !s.seesOldFaces(p.From)
			}))
		}
	}
	behind := []*simloop.Node{s.unaware.Node, s.gateway.node}
	for _, m := range s.machines {
		if !m.certifies() && s.result.Seed%3 == 0 && s.Chance(0.5) {
			behind = append(behind, m.Node)
		}
	}
	for _, n := range behind {
		n.Roster = before
		s.lasting(s.plan.stormTime, func() { n.Roster = nil })
	}
}

// addFace returns a second machine of a liar, not yet started, which keeps to an old roster.
func (r *run) addFace(liar *machine, how lie, before *roster.Roster) *machine {
	face := &machine{run: r, id: liar.id, lie: how}
	face.Node = r.AddStopped(liar.Name, face.boot)
	face.Roster = before
	return face
}

// watch requires that the old instance signs nothing once the new one has.
func (s *seatMove) watch(p *simloop.Packet) {
	switch {
	case !speaksForSeat(p.Message):
	case p.From == s.old.Node && s.hasSigned:
		s.failf("two-instances", "the old %s sends %T, after the new one has signed", s.old, p.Message)
	case p.From == s.old.Node:
		s.saw("signatures-of-old-instances")
	case p.From == s.moved.Node && !s.hasSigned:
		s.hasSigned = true
		s.saw("moved-seats-that-sign")
		s.later(s.between(2*time.Second, 4*time.Second), s.then)
	}
}

func speaksForSeat(message any) bool {
	switch m := message.(type) {
	case *wire.PollAnswer:
		return m.Unsure != wire.AnyRound
	case *ballot.Promised, *ballot.PrepareVote, *ballot.LockVote, *ballot.CommitVote, *fence.Granted, *fence.Noted:
		return true
	}
	return false
}

// divide gives each instance two honest seats and both liars, which would be two quorums. The
// old one's side has the gateway and a follower of each shard, and clients look states up there.
func (s *seatMove) divide() {
	apart := map[*simloop.Node]bool{s.old.Node: true, s.unaware.Node: true, s.approvers[0].Node: true, s.gateway.node: true}
	for _, shard := range s.Roster.Shards() {
		followers := slices.DeleteFunc(s.replicas(shard), func(m *machine) bool { return m == s.leader(shard) })
		apart[oneOf(s.Rand(), followers...).Node] = true
	}
	s.setApart(apart)
}

func (s *seatMove) setApart(apart map[*simloop.Node]bool) {
	d := s.between(4*time.Second, 8*time.Second)
	s.injected("instances-divided", d)
	s.disrupt(d, func(p *simloop.Packet) { p.Drop = apart[p.From] != apart[p.To] && !s.lies(p.From) && !s.lies(p.To) })
	s.lookUpFor(d, s.gateway.randomHash)
}

func (s *seatMove) seesOldFaces(n *simloop.Node) bool { return n == s.old.Node || n == s.restored }

// restoreApprover is the theme RestoredApprovers. One comes back with its folder as it was before the move, and no data.
func (s *seatMove) restoreApprover() {
	s.putBackApprover()
	s.divide()
}

func (s *seatMove) putBackApprover() {
	m := s.approvers[0]
	s.injected("approver-restored", m)
	s.swapDisk(m, disk.NewMem(), 0)
	s.restored, m.doubt, m.moves, m.Roster = m.Node, new(doubt), moves{}, s.before
	s.lasting(s.between(8*time.Second, 12*time.Second), func() { s.restored, m.Roster = nil, nil })
}
