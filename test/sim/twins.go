package sim

import (
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/consensus/fence"
	"keelstone.example/keelstone/internal/sequencer"
)

// betray makes the sequencer two-faced, in one of four ways.
func (r *run) betray() {
	original := r.replicas(0)[0]
	if r.forging() { // alone, so that no true sequencer outbids it
		for _, m := range append(r.replicas(0), r.candidates()...) {
			r.stop(m, false, time.Hour)
		}
		startRogue(r, original.Name)
		return
	}
	if r.plan.replayers != 0 && r.Chance(0.5) {
		r.injected("sequencer-replays")
		for _, m := range r.candidates() {
			r.startReplayer(m)
		}
		return
	}
	switch r.Rand().IntN(4) {
	case 0:
		r.injected("sequencer-twins", original)
		r.divide(original, r.twinOf(original))
	case 1:
		r.injected("sequencer-breaks-every-rule", original)
		startRogue(r, original.Name)
	default:
		r.injected("sequencer-twins-in-one-term", original)
		r.twinsInOneTerm(original)
	}
}

func (r *run) twinOf(m *machine) *machine {
	other := r.addMachine(m.id)
	other.leaves, other.Disk = m.leaves, m.Disk.Clone()
	return other
}

// twinsInOneTerm runs two real sequencers under one key. Claims and the record would
// give them different terms, so they skip those, as a liar can. They start from one
// disk, open the same ballots, take different spends and propose different roots.
func (r *run) twinsInOneTerm(original *machine) {
	r.meddle(time.Hour, func(p *simloop.Packet) { // so that no other candidate stands
		_, call := p.Message.(*ballot.Vacant)
		p.Drop = call && p.To.Name != original.Name
	})
	for _, m := range r.replicas(0) {
		r.stop(m, false, either(m == original, 0, time.Hour))
	}
	alone := r.Roster.Next()
	alone.Nodes = slices.DeleteFunc(alone.Nodes, func(n roster.Node) bool { return n.Role == roster.Aggregator && n.Shard == 0 && n.Index > 0 })
	twins := []*machine{original, r.twinOf(original)}
	for _, m := range twins {
		m.soloist, m.Roster, m.View = true, alone, &roster.View{Chain: r.counted().Chain, Roster: alone}
		r.logOf(0).fork(m, nil)
	}
	r.gateway.leaders[0] = leading{original.Name, 1 << 40}

	// Each honest certifier hears one twin, or both. The liars hear both.
	deaf := map[*simloop.Node]*simloop.Node{}
	shuffle := func() {
		for _, m := range r.certifiers() {
			if m.lie == honest {
				deaf[m.Node] = oneOf(r.Rand(), twins[0].Node, twins[0].Node, twins[1].Node, twins[1].Node, nil)
			}
		}
	}
	shuffle()
	r.every(r.between(500*time.Millisecond, 4*time.Second), shuffle)
	r.meddle(time.Hour, func(p *simloop.Packet) {
		_, submit := p.Message.(*wire.Submit)
		p.Drop = deaf[p.To] == p.From || submit && has(twins, p.To) && r.Chance(0.4)
	})
	r.every(r.between(3*time.Second, 8*time.Second), func() { r.reunite(twins) })
}

// reunite starts both twins afresh from the disk of one.
func (r *run) reunite(twins []*machine) {
	twins = r.some(2, twins)
	for _, m := range twins {
		r.stop(m, false, 0)
	}
	twins[1].Disk = twins[0].Disk.Clone()
	r.logOf(0).fork(twins[1], twins[0].face)
}

// fakeFence answers a soloist's claims and marks in the certifiers' place, and its records in the holders'.
func (l *life) fakeFence(to string, message any) bool {
	r := l.m.run
	answer := r.assentToFence(to, r.Keys[to], r.View(), message)
	switch m := message.(type) {
	case *sequencer.Read:
		answer = &sequencer.Found{Bid: m.Bid, Logged: new(sequencer.Record)}
	case *sequencer.Write:
		answer = &sequencer.Written{Bid: m.Bid, Serial: m.Record.Serial}
	case *fence.Note: // the seats hear no leader, so they call no candidate
		seat, _ := r.Roster.Node(to)
		l.After(time.Millisecond, func() { l.node.Handle(seat, new(ballot.Vacant)) })
	}
	if answer != nil {
		from, _ := r.Roster.Node(to)
		l.After(time.Millisecond, func() { l.node.Handle(from, answer) })
	}
	return answer != nil
}
