package sequencer

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
)

// An offer's evidence goes into the Prepare. One that only just fits in a message would
// make that too large to send, and one shard's leader could stop every round.
func TestAnOfferPaddedWithLicencesHoldsUpNoOtherShard(t *testing.T) {
	n := newNet(t, 25, 2, Config{})
	n.wantRounds(2, 2*time.Second)
	sizeWith := func(o wire.Offer, licences int) int {
		o.Licences = make([]wire.Licence, licences)
		head, _, _ := wire.Encode(&o) // cannot fail at this size
		return len(head)
	}
	n.hook = func(p *simloop.Packet) {
		if m, ok := p.Clone().(*wire.Offer); ok && p.From == n.shards[1].node {
			each := sizeWith(*m, 2) - sizeWith(*m, 1)
			m.Licences = make([]wire.Licence, (wire.MaxHead-sizeWith(*m, 0))/each-1)
			for i := range m.Licences {
				m.Licences[i].Seat = 9 // no vote's
			}
			p.Message = m
		}
	}
	n.wantRounds(1, 2*time.Second) // the simulation panics at a message that is over the bound
	if !n.includes(3, 0) || n.sequencer.ballot.Attempt != 1 {
		t.Fatalf("cut %v in attempt %d", n.latest().Cut, n.sequencer.ballot.Attempt)
	}
}
