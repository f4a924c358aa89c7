package streams

import (
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"keelstone.example/keelstone/internal/gateway/access"
	"keelstone.example/keelstone/internal/gateway/clock"
	"keelstone.example/keelstone/internal/gateway/dispatch"
	"keelstone.example/keelstone/internal/sys/runqueue"
)

func TestTheFirstRefusalLeavesAtOnceAndThoseBehindItTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o, began := newOutbox(func() {}, new(atomic.Int64), new(access.Caller)), clock.Now()
		defer o.retire()
		writes := make(chan time.Duration, 100)
		new(runqueue.Queue).Start(o.writer, func() {
			if now := clock.Now(); o.isDue(now) {
				if chunks, _ := o.take(nil, now); len(chunks) > 0 {
					o.release(chunks)
					writes <- (now - began).Round(refusalsEvery / 5)
				}
			}
		})
		const every, flood, later = refusalsEvery / 5, 2 * refusalsEvery, 5 * refusalsEvery
		for at := time.Duration(0); at <= later; at += every {
			if at < flood || at == later {
				o.expect(clock.Now())
				o.Deliver(0, dispatch.Refused(dispatch.Overloaded), clock.Now(), 0)
			}
			time.Sleep(every)
		}
		var got []time.Duration
		for len(writes) > 0 {
			got = append(got, <-writes)
		}
		if want := []time.Duration{0, refusalsEvery, flood, later}; !slices.Equal(got, want) {
			t.Fatalf("they left at %v, want %v", got, want)
		}
	})
}
