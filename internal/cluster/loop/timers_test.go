package loop

import (
	"context"
	"slices"
	"testing"
	"time"
)

func TestTimersThatAreDueTogetherRunInTheOrderOfTheirSetting(t *testing.T) {
	const count, wait = 2000, 5 * time.Millisecond
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	r := NewRunner(nil)
	var order []int
	r.Post(func() {
		r.After(time.Hour, func() { t.Error("a timer ran early") })
		for i := range count {
			due := r.Elapsed() + wait
			r.After(wait, func() {
				if order = append(order, i); r.Elapsed() < due {
					t.Error("a timer ran early")
				}
				if len(order) == count {
					stop()
				}
			})
		}
	})
	if err := r.Run(ctx); err != nil || !slices.IsSorted(order) {
		t.Errorf("they ran out of order, or the loop failed: %v", err)
	}
}
