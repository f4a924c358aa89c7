package sequencer

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
	"keelstone.example/keelstone/test/quick"
)

var seedsFlag = flag.Int("seeds", 12, "how many seeds TestRandomFaults runs")

// steps run a network up to each step of a round.
var steps = []struct {
	name  string
	reach func(*net)
}{
	{"closed", func(n *net) { n.untilClosed() }},
	{"built", func(n *net) { untilSent[wire.Offer](n) }},
	{"proposed", func(n *net) { untilSent[ballot.PrepareVote](n) }},
	{"marked", func(n *net) { untilSent[ballot.Commit](n) }},
	{"committing", func(n *net) { untilSent[ballot.CommitVote](n) }},
	{"certified", func(n *net) {
		// The test sees the certificate. No node does, and it is in no record.
		n.hook = drop[wire.Certified]
		untilSent[wire.Certified](n)
		n.hook = nil
	}},
}

// firstCommitStep is the first of steps that waits out a certify delay.
const firstCommitStep = 3

func TestANewSequencerCarriesOnAtOnceFromEachStep(t *testing.T) {
	for _, delay := range []time.Duration{0, 1500 * ms, 2500 * ms} {
		for i, step := range steps {
			t.Run(fmt.Sprint(step.name, "/", delay), func(t *testing.T) {
				n := newNet(t, uint64(30+i), 2, Config{CertifyDelay: delay})
				n.wantRounds(2, 5*time.Second)
				n.Run(100 * ms)
				step.reach(n)
				n.elect()
				logged := uint64(len(n.shards[0].log))
				within := 150*ms + delay
				if delay > 2*time.Second && i >= firstCommitStep {
					// The pipeline is full, and one Commit certifies all its rounds
					// once the newest may be: two rounds after the oldest.
					within += 2 * time.Second
				}
				if !n.RunUntil(within, func() bool { return n.latest().Cut[0].Index >= logged }) {
					t.Fatalf("the new sequencer has not certified what was waiting: %v", n.Err())
				}
				n.wantAllIn(2*time.Second + delay)
			})
		}
	}
}

// A announces rounds and dies before their certificates are recorded. B has heard
// of them, builds on them and dies. C has not, and nobody can certify them again.
func TestAnnouncedCertificatesAreRecordedByTheNextSequencer(t *testing.T) {
	n := newNet(t, 39, 1, Config{})
	n.hook = func(p *simloop.Packet) { // so that one Commit certifies rounds 1 to 3
		if m, ok := p.Message.(*ballot.CommitVote); ok && m.Round < 3 {
			p.Drop = true
		}
	}
	n.wantRounds(3, 3*time.Second)
	n.lag = func() int { return 0 }
	n.elect()
	untilSent[ballot.CommitVote](n)
	n.lag = func() int { return 3 }
	n.elect()
	n.wantRounds(2, time.Second)
}

func (n *net) replace(seat int) {
	node := n.certifier(seat)
	node.Crash()
	node.Key, node.Disk = n.Rekey(node.Name), disk.NewMem()
	node.Restart()
}

func TestTheOldCommitteeCertifiesTheNew(t *testing.T) {
	n := newNet(t, 41, 2, Config{CertifyDelay: 1500 * ms})
	n.wantRounds(2, 3*time.Second)
	n.certifier(6).Crash() // it sleeps through two handovers
	for epoch := uint32(1); epoch <= 2; epoch++ {
		n.replace(int(epoch))
		n.wantRounds(5, 8*time.Second)
		if got := n.latest().Header.Epoch; got != epoch {
			t.Fatalf("in epoch %d, want %d", got, epoch)
		}
	}
	// Now both newcomers and the sleeper are needed.
	n.certifier(6).Restart()
	n.certifier(0).Crash()
	n.certifier(3).Crash()
	n.wantRounds(3, 5*time.Second)
	n.wantAllIn(4 * time.Second)
}

func TestAHandoverWaitsForFiveApprovalsAndCostsNoRound(t *testing.T) {
	n := newNet(t, 42, 1, Config{})
	approvals := 5 // one is the newcomer's, which has no vote
	n.approve = func(seat int, _ proof.Committee) bool { return seat < approvals }
	n.replace(0)
	n.wantRounds(5, 4500*ms)
	if n.verifier.Epoch() != 0 || n.sequencer.handoverAfter != 0 {
		t.Fatal("a handover was tried with four approvals")
	}
	approvals++
	n.wantRounds(3, 3500*ms)
	if n.latest().Header.Epoch != 1 {
		t.Fatal("no handover")
	}
}

func TestAHandoverSurvivesTheSequencerDyingAtEachStep(t *testing.T) {
	for i, step := range steps {
		t.Run(step.name, func(t *testing.T) {
			n := newNet(t, uint64(50+i), 1, Config{})
			n.wantRounds(1, time.Second)
			n.Run(100 * ms)
			n.replace(4)
			n.Run(200 * ms) // the statuses of the new generation carry the approvals
			step.reach(n)
			n.elect()
			n.wantRounds(3, 2500*ms)
			if n.latest().Header.Epoch != 1 {
				t.Fatal("no handover")
			}
		})
	}
}

// misbehave makes one random fault, within the fault model.
func (n *net) misbehave() {
	node := n.certifier(n.Rand().IntN(proof.CommitteeSize))
	switch n.Rand().IntN(8) {
	case 0, 1:
		n.elect()
	case 2:
		node.Crash()
		n.After(n.Draw(simloop.Span{Max: 3 * time.Second}), node.Restart)
	case 3:
		node.Pause()
		n.After(n.Draw(simloop.Span{Max: 3 * time.Second}), node.Resume)
	case 4:
		node = n.certifier(n.Rand().IntN(2))
		node.Crash()
		node.Disk = disk.NewMem()
		node.Restart()
	case 5:
		n.Cut(n.Nodes()[n.Rand().IntN(len(n.Nodes()))].Name, node.Name)
	case 6:
		n.Heal()
	case 7:
		if n.verifier.Epoch() == 0 && n.Roster.Committee() == n.Network.Committee {
			n.replace(1)
		}
	}
}

func randomFaults(t *testing.T, seed uint64) (trace uint64) {
	n := newNet(t, seed, 1+int(seed%2), Config{CertifyDelay: time.Duration(seed%3) * 1200 * ms})
	n.hook = func(p *simloop.Packet) {
		p.Drop = n.Chance(0.03)
		if n.Chance(0.05) {
			p.Delay, p.Duplicates = n.Draw(simloop.Span{Max: 1500 * ms}), n.Rand().IntN(2)
		}
	}
	var replace func() // one that has stepped down, as the seats would have it be if a shard were marking
	replace = func() {
		if n.After(ballot.LeaseTime, replace); n.sequencer.stopped {
			n.candidates[n.leader.Name].stand()
			n.sequencer = n.candidates[n.leader.Name].sequencer
		}
	}
	replace()
	for range 20 {
		n.Run(n.Draw(simloop.Span{Max: 1200 * ms}))
		n.misbehave()
	}
	n.hook = nil
	n.Heal()
	n.wantAllIn(15 * time.Second)
	n.wantRounds(2, 6*time.Second)
	if err := n.Err(); err != nil {
		t.Fatal(err)
	}
	return n.Trace()
}

func TestRandomFaults(t *testing.T) {
	for seed := range uint64(quick.AtMost(2, *seedsFlag)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if trace := randomFaults(t, seed); seed == 1 && trace != randomFaults(t, seed) {
				t.Fatal("one seed gave two runs")
			}
		})
	}
}

func FuzzRecord(f *testing.F) {
	cast := simloop.NewCast(1, simloop.Options{})
	f.Add(wire.Pack(loggedVersion, logged{Prepared: &ballot.Prepared{Block: cast.Genesis}}))
	f.Add(wire.Pack(loggedVersion, logged{Certified: &chain.Round{Block: cast.Genesis.Child(1, cast.Genesis.Cut, cast.Genesis.Roots, 0, nil)}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		p := progress{network: cast.Network, latest: chain.Round{Block: cast.Genesis}}
		p.enter(ballot.CurrentEpoch(cast.Network, nil))
		r, _ := parseLogged(data)
		_ = p.absorb(r, func(chain.Round) { t.Fatal("a round with no votes is taken") })
		if p.best.Rank() != (ballot.Rank{}) {
			t.Fatal("a prepare certificate with no votes is taken")
		}
	})
}
