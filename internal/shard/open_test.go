package shard

import (
	"flag"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/shardlog"
	"keelstone.example/keelstone/proof"
)

var open = flag.Bool("open", false, "also run the tests of the README's known issues, which are expected to fail")

func skipUnlessOpen(t *testing.T) {
	if !*open {
		t.Skip("a known issue; -open runs it")
	}
}

// The liar keeps some entries from one follower until it dies, and tells that one that others, in their place, are marked.
func TestOpenALiarCannotMakeAFollowerRefuseTheTrueLog(t *testing.T) {
	skipUnlessOpen(t)
	n := newNetwork(t, 2)
	n.expect(wire.Bound, n.submit(n.freshIn(1, 10)...))
	liar := n.leader(1)
	followers := roster.Except(n.Roster.Replicas(1), liar)
	victim, marked := followers[0].Name, n.replica(liar).log.Marked()
	n.Hook = func(p *simloop.Packet) { p.Drop = p.From.Name == liar && p.To.Name == victim }
	n.await("they are accepted", n.submit(n.freshIn(1, 10)...), accepted)
	from, _ := n.Roster.Node(liar)
	later := proof.Position{Term: marked.Term + 1, Index: marked.Index + 1}
	n.replica(victim).Handle(from, &shardlog.Append{Term: later.Term, AfterTerm: marked.Term, After: marked.Index, EntryTerm: later.Term, Mark: later.Index})
	n.Node(liar).Kill()
	n.Run(30 * time.Second)
	n.until("the shard takes spends", n.open)
	n.expect(wire.Bound, n.submit(n.freshIn(1, 10)...))
}

// The follower misses two of its shard's rounds, and the first has lost its roots by the time that it is copied.
func TestOpenWrongLeavesOfAThinRoundAreNotMergedThoughTheShardHasMovedSince(t *testing.T) {
	skipUnlessOpen(t)
	keepFewRoots(t)
	n := newNetwork(t, 2)
	name := n.follower(1)
	n.Hook = func(p *simloop.Packet) {
		_, entry := p.Message.(*shardlog.Append)
		p.Drop = entry && p.To.Name == name
	}
	missed := n.expect(wire.Bound, n.submit(n.freshIn(1, 1)...))[0].answer
	n.certifyIn(1, 1)
	n.certifyIn(0, 10)
	r := n.replica(name)
	if round, err := r.rounds.Get(missed.Round); err != nil || !round.Thin() || r.ledger.Round() >= missed.Round {
		t.Fatalf("the round is not thin, or is applied: %v", err)
	}
	f := r.ledger.Store().Fill(missed.ID[0], missed.Round)
	n.must(f.Add([]proof.Leaf{{ID: missed.ID, Payload: hashOf("forged"), Round: missed.Round}}))
	if f.Commit() == nil {
		t.Error("a forged leaf was merged")
	}
}

func TestOpenWrongBytesInOldSignedSpendsAreReported(t *testing.T) {
	skipUnlessOpen(t)
	n, b, _ := archivedNetwork(t, 1)
	n.outlastTheLogs()
	b.Tamper(b.Names("spends/")[0], harms["flipped body"])
	n.Run(10 * time.Minute)
	if known := n.archivedAtLeader(); known.Hole == "" {
		t.Errorf("the leader knows of no hole: %+v", known)
	}
}
