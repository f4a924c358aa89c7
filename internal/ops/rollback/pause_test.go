package rollback

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/consensus/fence"
)

// A leader calls a spend not logged only while four seats hear its marks.
func TestASeatThatRestartsInAPauseHearsMarksAndVotesOnlyWithAFifth(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 1, false)
	for _, name := range committee[:3] {
		n.Node(name).Crash()
	}
	for _, name := range committee[3:] {
		n.Run(3 * time.Second)
		n.Node(name).Restart()
	}
	n.Run(fence.Silence(n.Network.RoundLength))
	hearing := map[string]bool{}
	n.Hook = func(p *simloop.Packet) {
		if _, heard := p.Message.(*fence.Heard); heard {
			hearing[p.From.Name] = true
		}
		n.observe(p)
	}
	if n.Run(5 * time.Second); len(hearing) != 4 {
		t.Fatalf("only %v hear marks: %s", hearing, n.reasons())
	}
	for _, sequencer := range n.Roster.Nodes {
		if gate := n.gate(committee[3]); gate.mayLead(sequencer) || gate.mayConfirm() {
			t.Fatalf("a seat heeds %s before five have said which round is the newest", sequencer.Name)
		}
	}
	n.Node(committee[0]).Restart()
	n.wantRounds(3)
}
