package shard

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
)

// The other seats are slower, so the leader likes the two best. Seven entries in a row give every choice of three.
func TestTwoSeatsThatSaveNothingStopNeitherAcceptancesNorOffers(t *testing.T) {
	for name, lie := range map[string]func(p *simloop.Packet){
		"they never answer": func(p *simloop.Packet) { p.Drop = true },
		"they answer only for receipts": func(p *simloop.Packet) {
			m, saved := p.Message.(*wire.Saved)
			if p.Drop = !saved; saved {
				m.Absences = false
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			n, paused := newNetwork(t, 1), false
			n.Hook = func(p *simloop.Packet) {
				switch p.Message.(type) {
				case *wire.Saved, *wire.StepSaved:
					if p.From.Name < "certifier-2" {
						lie(p)
					} else {
						p.Delay = 5 * time.Millisecond
					}
				}
				if paused {
					pauseRounds(p)
				}
			}
			for range 7 {
				paused = true
				spends := n.submit(n.fresh(1)...)
				if n.Run(2 * time.Second); !accepted(spends[0]) {
					t.Fatal("a spend is not accepted within two seconds")
				}
				paused = false
				n.expect(wire.Bound, spends)
				n.Run(11 * time.Second) // after which the two are no longer shunned
			}
		})
	}
}
