package shard

import (
	"slices"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/shard/flow"
	"keelstone.example/keelstone/internal/shard/prove"
	"keelstone.example/keelstone/internal/store/tree"
	"keelstone.example/keelstone/internal/sys/disk"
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

func TestAPageTooLargeForOneMessageIsCopiedInParts(t *testing.T) {
	defer func(usual int) { prove.MaxSentLeaves = usual }(prove.MaxSentLeaves)
	prove.MaxSentLeaves = 3
	n := newNetwork(t, 1)
	bound := n.certify(60, 40)
	var full int
	n.Hook = func(p *simloop.Packet) {
		switch m, ok := p.Message.(*wire.Leaves); {
		case ok && len(m.Data) > prove.MaxSentLeaves*proof.LeafSize:
			t.Errorf("a message has %d leaves", len(m.Data)/proof.LeafSize)
		case ok && m.More:
			full++
		}
	}
	node := n.Node(n.follower(0))
	node.Kill()
	node.Disk = disk.NewMem()
	node.Restart()
	if n.proves(node.Name, bound); full == 0 {
		t.Fatal("no page came in parts")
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
