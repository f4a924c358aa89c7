package sequencer

import (
	"slices"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/proof"
)

func TestLateVotesFollowARoundThatDidNotWaitForThem(t *testing.T) {
	signedWith := func(signatures []proof.Signature) func(*simloop.Packet) {
		return func(p *simloop.Packet) {
			vote := *p.Message.(*ballot.CommitVote)
			vote.Signatures = signatures
			p.Message = &vote
		}
	}
	for name, c := range map[string]struct {
		lastSeat func(*simloop.Packet) // what becomes of its vote
		want     []int                 // the votes in each message to a gateway
	}{
		"slow":  {func(*simloop.Packet) {}, []int{6, 7}},
		"twice": {func(p *simloop.Packet) { p.Duplicates = 1 }, []int{6, 7}},
		"down":  {func(p *simloop.Packet) { p.Drop = true }, []int{6}},
		"false": {signedWith(make([]proof.Signature, 1)), []int{6}},
		"empty": {signedWith(nil), []int{6}},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNet(t, 1, 1, Config{})
			n.AddStub(n.Roster.Gateways()[0].Name, func(roster.Node, any) {})
			votes := map[uint64][]int{}
			n.hook = func(p *simloop.Packet) {
				switch m := p.Message.(type) {
				case *ballot.CommitVote:
					if p.From.Name == roster.CertifierName(6) {
						p.Delay = 300 * ms
						c.lastSeat(p)
					} else if p.From.Name == roster.CertifierName(5) {
						p.Delay = 200 * ms
					}
				case *wire.LateVotes:
					if _, err := n.verifier.Verify(m.Checkpoint); err != nil || m.Checkpoint.Header != n.latest().Header {
						t.Fatalf("late votes for round %d: %v", m.Checkpoint.Round, err)
					}
					votes[m.Checkpoint.Round] = append(votes[m.Checkpoint.Round], len(m.Checkpoint.Votes))
				}
			}
			n.wantRounds(4, 5*time.Second)
			if got := votes[3]; !slices.Equal(got, c.want) {
				t.Errorf("gateways got round 3 with %v votes, want %v", got, c.want)
			}
			if announced := len(n.rounds[3].Certificate.Votes); announced != proof.Quorum || n.wait(3) > 50*ms {
				t.Errorf("round 3 was announced with %d votes, after %v", announced, n.wait(3))
			}
		})
	}
}

func TestALostSiteCostsEvenItsFirstRoundLittle(t *testing.T) {
	n := newNet(t, 1, 1, Config{})
	n.Latency = simloop.Span{Min: 15 * ms, Max: 15 * ms}
	n.wantRounds(3, 5*time.Second)
	usual := n.wait(n.round())
	n.hook = func(p *simloop.Packet) { p.Drop = p.From == n.certifier(5) || p.From == n.certifier(6) }
	n.wantRounds(1, 2*time.Second)
	if wait := n.wait(n.round()); wait > usual+15*ms {
		t.Fatalf("the round took %v, against the usual %v", wait, usual)
	}
}

func TestSeatsThatFellSilentWellBeforeTheCloseAreNotWaitedFor(t *testing.T) {
	n := newNet(t, 1, 1, Config{})
	n.wantRounds(3, 5*time.Second)
	usual := n.wait(n.round())
	n.Run(600 * ms)
	n.hook = func(p *simloop.Packet) { p.Drop = p.From == n.certifier(5) || p.From == n.certifier(6) }
	n.wantRounds(1, 2*time.Second)
	if wait := n.wait(n.round()); wait > usual+15*ms {
		t.Fatalf("the round took %v, against the usual %v", wait, usual)
	}
}
