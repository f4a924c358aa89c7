package shard

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/certifier"
	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/fence"
	"keelstone.example/keelstone/internal/consensus/shardtest"
	"keelstone.example/keelstone/proof"
)

// The leader loses three certifiers, and soon after every node but the gateway. Its successor
// accepts a spend before it has stepped down.
func TestADeposedLeaderDoesNotRefuseASpendThatItsSuccessorHasAccepted(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 1)
	n.certify(1, 1)
	old, seats, all := n.leader(0), 0, false
	n.Hook = func(p *simloop.Packet) {
		other := p.To.Name
		if other == old {
			other = p.From.Name
		} else if p.From.Name != old {
			return
		}
		_, health := p.Message.(*wire.Health) // or it would yield
		node, _ := n.Roster.Node(other)
		p.Drop = health || all && other != old && node.Role != roster.Gateway || node.Role == roster.Certifier && node.Index < seats
	}
	n.Run(time.Second)
	seats = 3
	n.until("the leader has no quorum", func() bool { return n.replica(old).Status().Refusing == wire.NoQuorum })
	all = true
	var successor string
	n.until("another takes spends", func() bool {
		for _, node := range roster.Except(n.Roster.Replicas(0), old) {
			if s := n.replica(node.Name).Status(); s.Leader && s.Refusing == 0 {
				successor = node.Name
			}
		}
		return successor != ""
	})
	spend := n.fresh(1)[0]
	submit := func(to string) []*request {
		n.gateway.Env.Send(to, &wire.Submit{Tags: []uint64{uint64(len(n.requests))}, Bulk: wire.Bulk{Data: spend[:]}})
		n.requests = append(n.requests, &request{spend: spend, id: spend.StateID()})
		return n.requests[len(n.requests)-1:]
	}
	n.await("it is accepted", submit(successor), accepted)
	if n.replica(old).term == nil {
		t.Fatal("the old leader has stepped down already")
	}
	again := submit(old)
	n.Run(2 * time.Second)
	n.expect(wire.Again, again)
}

// A restart of the log needs none of its replicas, so followers cannot confirm that there has been none.
func TestALeaderWhoseShardMayHaveBeenRestartedDoesNotVouchForARefusal(t *testing.T) {
	t.Parallel()
	for reached, want := range map[int]wire.Reason{0: wire.Unsure, 2: wire.Unsure, 3: wire.Unsure, 4: wire.NoQuorum} {
		n := newNetwork(t, 1)
		n.certify(1, 1)
		leader := n.leader(0)
		n.reachOnly(reached)
		silence := fence.Silence(n.Network.RoundLength)
		n.Run(silence / 2)
		if why := n.refusalBy(leader); why != wire.NoQuorum {
			t.Errorf("with %d certifiers, too soon for a restart, the reason is %d", reached, why)
		}
		n.Run(silence / 2)
		if why := n.refusalBy(leader); why != want {
			t.Errorf("with %d certifiers, the reason is %d, want %d", reached, why, want)
		}
	}
}

// refusalBy sends a leader a new spend, which it must refuse.
func (n *network) refusalBy(leader string) wire.Reason {
	spend := n.fresh(1)[0]
	n.gateway.Env.Send(leader, &wire.Submit{Tags: []uint64{uint64(len(n.requests))}, Bulk: wire.Bulk{Data: spend[:]}})
	r := &request{spend: spend, id: spend.StateID()}
	n.requests = append(n.requests, r)
	n.Run(time.Second)
	n.expect(wire.Refused, []*request{r})
	return r.reason
}

// wantNoWordBeforeARestart cuts a shard off with some honest certifiers. The liars tell its leader that
// they note its marks, and tell the operator that it is silent. With the rest, they are enough to restart it.
func wantNoWordBeforeARestart(t *testing.T, honest, liars int) {
	n := newNetwork(t, 1)
	n.certify(1, 1)
	leader, silent := n.leader(0), 0
	n.Hook = func(p *simloop.Packet) {
		from, _ := n.Roster.Node(p.From.Name)
		to, _ := n.Roster.Node(p.To.Name)
		p.Drop = from.Role == roster.Aggregator && to.Role == roster.Certifier && to.Index >= honest
		if m, ok := p.Message.(*fence.Note); ok && p.Drop && to.Index < honest+liars {
			p.To.Env.Send(leader, shardtest.Assent(n.Network.ID, p.To.Key, to.Index, m, 0))
		}
	}
	n.Run(fence.Silence(n.Network.RoundLength) + time.Second)
	operator := n.AddStub(roster.OperatorName, func(_ roster.Node, m any) {
		if k, ok := m.(*certifier.Knowledge); ok && len(k.Silent) > 0 {
			silent++
		}
	})
	loop.Broadcast(operator.Env, n.Roster.Certifiers(), &certifier.Inquiry{})
	if n.Run(time.Second); silent < proof.Quorum {
		t.Fatalf("only %d certifiers would agree to a restart", silent)
	}
	if why := n.refusalBy(leader); why != wire.Unsure {
		t.Errorf("the leader vouches for a refusal, with reason %d", why)
	}
}

func TestThreeCertifiersWithLiarsAmongThemGetNoRefusalVouchedFor(t *testing.T) {
	t.Parallel()
	wantNoWordBeforeARestart(t, 2, 1)
	wantNoWordBeforeARestart(t, 1, 2)
}

// reachOnly cuts off all but the first few certifiers.
func (n *network) reachOnly(certifiers int) {
	n.Hook = func(p *simloop.Packet) {
		for _, lost := range n.Roster.Certifiers()[certifiers:] {
			p.Drop = p.Drop || p.From.Name == lost.Name || p.To.Name == lost.Name
		}
	}
}
