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

func TestOpenWrongLeavesThatASplitTookAreNotMergedAtAThinRound(t *testing.T) {
	skipUnlessOpen(t)
	keepFewRoots(t)
	n := newNetwork(t, 1)
	n.certify(2, 20)
	n.startSplit()
	n.untilCededIsDropped()
	taken := n.certifyIn(1, 1)[0].answer
	n.certifyIn(0, 10)
	r := n.replica(n.follower(0))
	if round, err := r.rounds.Get(taken.Round); err != nil || !round.Thin() {
		t.Fatalf("the round is not thin: %v", err)
	}
	f := r.ledger.Store().Fill(taken.ID[0], taken.Round)
	n.must(f.Add([]proof.Leaf{{ID: taken.ID, Payload: hashOf("forged"), Round: taken.Round}}))
	if f.Commit() == nil {
		t.Error("a forged leaf was merged")
	}
}

// Without that proof, nobody can give the spend an outcome if the shard dies.
func TestOpenABusyLeaderSendsAnAbsenceProofForEverySpendThatItAccepts(t *testing.T) {
	skipUnlessOpen(t)
	if spends := 4 * flow.CarriedRate; absencesFor(t, spends) < spends {
		t.Fatal("some spends were accepted with none")
	}
}
