package sequencer

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/proof"
)

// Two seats are down, so the one that shows the promise is needed.
func TestAPromiseThatCannotBeVerifiedIsOutbidOnlyIfItIsNear(t *testing.T) {
	for term, outbid := range map[uint64]bool{500: true, uint64(simloop.Start.UnixMilli()): false} {
		n := newCommittee(t, 80, 1, Config{})
		shown := &ballot.Open{Ballot: proof.Ballot{Term: term}, Owner: roster.AggregatorName(0, 2)}
		for range roster.KeptKeys + 1 {
			n.Rekey(shown.Owner)
		}
		n.certifier(5).Kill()
		n.certifier(6).Kill()
		n.hook = func(p *simloop.Packet) {
			if m, ok := p.Message.(*ballot.Promised); ok && p.From == n.certifier(0) && m.Ballot.Term <= term {
				p.Message = &ballot.Refusal{Reply: m.Reply, Beaten: shown}
			}
		}
		n.elect()
		if n.Run(20 * time.Second); n.sequencer.ballot.Term > term != outbid {
			t.Errorf("shown term %d, it is in %v", term, n.sequencer.ballot)
		}
	}
}
