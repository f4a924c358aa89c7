package aggregator

import (
	"slices"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/roster"
	"keelstone.example/keelstone/internal/simloop"
	"keelstone.example/keelstone/internal/tree"
	"keelstone.example/keelstone/internal/wire"
)

// The tree goes out of service as soon as damage is found, and the leader steps
// down later on the loop. A busy one meets spends in between.
func TestSpendsThatArriveJustAfterDamageAreSentBack(t *testing.T) {
	n := newNetwork(t, 1)
	bound := n.certify(1, 10)
	name, m := n.leader(0), new(wire.Submit)
	for _, s := range n.fresh(gatherSpends) {
		m.Tags, m.Data = append(m.Tags, uint64(len(n.requests))), append(m.Data, s[:]...)
		n.requests = append(n.requests, &request{spend: s, id: s.StateID()})
	}
	n.replica(name).noteDamage(&tree.DamageError{Subtree: bound[0].id[0]})
	n.replica(name).Handle(n.Roster.Gateways()[0], m)

	n.expect(wire.Again, n.requests[len(bound):])
	n.proves(name, bound)
}

func TestALyingCertifierCannotMakeALeaderReadItsLogOverAndOver(t *testing.T) {
	n := newNetwork(t, 1)
	liar, name := n.Node(roster.CertifierName(0)), n.leader(0)
	var sent []uint64
	n.Hook = func(p *simloop.Packet) {
		if m, ok := p.Message.(*wire.Ahead); ok && p.To.Name == liar.Name {
			sent = append(sent, m.Index)
		}
	}
	n.certify(1, 10)
	n.await("they are accepted", n.submit(n.fresh(10)...), accepted)
	certified, pending := sent[0], sent[len(sent)-1]

	sent = nil
	liar.Env.Send(name, &wire.SliceNeed{Entries: slices.Repeat([]uint64{certified, pending}, maxResent/2)})
	n.Run(100 * time.Millisecond)
	if !slices.Equal(sent, []uint64{pending}) {
		t.Fatalf("%d entries were sent again, want only the uncertified one, once", len(sent))
	}
}
