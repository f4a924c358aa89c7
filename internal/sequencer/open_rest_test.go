package sequencer

import (
	"strings"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/test/known"
)

func TestOpenASequencerThatIsCutFromAShardAgainYieldsAgain(t *testing.T) {
	n := newLeasedNet(t)
	c := n.candidates[n.leader.Name]
	c.restUntil[cutLink] = c.env.Elapsed() + restTime // as its last term of office left it
	n.hook = func(p *simloop.Packet) { p.Drop = p.To == n.leader && strings.HasPrefix(p.From.Name, "aggregator-1") }
	n.Run(3 * time.Second)
	known.Check(t, !c.Sequencing(), "it still has the lease 3 s after the cut")
}
