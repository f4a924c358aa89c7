package datagramserver_test

import (
	"context"
	"flag"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/test/known"
)

var longCrowds = flag.Bool("crowds", false, "also plays a minute of patient phones on each narrow link")

// The links have 10 Mbit/s each way, or 2,000 packets a second, and carry about this many requests a second.
const capacity, packetCapacity = 550, 460

var (
	longQueue  = conditions{perByte: 800, queue: 500 * time.Millisecond}
	shortQueue = conditions{perByte: 800, queue: 30 * time.Millisecond}
	clientSide = conditions{perByte: 800, queue: 500 * time.Millisecond, shardsApart: true}
	fewPackets = conditions{perPacket: 500 * time.Microsecond, queue: 35 * time.Millisecond}
)

// The Hellos and handshakes of the refused take a third of the link's inward side, so it cannot serve all that it did.
// It serves four fifths or more. A gateway that admits all serves next to none.
func TestAFullLinkKeepsServingAndRecovers(t *testing.T) {
	for name, c := range map[string]struct {
		conditions
		calm int // seconds before the crowd comes
	}{
		"a long queue, from a cold start": {longQueue, 0},
		"a short queue, in a surge":       {shortQueue, 3},
		"the clients' side, in a surge":   {clientSide, 3},
	} {
		t.Run(name, func(t *testing.T) {
			inTown(t, c.conditions, func(t *testing.T, w *town) {
				const crowded, judged = 24, 10
				w.offer(capacity/2, c.calm)
				w.offer(3*capacity, crowded)
				w.offer(capacity/2, 6)
				end := c.calm + crowded
				during, after := w.between(end-judged, end), w.between(end+3, end+6)
				t.Logf("during: %v\nafter: %v", during, after)
				if during.served < judged*capacity/3 || during.fallbacks > during.offered/10 {
					t.Error("it collapsed")
				}
				// What a gateway must serve in any other surge. This miss is in the known issues.
				share := 100 * during.served / (judged * capacity)
				known.Check(t, share >= 90, "it serves %d%% of its capacity, and not 90%%", share)
				// A stream holds back for 2.5 s after its last refusal, which may come while the queue drains.
				if after.served < after.offered*99/100 || after.wait(0.9) > 1500*time.Millisecond {
					t.Error("it has not recovered")
				}
			})
		})
	}
}

// The crowd's requests last 8 s, and all are served about a second after that.
func TestALinkThatWasFullOfPacketsServesAllOnceTheCrowdHasGone(t *testing.T) {
	inTown(t, fewPackets, func(t *testing.T, w *town) {
		const calm, crowded, clearing, judged = 3, 24, 30, 4
		w.offer(packetCapacity/2, calm)
		w.offer(3*packetCapacity, crowded)
		w.offer(packetCapacity/2, clearing+judged)
		after := w.between(calm+crowded+clearing, calm+crowded+clearing+judged)
		t.Log(after)
		if after.served < after.offered*99/100 {
			t.Error("it has not recovered")
		}
	})
}

// Each case takes 15 CPU seconds.
func TestPatientPhonesAreServedThroughALinkThatIsFullOfBytes(t *testing.T) {
	if !*longCrowds {
		t.Skip("-crowds runs it")
	}
	for name, c := range map[string]conditions{"a long queue": longQueue, "a short queue": shortQueue, "the clients' side": clientSide} {
		c.newSpends = true
		t.Run(name, func(t *testing.T) {
			inTown(t, c, func(t *testing.T, w *town) {
				const calm, phones, watched = 3, 12 * 3 * capacity, 60
				var served atomic.Int64
				w.offer(capacity/2, calm)
				w.requests.Go(func() { w.offer(capacity/20, watched) })
				for i := range phones {
					ctx := context.WithValue(t.Context(), diceKey{}, w.dice.another())
					w.requests.Go(func() {
						if r, _ := w.apps.SpendInTurn(ctx, "", new(w.Spend(i, "payload")).Signed(), 100*time.Second, nil); r.Outcome == client.Certified {
							served.Add(1)
						}
					})
					time.Sleep(time.Second / (3 * capacity))
				}
				others := w.between(calm, calm+watched)
				t.Logf("%d of %d phones in %v; the others: %v", served.Load(), phones, time.Since(w.began), others)
				if served.Load() < phones*95/100 || others.served < others.offered*9/10 {
					t.Error("it collapsed")
				}
			})
		})
	}
}

func TestALinkWithRoomRefusesNobody(t *testing.T) {
	far, stalled, slow := shortQueue, longQueue, longQueue
	far.farthest, stalled.stalls = 400*time.Millisecond, true
	slow.certifyIn = func(second int) time.Duration {
		if second/4 == 1 {
			return 3 * time.Second
		}
		return 1500 * time.Millisecond
	}
	for name, c := range map[string]struct {
		conditions
		perSecond float64
	}{
		"nearly full of bytes":   {longQueue, 0.9 * capacity},
		"nearly full of packets": {fewPackets, 0.85 * packetCapacity},
		"near and far phones":    {far, 0.65 * capacity},
		"a host that stalls":     {stalled, 0.65 * capacity},
		"a slow committee":       {slow, 0.65 * capacity},
	} {
		// On seed 80, a round's proofs make a long queue grow for half a round, as a flood would.
		for _, seed := range []uint64{*townSeed, 2, 3, 80} {
			seeded := c.conditions
			seeded.seed = seed
			t.Run(fmt.Sprint(name, ", seed ", seed), func(t *testing.T) { requireAllServed(t, seeded, c.perSecond) })
		}
	}
}

func requireAllServed(t *testing.T, c conditions, perSecond float64) {
	inTown(t, c, func(t *testing.T, w *town) {
		const seconds = 12
		w.offer(perSecond, seconds)
		all := w.between(0, seconds)
		t.Log(all)
		if all.refused > 0 || all.served < all.offered*999/1000 {
			t.Error("not all were served")
		}
	})
}
