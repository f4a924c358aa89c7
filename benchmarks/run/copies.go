package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// crowdedGenesis makes the network from a list whose states all lie in the last subtree, as a part of a far larger tree would.
func (n *network) crowdedGenesis(ctx context.Context, flags []string) error {
	list := filepath.Join(n.scratch, "crowded.csv")
	defer os.Remove(list)
	sample, err := writeList(list, n.crowded, 0xff)
	if err != nil {
		return err
	}
	_, err = n.command(ctx, new(any), append([]string{
		"init", "--dir", n.path(), "--import", list, "--trust-state-ids", "--expect-states", fmt.Sprint(n.crowded), "--expect-spend", sample,
	}, flags...)...)
	return err
}

// duringLoad does something a tenth of the way into a load.
func (n *network) duringLoad(ctx context.Context, label string, do func() error) error {
	loaded := make(chan error, 1)
	go func() { loaded <- n.load(ctx, label) }()
	err := sleep(ctx, n.duration/10)
	if err == nil {
		err = do()
	}
	if err == nil && len(loaded) > 0 {
		fmt.Println("  the load ended first: raise -duration")
	}
	return errors.Join(err, <-loaded)
}

func (n *network) follower() (string, error) {
	replicas := n.nodes("aggregator-0-")
	i := slices.IndexFunc(replicas, func(name string) bool { return !n.leads(name) })
	if i < 0 {
		return "", errors.New("shard 0 has no follower; use --replicas 3")
	}
	return replicas[i], nil
}

// move times a follower's successor from its start. It copies every leaf only if the genesis was imported.
func move(ctx context.Context, n *network) error {
	name, err := n.follower()
	if err != nil {
		return err
	}
	learner, moved := strings.Replace(name, "aggregator", "learner", 1), make(chan error, 1)
	go func() {
		_, err := n.command(ctx, new(any), "move", "--dir", n.path(), "--node", name)
		moved <- err
	}()
	errStart := n.daemons[0].await(ctx, func() bool { return len(moved) > 0 || n.pid(learner) != 0 })
	start := time.Now()
	if err := errors.Join(errStart, <-moved, os.RemoveAll(n.path("retired"))); err != nil {
		return err
	}
	fmt.Printf("moved replica: ready in %s, peak %.0f MiB\n", since(start), peakMiB(n.pid(name)))
	return nil
}

func farMove(ctx context.Context, n *network) error {
	if err := n.control(http.MethodPut, "site.far", `{"duration": "30ms"}`); err != nil {
		return err
	}
	return errors.Join(move(ctx, n), n.control(http.MethodDelete, "site.far", ""))
}

func loadedMove(ctx context.Context, n *network) error {
	return n.duringLoad(ctx, "load with a move", func() error { return move(ctx, n) })
}

func double(ctx context.Context, n *network) error {
	return n.duringLoad(ctx, "load with splits", func() error {
		shards, start := len(n.nodes("aggregator-*-0")), time.Now()
		_, err := n.command(ctx, new(any), "split", "--dir", n.path(), "--to", fmt.Sprint(2*shards))
		if err == nil {
			fmt.Printf("%d shards to %d: %s\n", shards, 2*shards, since(start))
		}
		return err
	})
}
