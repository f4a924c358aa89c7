package shard

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/shard/flow"
	"keelstone.example/keelstone/internal/store/tree"
	"keelstone.example/keelstone/proof"
)

// The tree goes out of service as soon as damage is found, and the leader steps
// down later on the loop. A busy one meets spends in between.
func TestSpendsThatArriveJustAfterDamageAreSentBack(t *testing.T) {
	n := newNetwork(t, 1)
	bound := n.certify(1, 10)
	name, m := n.leader(0), new(wire.Submit)
	for _, s := range n.fresh(flow.GatherSpends) {
		m.Tags, m.Data = append(m.Tags, uint64(len(n.requests))), append(m.Data, s[:]...)
		n.requests = append(n.requests, &request{spend: s, id: s.StateID()})
	}
	n.replica(name).ledger.NoteDamage(&tree.DamageError{Subtree: bound[0].id[0]})
	n.replica(name).Handle(n.Roster.Gateways()[0], m)

	n.expect(wire.Again, n.requests[len(bound):])
	n.proves(name, bound)
}

func TestACopyTakesEachLeafOnceInPagesOfBoundedSize(t *testing.T) {
	defer func(usual int) { wire.PageLeaves = usual }(wire.PageLeaves)
	wire.PageLeaves = 3
	n := newNetwork(t, 1)
	bound := n.certify(60, 40)
	sent, largest := 0, 0
	n.Hook = func(p *simloop.Packet) {
		if m, ok := p.Message.(*wire.Leaves); ok {
			leaves := len(m.Data) / proof.LeafSize
			sent, largest = sent+leaves, max(largest, leaves)
		}
	}
	name := n.follower(0)
	n.rebuild(name)
	n.proves(name, bound)
	if sent != len(bound) || largest != wire.PageLeaves {
		t.Fatalf("%d leaves of %d were sent, in pages of up to %d", sent, len(bound), largest)
	}
}

// The first source's pages all point back at where they started.
func TestACopyLeavesASourceWhosePagesGoNowhere(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 1)
	bound := n.certify(60, 40)
	name, stuck := n.follower(0), ""
	starts := map[uint64]proof.Hash{}
	n.Hook = func(p *simloop.Packet) {
		switch m := p.Message.(type) {
		case *wire.LeavesRequest:
			starts[m.ID], stuck = m.Start, cmp.Or(stuck, p.To.Name)
		case *wire.Leaves:
			if p.From.Name == stuck {
				p.Message = &wire.Leaves{ID: m.ID, Next: starts[m.ID]}
			}
		}
	}
	n.rebuild(name)
	n.proves(name, bound)
	if stuck == "" {
		t.Fatal("nothing was copied")
	}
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
	liar.Env.Send(name, &wire.SliceNeed{Entries: slices.Repeat([]uint64{certified, pending}, 512)})
	n.Run(100 * time.Millisecond)
	if !slices.Equal(sent, []uint64{pending}) {
		t.Fatalf("%d entries were sent again, want only the uncertified one, once", len(sent))
	}
}
