package node

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"keelstone.example/keelstone/internal/certifier/check"
	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/ops/rollback"
)

// rereadEvery is how soon a node sees that its operator has approved a checker, or withdrawn one.
const rereadEvery = 250 * time.Millisecond

// keepReading calls read again and again, off the loop, and returns a way to get what it last gave.
func keepReading[T any](life context.Context, n *node, read func() (T, error)) func() T {
	var newest atomic.Pointer[T]
	complain := rate.Sometimes{Interval: time.Minute}
	reread := func() {
		value, err := read()
		if err != nil {
			complain.Do(func() { n.log.Error("cannot use a file", "error", err) })
		}
		newest.Store(&value)
	}
	reread()
	go func() {
		for range loop.Ticks(life, rereadEvery) {
			reread()
		}
	}()
	return func() T { return *newest.Load() }
}

// checker is one in the place of a gate. It has no votes, so it never waits, but it remembers its voter's newest round.
type checker struct {
	*check.Remote
	memory *rollback.Gate
}

func (c checker) Logic() loop.Handler { return c.Remote }
func (c checker) Held() string        { return "" }

func (c checker) Handle(from roster.Node, m any) {
	c.Remote.Handle(from, m)
	if rollback.Concerns(m) {
		c.memory.Handle(from, m)
	}
}

func (n *node) startChecker(life context.Context, env loop.Env, runner *loop.Runner) (gate, error) {
	remote, err := check.StartRemote(env, check.Config{}, keepReading(life, n, n.folder.AttestKey))
	if err != nil {
		return nil, err
	}
	memory, _ := rollback.OpenMemory(env, n.memoryDisks(), nil)
	n.holder.Store(&holder{memory, runner})
	return checker{remote, memory}, nil
}
