package machine

import (
	"testing"
	"time"
)

func TestOnlyASpendThatNobodyCanHoldIsAFirstSend(t *testing.T) {
	c := NewClient(Settings{Gateways: 2, Round: time.Second, Random: func() float64 { return 0 }, Sent: &Sent{}})
	start := func(state byte, lookup bool) *Request {
		r := new(Request)
		r.Start(c, 0, &Ask{Lookup: lookup, ID: [32]byte{state}, Carrier: Stream, Timeout: time.Minute})
		r.Step(0, &Event{Kind: Ready})
		return r
	}
	for state, trouble := range []EventKind{Lost, Silent, Inconclusive} {
		r := start(byte(state), false)
		if !r.IsFirstSend() || start(byte(state), false).IsFirstSend() {
			t.Error("a new spend is not told from its copy")
		}
		if r.Step(0, &Event{Kind: trouble}); r.IsFirstSend() {
			t.Errorf("after event %v, the next try is a first send", trouble)
		}
	}
	if start(9, true).IsFirstSend() {
		t.Error("a lookup is a first send")
	}
}
