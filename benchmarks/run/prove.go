package main

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/proof"
)

const (
	listLength = 100_000
	// commandRuns is how often the command is timed.
	commandRuns = 21
)

func prove(ctx context.Context, n *network) error {
	if n.public.Generated.Leaves == 0 {
		return errNoLeaves
	}
	for _, size := range []int{1, proof.MaxBundleStates} {
		calls, err := timeCalls(n.client, func(c *client.Client) error {
			_, answers, err := c.Prove(ctx, n.oldStates(size), 0)
			if slices.ContainsFunc(answers, func(a proof.Answer) bool { return !a.Spent }) {
				return errors.New("an old state was proved unspent")
			}
			return err
		})
		if err != nil {
			return err
		}
		command, err := n.timeProveCommand(ctx, size)
		if err != nil {
			return err
		}
		fmt.Printf("prove %d: %s; command %s\n", size, calls, command)
	}
	list, start := n.oldStates(listLength), time.Now()
	if _, err := n.client.ProveAll(ctx, list, 0); err != nil {
		return err
	}
	fmt.Printf("prove a list of %d: %s\n", len(list), since(start))
	return nil
}

func (n *network) oldStates(count int) []proof.Hash {
	ids := make([]proof.Hash, count)
	for i := range ids {
		ids[i] = n.oldState()
	}
	return ids
}

func (n *network) timeProveCommand(ctx context.Context, size int) (string, error) {
	waits := make([]time.Duration, commandRuns)
	for i := range waits {
		args := []string{"prove", "--network", n.file(), "--out", filepath.Join(n.scratch, fmt.Sprint("bundle-", n.random.Uint64()))}
		for _, id := range n.oldStates(size) {
			args = append(args, "--state-id", id.String())
		}
		start := time.Now()
		if _, err := n.command(ctx, new(struct{}), args...); err != nil {
			return "", err
		}
		waits[i] = time.Since(start)
	}
	slices.Sort(waits)
	return typicalAndWorst(waits), nil
}
