package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/crypto/keyagent/keyagenttest"
)

const (
	agentDelay = 10 * time.Millisecond
	// agentMarkMs is how much those agents may add to a spend's p99.
	agentMarkMs = 100
	agentPairs  = 3
)

// slowAgents times the same load with the certifiers' keys in files and in agents, in turn. Each
// certifier has one agent, which makes one signature at a time. The mark is for the median pair.
func slowAgents(ctx context.Context, n *network) error {
	var agents []*keyagenttest.Agent
	for _, name := range n.nodes("certifier") {
		key, err := config.ReadKey(n.path(name, config.KeyFile))
		if err != nil {
			return err
		}
		agent, err := keyagenttest.Start(filepath.Join(n.scratch, name+".sock"), agentDelay, key)
		if err != nil {
			return err
		}
		defer agent.Stop()
		agents = append(agents, agent)
		if _, err := n.command(ctx, new(any), "key", "link", "--agent", agent.Path, "--out", n.otherKey(name)); err != nil {
			return err
		}
	}
	var added []float64
	served := true
	for range agentPairs {
		var p99 [2]float64
		for i, label := range []string{"files", "agents"} {
			before, began := agents[0].Signed.Load(), time.Now()
			f, err := n.bench(ctx, n.rate)
			if err != nil {
				return err
			}
			fmt.Printf("%s at %d/s: %s; lookups %s; one agent made %.0f signatures/s\n", label, n.rate, f, outcomes(f.Lookups.Counts),
				float64(agents[0].Signed.Load()-before)/time.Since(began).Seconds())
			if served = served && f.P99 != nil && f.Refused+f.Unknown+f.Expired+f.Lookups.Refused+f.Lookups.Unknown == 0; f.P99 != nil {
				p99[i] = *f.P99
			}
			if err := n.swapKeys(ctx); err != nil {
				return err
			}
		}
		added = append(added, p99[1]-p99[0])
	}
	slices.Sort(added)
	verdict := map[bool]string{true: "met", false: "MISSED"}[served && added[agentPairs/2] <= agentMarkMs]
	fmt.Printf("agents of %v add %.0f ms to the p99; all served: %t; the mark of %d ms is %s\n", agentDelay, added, served, agentMarkMs, verdict)
	return nil
}

func (n *network) otherKey(name string) string { return filepath.Join(n.scratch, name+".key") }

// swapKeys starts the network again with each certifier's other key file.
func (n *network) swapKeys(ctx context.Context) error {
	n.stop()
	for _, name := range n.nodes("certifier") {
		used, other, spare := n.path(name, config.KeyFile), n.otherKey(name), n.otherKey("spare")
		for _, move := range [][2]string{{used, spare}, {other, used}, {spare, other}} {
			if err := os.Rename(move[0], move[1]); err != nil {
				return err
			}
		}
	}
	if err := n.start(ctx); err != nil {
		return err
	}
	return sleep(ctx, settle)
}
