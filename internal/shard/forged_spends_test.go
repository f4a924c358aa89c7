package shard

import (
	"slices"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/shard/flow"
	"keelstone.example/keelstone/internal/shard/ledger"
	"keelstone.example/keelstone/proof"
)

// These entries are too large for a follower to check before it stores them.

// logForged has shard 1's leader log spends with a bit flipped at an offset, and then some true ones. It returns the entry once all have marked it.
func (n *network) logForged(forged []proof.Spend, offset int, signed []proof.Spend) *ledger.Entry {
	forged = slices.Clone(forged)
	for i := range forged {
		forged[i][offset] ^= 1
	}
	e := entryOf(n.round+flow.DeadlineRounds, slices.Concat(forged, signed)...)
	if !n.replica(n.leader(1)).ledger.Propose(e, nil) {
		n.t.Fatal("the lie was not logged")
	}
	n.until("it is marked", func() bool {
		for _, node := range n.Roster.Replicas(1) {
			if n.replica(node.Name).log.Marked().Index < e.At.Index {
				return false
			}
		}
		return true
	})
	return e
}

// requireNoCopies fails the test if a replica of shard 1 needs a peer's leaves.
func (n *network) requireNoCopies(also func(*simloop.Packet)) {
	n.Hook = func(p *simloop.Packet) {
		if _, asks := p.Message.(*wire.LeavesRequest); asks {
			n.t.Errorf("%s asks for a copy of leaves", p.From.Name)
		}
		if also != nil {
			also(p)
		}
	}
}

// A forged rival comes first for each state. Half of the true spends are in the same entry, and half are sent later.
func TestForgedSpendsInALargeEntryLose(t *testing.T) {
	t.Parallel()
	for name, dies := range map[string]bool{"its liar dies": true, "its liar stays": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := newNetwork(t, 2)
			place := n.startArchive()
			n.untilArchived()
			liar, spends := n.leader(1), n.freshIn(1, 100)
			n.requireNoCopies(nil)
			n.logForged(spends, proof.SpendPayloadOffset, spends[:50])
			if dies {
				n.Node(liar).Kill()
			}
			if !n.RunUntil((flow.DeadlineRounds-1)*time.Second, func() bool { return n.leader(1) != liar && n.open() }) {
				t.Fatal("the liar still leads")
			}
			if pending := n.replica(n.leader(1)).term.admitter.Pending(); pending > 50 {
				t.Fatalf("%d states are pending, so a forgery comes first for some", pending)
			}
			bound := n.expect(wire.Bound, n.offer(spends...))
			if dies {
				n.Node(liar).Restart()
			}
			n.untilArchived()
			for _, node := range n.Roster.Replicas(1) {
				n.proves(node.Name, bound)
			}
			n.checkWholeArchive(place, bound)
		})
	}
}

// The log has spoiled signatures, and the seats are sent the true ones. No honest replica could archive those.
func TestNoRoundTakesASpendWhoseSignatureOnlyTheSeatsHave(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2)
	place := n.startArchive()
	n.untilArchived()
	liar, spends, before := n.leader(1), n.freshIn(1, 100), n.replica(n.leader(1)).ledger.Applied().Header.Leaves
	var signed []byte
	for _, s := range spends {
		signed = append(signed, s[:]...)
	}
	var at proof.Position
	n.requireNoCopies(func(p *simloop.Packet) {
		if m, is := p.Message.(*wire.Ahead); is && p.From.Name == liar && m.Index == at.Index {
			p.Message = &wire.Ahead{Index: m.Index, Bulk: wire.Bulk{Data: signed}}
		}
	})
	at = proof.Position{Index: n.replica(liar).log.Marked().Index + 1}
	if e := n.logForged(spends, proof.SpendSize-2, nil); e.At.Index != at.Index {
		t.Fatalf("it is logged at %v", e.At)
	}
	n.Run(4 * time.Second)
	if leaves := n.replica(liar).ledger.Applied().Header.Leaves; leaves != before {
		t.Fatalf("rounds have taken %d of them", leaves-before)
	}
	n.Node(liar).Kill()
	n.until("there is a new leader", n.open)
	bound := n.expect(wire.Bound, n.offer(spends...))
	n.untilArchived()
	n.checkWholeArchive(place, bound)
}
