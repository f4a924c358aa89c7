package sequencer

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/proof"
)

// ruleOut polls the certifiers as a gateway does for its lookups, and counts those whose signatures rule a round out.
func (n *net) ruleOut(round uint64) (certifiers int) {
	name := n.Roster.Gateways()[0].Name
	gateway := n.AddStub(name, func(from roster.Node, m any) {
		if answer, ok := m.(*wire.PollAnswer); ok && answer.Highest() < round {
			message := proof.ConfirmMessage(n.Network.ID, 0, proof.RootInGeneration(proof.Hash{1}, answer.Generation), answer.Highest())
			if n.Network.Committee[from.Index].Verify(message, answer.Signature) {
				certifiers++
			}
		}
	})
	for _, node := range n.Roster.Certifiers() {
		gateway.Env.Send(node.Name, &wire.Poll{Root: proof.Hash{1}})
	}
	n.Run(50 * ms)
	return certifiers
}

func TestNobodyRulesOutACertifiedRoundThatTheyNeverHeardOf(t *testing.T) {
	n := newNet(t, 60, 1, Config{})
	n.wantRounds(2, 2*time.Second)
	n.Run(100 * ms)
	n.hook = drop[wire.Certified]
	untilSent[wire.Certified](n)
	n.hook, n.lag = drop[ballot.Open], func() int { return 1 }
	n.elect()
	if certifiers := n.ruleOut(n.round()); certifiers > 2 {
		t.Fatalf("%d certifiers rule it out", certifiers)
	}
}

func TestOnlySeatsThatHaveNotLockedARoundRuleItOut(t *testing.T) {
	n := newNet(t, 61, 1, Config{})
	n.wantRounds(2, 2*time.Second)
	n.Run(100 * ms)
	n.hook = func(p *simloop.Packet) {
		_, commit := p.Message.(*ballot.Commit)
		p.Drop = commit && (p.To == n.certifier(0) || p.To == n.certifier(1) || p.To == n.certifier(2))
	}
	n.wantPause(2 * time.Second)
	if certifiers := n.ruleOut(n.round() + 1); certifiers != 3 {
		t.Fatalf("%d certifiers rule it out", certifiers)
	}
}
