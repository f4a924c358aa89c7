package admission_test

import (
	"net/netip"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/gateway/admission"
)

const usualTrip, lateTrip = 60 * time.Millisecond, 100 * time.Millisecond

// traffic is a second's requests from one kind of client.
type traffic struct {
	offered int
	trip    time.Duration // zero for a stream
	// One Key in every draws a Request, and one Request in repeatEvery is repeated. Zero means all, and none.
	every, repeatEvery int
	// address, if set, gives the address of the n-th Request.
	address func(n int) netip.Addr
}

var (
	calmPhones   = traffic{offered: 2000, trip: usualTrip, repeatEvery: 25}
	jammedPhones = traffic{offered: 6000, trip: lateTrip, every: 4, repeatEvery: 2}
)

// linkEnd is a gateway that sees a link only through its clients.
type linkEnd struct {
	observer
	stuck, socketBehind bool
	keys, requests      int
}

func newLinkEnd() *linkEnd {
	l := &linkEnd{observer: observer{Controller: newController(), now: time.Second}}
	l.carry(2*time.Second, calmPhones)
	return l
}

// carry returns the share of each kind that was not turned away in the last second.
func (l *linkEnd) carry(span time.Duration, clients ...traffic) []float64 {
	signs, shares := int(time.Second/l.Interval()), make([]float64, len(clients))
	for ; span > 0; span -= l.Interval() {
		for i, c := range clients {
			for n := range c.offered / signs {
				if l.offer(l.now+l.Interval()*time.Duration(n*signs)/time.Duration(c.offered), c) && span <= time.Second {
					shares[i] += 1 / float64(c.offered)
				}
			}
		}
		l.now += l.Interval()
		l.Observe(l.now, admission.Signs{Stuck: l.stuck, SocketBehind: l.socketBehind})
	}
	return shares
}

func (l *linkEnd) offer(now time.Duration, c traffic) bool {
	if c.trip == 0 {
		return spend(l.Controller, now, &l.caller) == admission.Admitted
	}
	if !l.Greets(now) {
		return false
	}
	if l.keys++; c.every > 0 && l.keys%c.every != 0 {
		return true
	}
	request := admission.Request{From: &l.caller, States: 1, Connection: admission.Connection{Datagram: true}}
	if _, verdict := l.Admit(now, request, noPass); verdict != admission.Admitted {
		return false
	}
	from := admission.Sender{Caller: new(admission.Account), Worth: 1}
	if l.requests++; c.address != nil {
		from.Address = c.address(l.requests)
	}
	if l.NoteTrip(from, c.trip) && c.repeatEvery > 0 && l.requests%c.repeatEvery == 0 {
		l.NoteRepeat()
	}
	return true
}

func TestALinkIsFullOnlyIfAllTripsAreLateAndManyRepeat(t *testing.T) {
	for name, c := range map[string]struct {
		clients []traffic
		full    bool
	}{
		"both":                      {[]traffic{{offered: 2000, trip: lateTrip, repeatEvery: 2}}, true},
		"the near phones have left": {[]traffic{{offered: 2000, trip: lateTrip, every: 3, repeatEvery: 25}}, false},
		"a shard is slow":           {[]traffic{{offered: 2000, trip: usualTrip, repeatEvery: 1}}, false},
		"some callers are not late": {[]traffic{jammedPhones, {offered: 20, trip: usualTrip}}, false},
		"only streams are left":     {[]traffic{{offered: 2000}}, false},
	} {
		l := newLinkEnd()
		if l.carry(10*time.Second, c.clients...); l.LinkFull() != c.full {
			t.Errorf("%s: the link was found full: %v", name, !c.full)
		}
		if l.carry(6*time.Second, traffic{offered: 40, trip: usualTrip}); l.LinkFull() {
			t.Errorf("%s: the limit has stayed", name)
		}
	}
}

func TestAFloodIsFoundInARoundAndABurstOfProofsIsNoFlood(t *testing.T) {
	l := newLinkEnd()
	if l.carry(3*time.Second, traffic{offered: 2000, trip: 5 * usualTrip, repeatEvery: 1}); l.LinkFull() {
		t.Error("a queue of three rounds was taken for a full link, though every Hello led to a Request")
	}
	l.carry(time.Second, calmPhones)
	if l.carry(time.Second, jammedPhones); !l.LinkFull() {
		t.Error("a flood was not found")
	}
}

func TestOnlyManySendersShowAFullLink(t *testing.T) {
	v4 := func(i int) netip.Addr { return netip.AddrFrom4([4]byte{10, 0, byte(i >> 8), byte(i)}) }
	oneSite := func(i int) netip.Addr { return netip.AddrFrom16([16]byte{0: 0x20, 6: byte(i >> 8), 7: byte(i)}) }
	sites := func(i int) netip.Addr { return netip.AddrFrom16([16]byte{0: 0x20, 4: byte(i >> 8), 5: byte(i)}) }
	for name, c := range map[string]struct {
		offered, senders int
		address          func(int) netip.Addr
		full             bool
	}{
		"a few":                         {2000, 70, v4, false},
		"a few that send much":          {40_000, 70, v4, false},
		"one site's networks":           {2000, 5000, oneSite, false},
		"a crowd":                       {2000, 5000, v4, true},
		"a crowd over IPv6":             {2000, 5000, sites, true},
		"a large crowd behind 200 NATs": {40_000, 200, v4, true},
	} {
		l, address := newLinkEnd(), func(n int) netip.Addr { return c.address(n % c.senders) }
		if l.carry(4*time.Second, traffic{offered: c.offered, trip: lateTrip, every: 4, repeatEvery: 1, address: address}); l.LinkFull() != c.full {
			t.Errorf("%s: the link was found full: %v", name, !c.full)
		}
	}
}

func TestAJamLastsOnlyWhileLateRequestsAreLost(t *testing.T) {
	for name, c := range map[string]struct {
		lasts time.Duration
		then  traffic
		ends  bool
	}{
		"few get through, for minutes": {200 * time.Second, traffic{offered: 2000, trip: lateTrip, every: 10, repeatEvery: 4}, false},
		"all get through, late":        {25 * time.Second, traffic{offered: 200, trip: lateTrip}, true},
		"they are quick":               {2 * time.Second, traffic{offered: 200, trip: usualTrip}, true},
		"only Hellos come":             {6 * time.Second, traffic{offered: 200, trip: lateTrip, every: 1 << 30}, true},
	} {
		l := newLinkEnd()
		if greeted := l.carry(3*time.Second, jammedPhones)[0]; greeted > 0.02 {
			t.Fatalf("a jammed link greeted %.2f of the phones", greeted)
		}
		if greeted := l.carry(c.lasts, c.then)[0]; greeted > 0.99 != c.ends || !c.ends && greeted > 0.04 {
			t.Errorf("%s: %.2f of the phones are greeted", name, greeted)
		}
	}
}

func TestAFullLinkLimitsStreamsOnlyWhileTheShardsRepliesAreLate(t *testing.T) {
	for _, stuck := range []bool{false, true} {
		l := newLinkEnd()
		l.stuck = stuck
		if before := l.carry(2*time.Second, calmPhones, traffic{offered: 1000})[1]; before < 0.999 {
			t.Errorf("with room, %.2f were admitted", before)
		}
		if during := l.carry(5*time.Second, jammedPhones, traffic{offered: 1000})[1]; stuck && during > 0.1 || !stuck && during < 0.999 {
			t.Errorf("the shards' replies are late: %v, and %.2f were admitted", stuck, during)
		}
	}
}

func TestAQueueInTheGatewaysOwnSocketIsNoFullLink(t *testing.T) {
	l := newLinkEnd()
	l.socketBehind = true
	if l.carry(10*time.Second, jammedPhones); l.LinkFull() {
		t.Error("the link was found full")
	}
}

func TestTheLineKeepsToAFullLinksLimit(t *testing.T) {
	l := newLinkEnd()
	l.carry(3*time.Second, jammedPhones)
	greeted := 0
	for i := range 1000 {
		if l.GreetsCalled(l.now + time.Duration(i)*time.Millisecond) {
			greeted++
		}
	}
	if pace := l.Room().Pace; pace > 64 || greeted < 64 || greeted > 100 {
		t.Errorf("the line's pace is %.0f, and %d of those called were greeted in a second", pace, greeted)
	}
}
