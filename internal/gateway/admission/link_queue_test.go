package admission_test

import (
	"net/netip"
	"testing"
	"time"
)

// fill has the clients' trips grow by a step at each sign, and reports whether the link was found full.
func (l *linkEnd) fill(signs int, step time.Duration, phones traffic, others ...traffic) (full bool) {
	for sign := range signs {
		phones.trip = usualTrip + time.Duration(sign+1)*step
		l.carry(l.Interval(), append(others, phones)...)
		full = full || l.LinkFull()
	}
	return full
}

func TestOnlyAQueueThatGrowsWithACrowdIsActedOnInHalfARound(t *testing.T) {
	const ms = time.Millisecond
	threeAddresses := func(n int) netip.Addr { return netip.AddrFrom4([4]byte{10, 0, 0, byte(n % 3)}) }
	crowd := traffic{offered: 8000, every: 4, repeatEvery: 2}
	for name, c := range map[string]struct {
		signs  int
		step   time.Duration
		phones traffic
		others []traffic
		full   bool
	}{
		"a flood":                    {10, 20 * ms, crowd, nil, true},
		"a round's proofs":           {7, 40 * ms, traffic{offered: 2000, repeatEvery: 1}, nil, false},
		"trips drift":                {30, 2 * ms, calmPhones, nil, false},
		"a crowd from far away":      {40, 20 * ms, crowd, []traffic{{offered: 200, trip: usualTrip}}, false},
		"a crowd that loses nothing": {40, 20 * ms, traffic{offered: 8000, repeatEvery: 40}, nil, false},
		"three senders pretend":      {40, 20 * ms, traffic{offered: 8000, every: 4, repeatEvery: 1, address: threeAddresses}, nil, false},
	} {
		if newLinkEnd().fill(c.signs, c.step, c.phones, c.others...) != c.full {
			t.Errorf("%s: the link was found full: %v", name, !c.full)
		}
	}
}

func TestQueuesThatClearAreNoFloodHoweverOftenTheyCome(t *testing.T) {
	const step = 20 * time.Millisecond
	l := newLinkEnd()
	for _, signs := range []int{7, 10, 11, 25, 25} {
		if l.fill(signs, step, traffic{offered: 2000, repeatEvery: 1}) {
			t.Fatalf("a queue that grew for %d signs was taken for a flood", signs)
		}
		l.carry(2*time.Second, calmPhones)
	}
	if !l.fill(25, step, jammedPhones) {
		t.Error("a flood after those was not found")
	}
}

// limitedLink has been full, and has had no queue for a second.
func limitedLink(t *testing.T) *linkEnd {
	t.Helper()
	l := newLinkEnd()
	l.carry(2*time.Second, jammedPhones)
	if l.carry(time.Second, calmPhones); !l.LinkFull() {
		t.Fatal("the link has no limit")
	}
	return l
}

func TestALimitedLinkIsDrainedForAQueueThatLastsARound(t *testing.T) {
	deep := traffic{offered: 2000, trip: 5 * usualTrip, repeatEvery: 25}
	for lasting, drained := range map[time.Duration]bool{200 * time.Millisecond: false, time.Second: true} {
		l := limitedLink(t)
		before := l.carry(time.Second, calmPhones)[0]
		l.carry(lasting, deep)
		const span = 400 * time.Millisecond
		if after := l.carry(span, deep)[0] / span.Seconds(); drained && after >= before*2/3 || !drained && after < 0.9*before {
			t.Errorf("after a queue of %v, the share that is greeted went from %.3f to %.3f", lasting, before, after)
		}
	}
}

func TestALimitedLinkRecoversWhenItsNearPhonesLeave(t *testing.T) {
	l := limitedLink(t)
	before := l.carry(time.Second, calmPhones)[0]
	if after := l.carry(7*time.Second, traffic{offered: 2000, trip: usualTrip + 130*time.Millisecond, repeatEvery: 25})[0]; after < before {
		t.Errorf("7 s later, the share that is greeted has gone from %.3f to %.3f", before, after)
	}
}
