package datagramserver_test

import (
	"fmt"
	"testing"
	"time"

	"keelstone.example/keelstone/test/known"
)

// The links have 10 Mbit/s each way, or 2,000 packets a second, and carry about this many requests a second.
const capacity, packetCapacity = 550, 460

var (
	longQueue  = conditions{perByte: 800, queue: 500 * time.Millisecond}
	shortQueue = conditions{perByte: 800, queue: 30 * time.Millisecond}
	clientSide = conditions{perByte: 800, queue: 500 * time.Millisecond, shardsApart: true}
	fewPackets = conditions{perPacket: 500 * time.Microsecond, queue: 35 * time.Millisecond}
)

// A gateway that admits all serves next to none.
func TestAFullLinkKeepsServingAndRecovers(t *testing.T) {
	for name, c := range map[string]struct {
		conditions
		calm int
	}{
		"a long queue, from a cold start": {longQueue, 0},
		"a short queue, in a surge":       {shortQueue, 3},
		"the clients' side, in a surge":   {clientSide, 3},
	} {
		t.Run(name, func(t *testing.T) { crowd{c.calm, capacity, 3, capacity}.requireServed(t, c.conditions) })
	}
}

// Refusals take packets too: one for a Hello and six for a handshake, or one for the average request.
// At three times its capacity, that leaves the link room for two fifths of it.
func TestALinkThatIsFullOfPacketsKeepsServing(t *testing.T) {
	const packets, perRefused, perServed = 2000, 0.76*1 + 0.04*6, 2000.0 / packetCapacity
	for _, times := range []float64{1.5, 3} {
		room := (packets - times*packetCapacity*perRefused) / (perServed - perRefused)
		t.Run(fmt.Sprint(times, " times"), func(t *testing.T) { crowd{3, packetCapacity, times, room}.requireServed(t, fewPackets) })
	}
}

// The crowd's first packets alone overfill the link, so its phones go on asking until their timeouts.
func TestALinkThatHasCollapsedRecovers(t *testing.T) {
	inTown(t, fewPackets, func(t *testing.T, w *town) {
		const calm, crowded, recovery, judged = 3, 6, 25, 3
		w.offer(packetCapacity/2, calm)
		w.offer(8*packetCapacity, crowded)
		w.offer(packetCapacity/2, recovery+judged)
		after := w.between(calm+crowded+recovery, calm+crowded+recovery+judged)
		t.Log(after)
		if after.served < after.offered*95/100 { // a stream or two may still be backing off
			t.Error("it has not recovered")
		}
	})
}

// crowd offers some times a link's capacity, after some calm seconds. The link then has room for so many requests a second.
type crowd struct {
	calm                  int
	capacity, times, room float64
}

func (c crowd) requireServed(t *testing.T, link conditions) {
	inTown(t, link, func(t *testing.T, w *town) {
		const crowded, judged = 24, 10
		w.offer(c.capacity/2, c.calm)
		w.offer(c.times*c.capacity, crowded)
		w.offer(c.capacity/2, 6)
		end := c.calm + crowded
		during, after := w.between(end-judged, end), w.between(end+3, end+6)
		share := 100 * float64(during.served) / (judged * c.room)
		t.Logf("%.0f%% of its room. During: %v\nafter: %v", share, during, after)
		if share < 80 || during.fallbacks > during.offered/10 {
			t.Error("it serves too few")
		}
		if c.room == c.capacity { // then it must serve what a gateway does in any other surge
			known.Check(t, share >= 90, "it serves %.0f%% of its capacity, and not 90%%", share)
		}
		if after.served < after.offered*99/100 || after.wait(0.9) > 1500*time.Millisecond {
			t.Error("it has not recovered")
		}
	})
}

// In most runs of this seed, the link's queue grows for half a round, as it would in a flood.
func TestABurstOnALinkWithRoomRefusesNobody(t *testing.T) {
	burst := longQueue
	burst.seed = 80
	requireAllServed(t, burst, 0.9*capacity)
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
		t.Run(name, func(t *testing.T) { requireAllServed(t, c.conditions, c.perSecond) })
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
