package shard

import (
	"strings"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/proof"
)

func forgedCopy(s proof.Spend) proof.Spend {
	s[proof.SpendSize-1] ^= 1
	return s
}

func TestAPausedLeaderChecksOnlyTheSpendsThatItCannotCallNotLogged(t *testing.T) {
	n := newNetwork(t, 1)
	spent := n.certify(1, 1)[0].spend
	n.Hook = func(p *simloop.Packet) { _, p.Drop = p.Message.(*ballot.Prepare) }
	n.Run(time.Second)
	spends := n.fresh(2)
	pending, fresh := spends[0], spends[1]
	n.await("it is accepted", n.submit(pending), accepted)
	n.Run(6 * time.Second)
	if !n.replica(n.leader(0)).Status().CatchingUp {
		t.Error("the gateways are not told of the outage")
	}
	refused := func(s proof.Spend, why wire.Reason) {
		t.Helper()
		if q := n.expect(wire.Refused, n.submit(s))[0]; q.reason != why {
			t.Errorf("refused for reason %d, want %d", q.reason, why)
		}
	}
	refused(fresh, wire.NoQuorum)
	refused(forgedCopy(fresh), wire.NoQuorum) // which shows that no signature was checked
	refused(forgedCopy(pending), wire.Invalid)
	refused(forgedCopy(spent), wire.Invalid)
	n.expect(wire.Bound, n.submit(spent))
	retry := n.submit(pending)
	n.await("its retry is accepted", retry, accepted)

	n.Hook = nil
	n.expect(wire.Bound, retry)
	n.until("it has caught up", func() bool { return !n.replica(n.leader(0)).Status().CatchingUp })
	refused(forgedCopy(fresh), wire.Invalid)
	n.expect(wire.Bound, n.submit(fresh))
}

// The seats fall silent and come back with no new round, so the glance at the state still holds.
func TestAForgeryIsNotLoggedIfThePauseEndsWhileItIsScreened(t *testing.T) {
	n := newNetwork(t, 1)
	silent := true
	n.Hook = func(p *simloop.Packet) {
		_, prepare := p.Message.(*ballot.Prepare)
		p.Drop = prepare || silent && strings.HasPrefix(p.To.Name, "certifier")
	}
	leader := n.leader(0)
	n.until("it refuses", func() bool { return n.replica(leader).Status().Refusing == wire.NoQuorum })
	n.slowJobs[leader].each = time.Second
	forgery := n.submit(forgedCopy(n.fresh(1)[0]))
	n.Run(50 * time.Millisecond)
	n.slowJobs[leader].each, silent = 0, false
	if q := n.expect(wire.Refused, forgery)[0]; q.reason != wire.Invalid {
		t.Fatalf("refused for reason %d", q.reason)
	}
}
