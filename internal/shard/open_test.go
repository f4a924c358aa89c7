package shard

import (
	"flag"
	"strings"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/consensus/fence"
	"keelstone.example/keelstone/internal/consensus/shardlog"
	"keelstone.example/keelstone/internal/shard/flow"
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

func TestOpenAWrongCopyOfACededRangeIsFetchedAgainThoughNoRoundHasItsRoots(t *testing.T) {
	skipUnlessOpen(t)
	keepFewRoots(t)
	n := newNetwork(t, 1)
	n.splitAndLoseChildThatMoved()
	n.copyPastAWrongPage(n.rebuild)
}

// Without that proof, nobody can give the spend an outcome if the shard dies.
func TestOpenABusyLeaderSendsAnAbsenceProofForEverySpendThatItAccepts(t *testing.T) {
	skipUnlessOpen(t)
	if spends := 4 * flow.CarriedRate; absencesFor(t, spends) < spends {
		t.Fatal("some spends were accepted with none")
	}
}
