package node

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"keelstone.example/keelstone/internal/certifier/check"
	"keelstone.example/keelstone/internal/cluster/loop"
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
		for tick := time.Tick(rereadEvery); life.Err() == nil; <-tick {
			reread()
		}
	}()
	return func() T { return *newest.Load() }
}

// ungated is a checker in the place of a gate. It has no votes or rounds, so there is nothing to vouch for.
type ungated struct{ *check.Remote }

func (u ungated) Logic() loop.Handler { return u.Remote }
func (u ungated) Held() string        { return "" }

func (n *node) startChecker(life context.Context, env loop.Env) (gate, error) {
	remote, err := check.StartRemote(env, check.Config{}, keepReading(life, n, n.folder.AttestKey))
	return ungated{remote}, err
}
