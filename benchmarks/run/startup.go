package main

import (
	"bufio"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"time"

	"keelstone.example/keelstone/proof"
)

// started says how long a start took, and the most memory that it took in one replica.
func (n *network) started(start time.Time) string {
	return fmt.Sprintf("ready in %s, peak %.0f MiB", since(start), peakMiB(n.pid(n.nodes("aggregator")[0])))
}

func restart(ctx context.Context, n *network) error {
	n.stop()
	start := time.Now()
	if err := n.start(ctx, strings.Fields(n.up)...); err != nil {
		return err
	}
	fmt.Println("restart:", n.started(start))
	return nil
}

// rebuild wipes a follower a tenth of the way into a load.
func rebuild(ctx context.Context, n *network) error {
	name, err := n.follower()
	if err != nil {
		return err
	}
	return n.duringLoad(ctx, "load with a rebuild", func() error { return n.wipe(ctx, name) })
}

func (n *network) wipe(ctx context.Context, name string) error {
	if err := n.kill(ctx, name); err != nil {
		return err
	}
	if err := os.RemoveAll(n.path(name, "data")); err != nil {
		return err
	}
	took, err := n.revive(ctx, name)
	if err == nil {
		fmt.Printf("wiped replica: ready in %s, peak %.0f MiB\n", took, peakMiB(n.pid(name)))
	}
	return err
}

func importList(ctx context.Context, n *network) error {
	list, dir := filepath.Join(n.scratch, "spent.csv"), filepath.Join(n.scratch, "imported")
	defer os.Remove(list)
	defer os.RemoveAll(dir)
	sample, err := writeList(list, n.rows, 0)
	if err != nil {
		return err
	}
	var result struct{ Leaves int }
	start := time.Now()
	state, err := n.command(ctx, &result, "init", "--dir", dir, "--import", list, "--trust-state-ids",
		"--expect-states", fmt.Sprint(n.rows), "--expect-spend", sample)
	if err != nil {
		return err
	}
	if result.Leaves != n.rows {
		return fmt.Errorf("%d rows gave %d leaves", n.rows, result.Leaves)
	}
	fmt.Printf("import of %d rows: %s, %.0f core-seconds\n", n.rows, since(start), (state.UserTime() + state.SystemTime()).Seconds())
	return nil
}

// writeList returns its first row, as --expect-spend takes it. The others' IDs have these bits set in their first byte.
func writeList(path string, rows int, bits byte) (sample string, err error) {
	owner, err := proof.NewOwner(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)).Public())
	if err != nil {
		return "", err
	}
	file, err := os.Create(path)
	if err != nil {
		return "", err
	}
	out, random := bufio.NewWriterSize(file, 1<<20), rand.NewChaCha8([32]byte{})
	source, payload := proof.Hash{1}, proof.Hash{2}
	fmt.Fprintf(out, "state_id,payload\n%s,%s\n", owner.StateID(source), payload)
	var row [2 * proof.HashSize]byte
	for range rows - 1 {
		_, _ = random.Read(row[:]) // it cannot fail
		row[0] |= bits
		fmt.Fprintf(out, "%x,%x\n", row[:proof.HashSize], row[proof.HashSize:])
	}
	return fmt.Sprintf("%s,%s,%s", owner, source, payload), errors.Join(out.Flush(), file.Sync(), file.Close())
}
