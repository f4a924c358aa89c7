package shard

import (
	"math"
	"slices"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/shardlog"
	"keelstone.example/keelstone/internal/consensus/shardlog/wal"
	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/internal/shard/flow"
	"keelstone.example/keelstone/internal/shard/ledger"
	"keelstone.example/keelstone/proof"
)

func entryOf(deadline uint64, spends ...proof.Spend) *ledger.Entry {
	e := ledger.NewSpends(deadline, len(spends))
	for _, s := range spends {
		e.Add(s.StateID(), s[:], false)
	}
	return e
}

// Whatever the leader of shard 0 logs before it dies, the spends that it has called accepted are certified.
func TestALyingLeadersEntryNeitherStopsItsShardNorCostsASpend(t *testing.T) {
	t.Parallel()
	logs := func(entry func(n *network) *ledger.Entry) func(*network, *Replica) bool {
		return func(n *network, r *Replica) bool { return r.ledger.Propose(entry(n), nil) }
	}
	for name, lie := range map[string]func(*network, *Replica) bool{
		"unsigned":          logs(func(n *network) *ledger.Entry { return entryOf(n.round+flow.DeadlineRounds, proof.Spend{}) }),
		"unsigned for ever": logs(func(*network) *ledger.Entry { return entryOf(math.MaxUint64, proof.Spend{}) }),
		"too many spends": logs(func(n *network) *ledger.Entry {
			return entryOf(n.round+flow.DeadlineRounds, slices.Repeat(n.freshIn(0, 1), wire.MaxEntrySpends+1)...)
		}),
		"past its last round": logs(func(n *network) *ledger.Entry {
			signed := chaintest.Sign(n.Network.ID, chaintest.P256Key("phone"), hashOf("voucher"), hashOf("shop"), n.round)
			e := ledger.NewSpends(n.round+flow.DeadlineRounds, 1)
			e.Add(signed.StateID(), signed.Append(nil), false)
			return e
		}),
		"of another shard": logs(func(n *network) *ledger.Entry { return entryOf(n.round+flow.DeadlineRounds, n.freshIn(1, 1)...) }),
		"unknown split":    logs(func(*network) *ledger.Entry { return ledger.NewSplit(wire.Split{Shard: 7, First: 64}) }),
		"unknown kind": func(_ *network, r *Replica) bool {
			_, ok := r.log.Propose([]byte("nonsense"))
			return ok
		},
		"unknown record": logs(func(*network) *ledger.Entry { return ledger.NewRecord([]byte("nonsense")) }),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := newNetwork(t, 2)
			n.certify(1, 10)
			liar := n.leader(0)
			n.Run(100 * time.Millisecond) // so that no round passes the lie before its liar dies
			if !lie(n, n.replica(liar)) {
				t.Fatal("the lie was not logged")
			}
			spends := n.freshIn(0, 10)
			first := n.submit(spends...)
			n.Run(100 * time.Millisecond)
			n.Node(liar).Kill()
			n.until("there is a new leader", n.open)
			again := n.submit(spends...)
			for i, q := range again {
				q.deadline = first[i].deadline
			}
			n.expect(wire.Bound, again)
		})
	}
}

func TestALeaderThatLogsAFalseEntryIsDeposed(t *testing.T) {
	t.Parallel()
	n := newNetworkOf(t, simloop.Options{Shards: 1})
	bound := n.certify(1, 10)
	liar := n.leader(0)
	n.replica(liar).ledger.Propose(entryOf(math.MaxUint64, proof.Spend{}), nil)
	if !n.RunUntil(time.Second, func() bool { return n.leader(0) != liar && n.leader(0) != "" }) {
		t.Fatal("the liar still leads")
	}
	n.until("it takes spends", n.open)
	bound = append(bound, n.certify(1, 10)...)
	n.Run(5 * time.Second) // its peers ignore it for a time
	n.proves(liar, bound)
}

// forgery is what a leader sends to a follower whose log is marked up to a position.
type forgery func(n *network, liar *Replica, marked proof.Position) []any

// forgeAndDie has a leader keep some accepted spends from one follower, give it forged messages instead, and die.
func (n *network) forgeAndDie(forge forgery) (spends []proof.Spend, first []*request) {
	liar := n.leader(1)
	followers := roster.Except(n.Roster.Replicas(1), liar)
	victim, marked := followers[0].Name, n.replica(liar).log.Marked()
	var link proof.Hash // of the victim's last entry
	n.Hook = func(p *simloop.Packet) {
		p.Drop = p.From.Name == liar && p.To.Name == victim
		if a, is := p.Message.(*shardlog.Append); is && a.After == marked.Index && p.From.Name == liar {
			link = a.Previous
		}
	}
	spends = n.freshIn(1, 10)
	first = n.submit(spends...)
	n.await("they are accepted", first, accepted)
	from, _ := n.Roster.Node(liar)
	for _, m := range forge(n, n.replica(liar), marked) {
		if a, is := m.(*shardlog.Append); is {
			link = linkTo(link, a)
		}
		n.replica(victim).Handle(from, m)
	}
	n.Node(liar).Kill()
	return spends, first
}

// linkTo makes a forged append follow a link, and returns its entry's.
func linkTo(previous proof.Hash, a *shardlog.Append) proof.Hash {
	a.Previous = previous
	return wal.Entry{Position: proof.Position{Term: a.EntryTerm, Index: a.After + 1}, Data: a.Data}.LinkedTo(previous).Link
}

// outlastForgery requires that the shard goes on, and loses nothing.
func outlastForgery(t *testing.T, forge forgery) {
	n := newNetwork(t, 2)
	n.expect(wire.Bound, n.submit(n.freshIn(1, 10)...))
	spends, first := n.forgeAndDie(forge)
	n.Run(30 * time.Second)
	n.until("the shard takes spends", n.open)
	again := n.submit(spends...)
	for i, q := range again {
		q.deadline = first[i].deadline
	}
	n.expect(wire.Bound, again)
	n.expect(wire.Bound, n.submit(n.freshIn(1, 10)...))
}

func TestAnEntryOfAnInventedTermCannotMakeAFollowerRefuseTheTrueLog(t *testing.T) {
	t.Parallel()
	outlastForgery(t, func(_ *network, _ *Replica, marked proof.Position) []any {
		later := proof.Position{Term: marked.Term + 1, Index: marked.Index + 1}
		return []any{&shardlog.Append{Term: later.Term, AfterTerm: marked.Term, After: marked.Index, EntryTerm: later.Term, Mark: later.Index}}
	})
}
