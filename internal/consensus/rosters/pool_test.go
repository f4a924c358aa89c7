package rosters

import (
	"slices"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/proof"
)

// Seats 0 to 3 agree to steps that the others refuse, as when only they miss a machine, or hear a stolen spare.
func TestStepsThatCannotPassHoldUpNoOther(t *testing.T) {
	step := func(shard int, offer byte) roster.Request {
		return roster.Request{Step: &roster.Step{Do: roster.AddLearner, Shard: uint16(shard), Offer: roster.Offer{Key: proof.PublicKey{offer}}}}
	}
	const last = 3 * maxRivals // the shard whose step all agree to
	sound := step(last, 0)
	var earlier []roster.Request // of that shard, and before it in every seat's order
	for offer := byte(1); len(earlier) < maxRivals; offer++ {
		if r := step(last, offer); r.ID().Compare(sound.ID()) < 0 {
			earlier = append(earlier, r)
		}
	}
	for name, own := range map[string]func(seat int) []roster.Request{
		"of other shards": func(seat int) (requests []roster.Request) {
			for shard := range last {
				requests = append(requests, step(shard, 0))
			}
			return append(requests, sound)
		},
		"of the same shard": func(seat int) []roster.Request {
			if seat < len(earlier) {
				return earlier[seat : seat+1]
			}
			return []roster.Request{sound}
		},
	} {
		t.Run(name, func(t *testing.T) {
			var pools [roster.Seats]pool
			give := func(seat int, r roster.Request, own bool) {
				if pools[seat].find(r.ID()) != nil {
					return
				}
				held := &pooled{Request: r, id: r.ID(), alone: &candidate{next: new(roster.View)}, own: own}
				if seat >= proof.Quorum-1 && r.ID() != sound.ID() {
					held.refusal = errNoSteps
				}
				pools[seat].requests = append(pools[seat].requests, held)
			}
			for seat := range pools {
				for _, r := range own(seat) {
					give(seat, r, true)
				}
			}
			for now := time.Duration(0); now < time.Minute; now += time.Second {
				for seat := range pools {
					p := &pools[seat]
					p.review(uint8(seat), true, now)
					if len(p.backs[seat]) > maxBacked {
						t.Fatalf("a seat backs %d", len(p.backs[seat]))
					}
					if slices.Contains(p.wanted(uint8(seat)), sound) {
						return
					}
					for peer := range pools {
						pools[peer].hear(uint8(seat), &Report{Backs: p.backs[seat]}, now)
						for _, id := range p.backs[seat] {
							give(peer, p.find(id).Request, false)
						}
					}
				}
			}
			t.Fatal("the step that all agree to is never proposed")
		})
	}
}
