package shard

import (
	"slices"
	"strings"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/proof"
)

// narrowLinks makes each replica of a shard send its bulk through one queue, at
// so many bytes a second.
func (n *network) narrowLinks(shard uint16, rate int) {
	queues := map[string]*time.Duration{}
	for _, node := range n.Roster.Replicas(shard) {
		queues[node.Name] = new(time.Duration)
	}
	n.Hook = func(p *simloop.Packet) { n.enqueue(p, queues[p.From.Name], rate) }
}

// enqueue delays bulk behind what a link, if there is one, is still busy with.
func (n *network) enqueue(p *simloop.Packet, busyUntil *time.Duration, rate int) {
	if busyUntil != nil && wire.LaneOf(p.Message) != wire.Control {
		head, bulk, _ := wire.Encode(p.Message)
		*busyUntil = max(*busyUntil, n.Elapsed()) + time.Duration(len(head)+len(bulk))*time.Second/time.Duration(rate)
		p.Delay = *busyUntil - n.Elapsed()
	}
}

// freshIn signs count spends of new states in one of two shards.
func (n *network) freshIn(shard uint16, count int) (spends []proof.Spend) {
	owner := proof.PublicKey(n.owner[32:])
	for source := len(n.requests) << 20; len(spends) < count; source++ {
		if uint16(proof.StateID(owner, hashOf(source))[0]>>7) == shard {
			spends = append(spends, n.sign(source, "payload"))
		}
	}
	return spends
}

// flood offers shard 1 a rate of spends for some seconds, and shard 0 a trickle.
// It returns the former, and the longest that any of the latter waited.
func (n *network) flood(rate, seconds int) (flooded []*request, worst time.Duration) {
	const every = 20 * time.Millisecond
	waiting := map[*request]time.Duration{}
	for end := n.Elapsed() + time.Duration(seconds)*time.Second; n.Elapsed() < end; n.Run(every) {
		flooded = append(flooded, n.offer(n.freshIn(1, rate/int(time.Second/every))...)...)
		waiting[n.offer(n.freshIn(0, 1)...)[0]] = n.Elapsed()
		for q, sent := range waiting {
			worst = max(worst, n.Elapsed()-sent)
			if q.kind == wire.Bound {
				delete(waiting, q)
			}
		}
	}
	n.await("all are answered", flooded, answered)
	return flooded, worst
}

func count(requests []*request, kind wire.Kind) (n int) {
	for _, q := range requests {
		if q.kind == kind {
			n++
		}
	}
	return n
}

// A spend costs this test's leader about 4.5 KB of its link once it has called its reserves, as it does in
// an overload. With five seats it costs 3 KB, so the link may just carry the lowest rate.
func TestALeaderOfferedMoreThanItsLinkCarriesShedsTheRest(t *testing.T) {
	t.Parallel()
	const seconds, link, capacity, withFiveSeats = 14, 4_500_000, 1000, 1500
	for _, offered := range []int{withFiveSeats, 3 * withFiveSeats / 2, 4 * capacity, 10 * capacity} {
		n := newNetwork(t, 2)
		n.narrowLinks(1, link)
		flooded, worst := n.flood(offered, seconds)
		bound, refused := count(flooded, wire.Bound), count(flooded, wire.Refused)
		t.Logf("offered %d a second: %d certified, %d refused, %d expired; the other shard waited up to %v",
			offered, bound, refused, count(flooded, wire.Expired), worst)
		if bound+refused != len(flooded) || refused == 0 && offered > withFiveSeats || bound < seconds*capacity*85/100 {
			t.Errorf("want about %d certified, and all the rest refused", seconds*capacity)
		}
		if worst > 1600*time.Millisecond {
			t.Error("the other shard was held up")
		}
		n.expect(wire.Bound, n.submit(n.freshIn(1, capacity/4)...))
	}
}

func TestMostOfASliceIsSentBeforeItsRoundCloses(t *testing.T) {
	n := newNetwork(t, 2)
	var early, late int
	var closed uint64
	n.Hook = func(p *simloop.Packet) {
		switch m := p.Message.(type) {
		case *wire.Agenda:
			if m.Closed {
				closed = m.Round()
			}
		case *wire.SlicePart:
			if m.First > 0 && m.Round > closed {
				early += len(m.Refs)
			} else if m.First > 0 {
				late += len(m.Refs)
			}
		}
	}
	flooded, _ := n.flood(2000, 4)
	n.expect(wire.Bound, flooded)
	if late > early/6 {
		t.Errorf("%d bytes of references went before the close, and %d after", early, late)
	}
}

// The leader is then far from the committee, and not short of anything.
func TestSlowWordFromTheCertifiersRefusesNothing(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2)
	n.Hook = func(p *simloop.Packet) {
		switch p.Message.(type) {
		case *wire.Attestation, *wire.Echo:
			if strings.HasPrefix(p.From.Name, "certifier") {
				p.Delay = 400 * time.Millisecond
			}
		}
	}
	flooded, _ := n.flood(1000, 10)
	n.expect(wire.Bound, flooded)
}

func TestALeaderRecoversFromTheLowestRate(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2)
	// A step of one spend that took twenty seconds leaves the smallest window and rate.
	n.Run(20 * time.Second)
	c := n.replica(n.leader(1)).term.flow
	c.Land(c.Launch(1, n.Elapsed()-20*time.Second), n.Elapsed())
	if rate := c.Capacity(); rate > 1 {
		t.Fatalf("the rate is still %.0f", rate)
	}
	n.flood(2000, 1)
	flooded, _ := n.flood(2000, 3)
	n.expect(wire.Bound, flooded)
}

// Spends cannot be marked without a follower and five certifiers. At 1.5 s the
// leader would take the committee for lost.
func TestAShortStallOfTheLogRefusesNothing(t *testing.T) {
	t.Parallel()
	for name, stalled := range map[string]func(*network) []roster.Node{
		"followers": func(n *network) []roster.Node {
			return slices.DeleteFunc(slices.Clone(n.Roster.Replicas(1)), func(r roster.Node) bool { return r.Name == n.leader(1) })
		},
		"certifiers": func(n *network) []roster.Node { return n.Roster.Certifiers()[:3] },
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 2)
			n.flood(4000, 3)
			nodes := stalled(n)
			for _, node := range nodes {
				n.Node(node.Name).Pause()
			}
			var during []*request
			for range 12 {
				during = append(during, n.offer(n.freshIn(1, 400)...)...)
				n.Run(100 * time.Millisecond)
			}
			for _, node := range nodes {
				n.Node(node.Name).Resume()
			}
			after, _ := n.flood(4000, 1)
			n.await("all are answered", during, answered)
			if refused := count(append(during, after...), wire.Refused); refused > 0 {
				t.Errorf("%d were refused", refused)
			}
		})
	}
}
