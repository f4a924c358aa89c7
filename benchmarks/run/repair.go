package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"time"
)

// repair destroys a follower of shard 0 under load, and times its successor from the seats' decision until it is ready.
// It then runs on a spare, where the other steps do not look for it, so this must be the last.
func repair(ctx context.Context, n *network) error {
	if len(n.nodes("spare-")) == 0 {
		return errors.New("there is no spare: give -up '--spares 1 --repair-after 10s'")
	}
	name, err := n.follower()
	if err != nil {
		return err
	}
	return n.duringLoad(ctx, "load with a repair", func() error {
		if err := errors.Join(syscall.Kill(n.pid(name), syscall.SIGKILL), n.daemons[0].await(ctx, func() bool { return n.pid(name) == 0 })); err != nil {
			return err
		}
		if err := os.RemoveAll(n.path(name)); err != nil {
			return err
		}
		killed := time.Now()
		var decided, promoted time.Time
		err := n.daemons[0].await(ctx, func() bool {
			if decided.IsZero() && n.metric("certifier-0", "keelstone_certifier_learners") > 0 {
				decided = time.Now()
			}
			if promoted.IsZero() && n.metric("certifier-0", "keelstone_certifier_repairs_total") > 0 {
				promoted = time.Now()
			}
			successors, _ := filepath.Glob(n.path("spare-*", name))
			return len(successors) > 0 && n.ready(filepath.Join(filepath.Base(filepath.Dir(successors[0])), name))
		})
		if err == nil {
			fmt.Printf("repair: decided %.1f s after the loss; from then, promoted in %.1f s and ready in %s\n",
				decided.Sub(killed).Seconds(), promoted.Sub(decided).Seconds(), since(decided))
		}
		return err
	})
}
