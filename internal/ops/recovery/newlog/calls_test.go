package newlog

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"keelstone.example/keelstone/internal/certifier"
	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
)

func TestRepeatedQuestionsDoNotCrowdOutOtherMessagesOnALongLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callTime, sentAt = 600 * time.Millisecond, 20 * time.Second
		nodes, began, turn := &roster.Roster{Nodes: roster.Members(1, 1, 1)}, time.Now(), make(chan struct{}, 1)
		var mu sync.Mutex
		var arrived []time.Duration
		c := Client{View: func() *roster.View { return roster.Unchained(nodes, nil) }, Consult: func(ctx context.Context, _ roster.Node, m any) ([]any, error) {
			turn <- struct{}{}
			defer func() { <-turn }()
			select {
			case <-time.After(callTime):
			case <-ctx.Done():
				return nil, ctx.Err()
			}
			mu.Lock()
			defer mu.Unlock()
			if _, is := m.(*wire.Certified); is {
				arrived = append(arrived, time.Since(began)-sentAt)
			}
			return nil, nil
		}}
		ctx, cancel := context.WithTimeout(t.Context(), 2*sentAt)
		defer cancel()
		_ = c.run(ctx, nil, func(env loop.Env, _ Config) (loop.Handler, error) { // until the time is over
			loop.Every(env, askEvery, func() { env.Send("certifier-0", new(certifier.Inquiry)) })
			env.After(sentAt, func() { env.Send("certifier-0", new(wire.Certified)) })
			return nil, nil
		})
		synctest.Wait()
		if len(arrived) != 1 || slices.Max(arrived) > 3*callTime {
			t.Errorf("it arrived after %v", arrived)
		}
	})
}
