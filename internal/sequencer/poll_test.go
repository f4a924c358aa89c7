package sequencer

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/ballot"
)

// ruleOut polls every node as a gateway does, and counts the certifiers, and the sequencers, that rule a round out.
func (n *net) ruleOut(round uint64) (certifiers, sequencers int) {
	name := n.Roster.Gateways()[0].Name
	gateway := n.AddStub(name, func(from roster.Node, m any) {
		switch answer, ok := m.(*wire.PollAnswer); {
		case !ok || max(answer.Round, answer.Unsure) >= round:
		case from.Role == roster.Certifier:
			certifiers++
		default:
			sequencers++
		}
	})
	for _, node := range n.Roster.Certifiers() {
		gateway.Env.Send(node.Name, &wire.Poll{})
	}
	gateway.Env.Send(n.leader.Name, &wire.Poll{})
	n.Run(50 * ms)
	return certifiers, sequencers
}

func TestNobodyRulesOutACertifiedRoundThatTheyNeverHeardOf(t *testing.T) {
	n := newNet(t, 60, 1, Config{})
	n.wantRounds(2, 2*time.Second)
	n.Run(100 * ms)
	n.hook = drop[wire.Certified]
	untilSent[wire.Certified](n)
	n.hook, n.lag = drop[ballot.Open], func() int { return 1 }
	n.elect()
	if certifiers, sequencers := n.ruleOut(n.round()); certifiers > 2 || sequencers > 0 {
		t.Fatalf("%d certifiers and %d sequencers rule it out", certifiers, sequencers)
	}
}

func TestASequencerRulesOutItsOwnRoundThatFourHaveLocked(t *testing.T) {
	n := newNet(t, 61, 1, Config{})
	n.wantRounds(2, 2*time.Second)
	n.Run(100 * ms)
	n.hook = func(p *simloop.Packet) {
		_, commit := p.Message.(*ballot.Commit)
		p.Drop = commit && (p.To == n.certifier(0) || p.To == n.certifier(1) || p.To == n.certifier(2))
	}
	n.wantPause(2 * time.Second)
	if certifiers, sequencers := n.ruleOut(n.round() + 1); certifiers != 3 || sequencers != 1 {
		t.Fatalf("%d certifiers and %d sequencers rule it out", certifiers, sequencers)
	}
}
