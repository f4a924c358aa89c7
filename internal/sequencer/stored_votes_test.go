package sequencer

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/test/known"
)

// A mirror has only the votes that are stored with a round.
func TestOpenAStoredRoundHasALateSixthVote(t *testing.T) {
	known.Skip(t)
	n := newNet(t, 53, 1, Config{})
	n.hook = func(p *simloop.Packet) {
		if _, vote := p.Message.(*ballot.CommitVote); vote && (p.From == n.certifier(5) || p.From == n.certifier(6)) {
			p.Delay = 300 * ms
		}
	}
	n.wantRounds(4, 5*time.Second)
	if votes := len(n.latest().Certificate.Votes); votes < 6 {
		t.Errorf("it has %d", votes)
	}
}
