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
	"keelstone.example/keelstone/proof"
)

var open = flag.Bool("open", false, "also run the tests of the README's known issues, which are expected to fail")

func skipUnlessOpen(t *testing.T) {
	if !*open {
		t.Skip("a known issue; -open runs it")
	}
}

// The liar has been granted a term, as any replica can be, and passes its entry off as one of an earlier leader's.
func TestOpenALiarThatLeadsCannotMakeAFollowerRefuseTheTrueLog(t *testing.T) {
	skipUnlessOpen(t)
	outlastForgery(t, func(n *network, liar *Replica, marked proof.Position) []any {
		self, _ := n.Roster.Node(liar.env.Name)
		claim := fence.SignClaim(n.Network.ID, liar.env.Key, 1, marked.Term+2, uint8(self.Index), 1)
		candidacy := fence.NewCandidacy(liar.env, claim)
		n.Hook = func(p *simloop.Packet) {
			if granted, is := p.Message.(*fence.Granted); is {
				seat, _ := n.Roster.Node(p.From.Name)
				candidacy.Add(seat, granted)
			}
			p.Drop = p.From.Name == self.Name && strings.HasPrefix(p.To.Name, "aggregator-1-")
		}
		candidacy.Ask()
		end := proof.Position{Term: claim.Term}
		n.until("it is granted", func() bool { return candidacy.Mandate(end) != nil })
		return []any{
			&shardlog.Signal{Type: pb.MsgHeartbeat, Term: claim.Term, Mandate: candidacy.Mandate(end)},
			&shardlog.Append{Term: claim.Term, AfterTerm: marked.Term, After: marked.Index, EntryTerm: marked.Term + 1, Mark: marked.Index + 1},
		}
	})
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
