package loop

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
)

func TestCallbacksRunOneAtATimeInEachCallersOrder(t *testing.T) {
	const callers, each = 8, 20_000
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	r := NewRunner(nil)
	var next [callers]int
	var calling sync.WaitGroup
	left := callers * each // two callbacks at once would lose a count, or show as a race
	for caller := range callers {
		calling.Go(func() {
			for i := range each {
				[]func(func()){r.RunOrPost, r.RunOrPost, r.Post}[i%3](func() {
					if next[caller] != i {
						r.Fail(errors.New("a callback ran out of order"))
					}
					next[caller]++
					left--
				})
			}
		})
	}
	go func() {
		calling.Wait()
		r.RunOrPost(stop)
	}()
	if err := r.Run(ctx); err != nil || left != 0 {
		t.Errorf("%d callbacks are left: %v", left, err)
	}
}

func TestOnlyARunningLoopLendsItsTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		r, ran, ended := NewRunner(nil), 0, false
		count := func() { ran++ }
		expect := func(want int, when string) {
			if ran != want {
				t.Errorf("%s, %d callbacks had run", when, ran)
			}
		}
		r.RunOrPost(count)
		expect(0, "before Run")
		go func() { ended = r.Run(ctx) == nil }()
		synctest.Wait()
		r.RunOrPost(count)
		expect(2, "on an idle loop")

		r.RunOrPost(func() {
			stop()
			if synctest.Wait(); ended {
				t.Error("Run returned during a callback")
			}
		})
		synctest.Wait()
		r.RunOrPost(count)
		if expect(2, "after Run"); !ended {
			t.Error("Run has not returned")
		}
	})
}
