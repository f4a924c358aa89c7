package admission_test

import (
	"math"
	"net/netip"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/gateway/admission"
)

func TestOnlyManySendersShowAFullLink(t *testing.T) {
	v4 := func(i int) netip.Addr { return netip.AddrFrom4([4]byte{10, 0, byte(i >> 8), byte(i)}) }
	oneSite := func(i int) netip.Addr { return netip.AddrFrom16([16]byte{0: 0x20, 6: byte(i >> 8), 7: byte(i)}) }
	sites := func(i int) netip.Addr { return netip.AddrFrom16([16]byte{0: 0x20, 4: byte(i >> 8), 5: byte(i)}) }
	for name, c := range map[string]struct {
		perSign, senders int
		address          func(int) netip.Addr
		full             bool
	}{
		"a few":                         {100, 70, v4, false},
		"a few that send much":          {2000, 70, v4, false},
		"one site's networks":           {100, 5000, oneSite, false},
		"a crowd":                       {100, 5000, v4, true},
		"a crowd over IPv6":             {100, 5000, sites, true},
		"a large crowd behind 200 NATs": {2000, 200, v4, true},
	} {
		o, sent, full := observer{Controller: newController()}, 0, false
		o.carry(2, traffic{2000, 80, 60 * time.Millisecond})
		for range 4 * time.Second / o.Interval() {
			for range c.perSign {
				o.Admit(o.now, admission.Request{From: &o.caller, States: 1}, hasPass)
				if sent++; o.Believes(admission.Sender{Address: c.address(sent % c.senders), Caller: new(admission.Account), Worth: 1}) {
					o.NoteTrip(100 * time.Millisecond)
					o.NoteRepeat()
				}
			}
			full = !math.IsInf(o.carryFor(o.Interval()), 1) || full
		}
		if full != c.full {
			t.Errorf("%s: the link was found full: %v", name, full)
		}
	}
}
