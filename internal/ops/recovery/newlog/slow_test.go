package newlog

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/crypto/chain"
)

// slowCalls is an operator's loop whose calls go one at a time, as a Client's do. Each seat's take a little longer than the last's.
type slowCalls struct {
	loop.Env
	callTime time.Duration
	queues   map[string]*calls
}

func (l slowCalls) Send(to string, m any) {
	if l.queues[to] == nil {
		l.queues[to] = new(calls)
	}
	l.queues[to].add(m)
	l.callNext(to)
}

func (l slowCalls) callNext(to string) {
	m, ok := l.queues[to].next()
	if !ok {
		return
	}
	n, _ := l.Roster().Node(to)
	l.After(l.callTime+l.callTime*time.Duration(n.Index)/20, func() {
		l.Env.Send(to, m)
		l.queues[to].current = nil
		l.callNext(to)
	})
}

func TestARestartIsMadeOverAnyLinkThatCarriesACall(t *testing.T) {
	for _, callTime := range []time.Duration{time.Second, 2 * time.Second, 3 * time.Second, 5 * time.Second} {
		r := newRig(t)
		r.onlyFive()
		r.publish(r.plan())
		done, began := false, r.Elapsed()
		r.operator.Boot = func(env loop.Env) (loop.Handler, error) {
			env.Loop = slowCalls{env, callTime, map[string]*calls{}}
			return StartEnact(env, r.config(), func(chain.Block) error { return nil }, func([]chain.Round) { done = true })
		}
		r.operator.Restart()
		if !r.RunUntil(10*time.Minute, func() bool { return done }) {
			t.Errorf("with calls of %v it is still %s: %v", callTime, r.waiting, r.operator.Err)
		}
		t.Logf("with calls of %v it took %v", callTime, r.Elapsed()-began)
	}
}
