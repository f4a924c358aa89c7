package shard

import (
	"flag"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/fence"
	"keelstone.example/keelstone/internal/consensus/shardlog"
	"keelstone.example/keelstone/internal/shard/flow"
	"keelstone.example/keelstone/proof"
)

var open = flag.Bool("open", false, "also run the tests of the known issues, which are expected to fail")

func skipUnlessOpen(t *testing.T) {
	if !*open {
		t.Skip("a known issue; -open runs it")
	}
}

// grantTerm has a replica of shard 1 claim a term, as any can, and returns the heartbeat that shows its grants.
func (n *network) grantTerm(liar *Replica, term uint64) *shardlog.Signal {
	self, _ := n.Roster.Node(liar.env.Name)
	candidacy := fence.NewCandidacy(liar.env, fence.SignClaim(n.Network.ID, liar.env.Key, 1, term, uint8(self.Index), 1))
	n.Hook = func(p *simloop.Packet) {
		if granted, is := p.Message.(*fence.Granted); is {
			seat, _ := n.Roster.Node(p.From.Name)
			candidacy.Add(seat, granted)
		}
		p.Drop = p.From.Name == self.Name && strings.HasPrefix(p.To.Name, "aggregator-1-")
	}
	candidacy.Ask()
	end := proof.Position{Term: term}
	n.until("it is granted", func() bool { return candidacy.Mandate(end) != nil })
	return &shardlog.Signal{Type: pb.MsgHeartbeat, Term: term, Mandate: candidacy.Mandate(end)}
}

// The liar passes its entry off as one of an earlier leader's.
func TestOpenALiarThatLeadsCannotMakeAFollowerRefuseTheTrueLog(t *testing.T) {
	skipUnlessOpen(t)
	outlastForgery(t, func(n *network, liar *Replica, marked proof.Position) []any {
		term := marked.Term + 2
		return []any{
			n.grantTerm(liar, term),
			&shardlog.Append{Term: term, AfterTerm: marked.Term, After: marked.Index, EntryTerm: marked.Term + 1, Mark: marked.Index + 1},
		}
	})
}

// Each entry has its true position, and so agrees with every mark and grant. But its spends are left out.
func TestOpenALiarThatLeadsCannotEmptyAFollowersEntries(t *testing.T) {
	skipUnlessOpen(t)
	outlastForgery(t, func(n *network, liar *Replica, marked proof.Position) []any {
		term, end := marked.Term+2, liar.log.Marked().Index
		forged := []any{n.grantTerm(liar, term)}
		for after := marked.Index; after < end; after++ {
			forged = append(forged, &shardlog.Append{Term: term, AfterTerm: marked.Term, After: after, EntryTerm: marked.Term, Mark: end})
		}
		return append(forged, &shardlog.Append{Term: term, AfterTerm: marked.Term, After: end, EntryTerm: term, Mark: end})
	})
}

// The liar is elected in the usual way, and its forgery agrees with every grant: it only makes the last term longer.
func TestOpenALiarThatLeadsCannotStartItsTermAtTwoPlaces(t *testing.T) {
	skipUnlessOpen(t)
	n := newNetwork(t, 2)
	n.expect(wire.Bound, n.submit(n.freshIn(1, 10)...))
	victim := n.replica(n.follower(1))
	var heartbeat *shardlog.Signal
	n.Hook = func(p *simloop.Packet) {
		if !strings.HasPrefix(p.From.Name, "aggregator-1-") {
			return
		}
		if s, is := p.Message.(*shardlog.Signal); is && s.Type == pb.MsgHeartbeat {
			heartbeat = s
		}
		toSequencer := strings.HasPrefix(p.To.Name, "aggregator-0-") // a round with the true entries would mend the victim
		p.Drop = toSequencer || p.To.Name == victim.env.Name
	}
	old := n.Node(n.leader(1))
	old.Kill()
	old.Restart()
	n.until("there is a new leader", n.open)
	n.await("they are accepted", n.submit(n.freshIn(1, 10)...), accepted)
	n.Run(10 * time.Millisecond)

	liar, _ := n.Roster.Node(n.leader(1))
	held, end := victim.log.Marked(), n.replica(liar.Name).log.Marked()
	victim.Handle(liar, heartbeat)
	for after := held.Index; after < end.Index; after++ {
		victim.Handle(liar, &shardlog.Append{Term: end.Term, AfterTerm: held.Term, After: after, EntryTerm: held.Term})
	}
	victim.Handle(liar, &shardlog.Append{Term: end.Term, AfterTerm: held.Term, After: end.Index, EntryTerm: end.Term, Mark: end.Index + 1})
	n.Node(liar.Name).Kill()
	n.Hook = nil
	n.Run(10 * time.Second)
	n.until("the shard takes spends", n.open)
	n.expect(wire.Bound, n.submit(n.freshIn(1, 10)...))
}

// Without that proof, nobody can give the spend an outcome if the shard dies.
func TestOpenABusyLeaderSendsAnAbsenceProofForEverySpendThatItAccepts(t *testing.T) {
	skipUnlessOpen(t)
	if spends := 4 * flow.CarriedRate; absencesFor(t, spends) < spends {
		t.Fatal("some spends were accepted with none")
	}
}
