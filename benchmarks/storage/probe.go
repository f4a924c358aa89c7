package main

import (
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"keelstone.example/keelstone/internal/sys/disk"
)

// startProbe shows what an engine costs its neighbours on the disk. A synced
// write is due every few milliseconds, and is timed from when it was due.
func startProbe(dir string) (stop func() error) {
	const period = 4 * time.Millisecond
	var stopped atomic.Bool
	var group errgroup.Group
	group.Go(func() error {
		cell, _, err := disk.OpenCell(disk.OS(dir), "probe", 1)
		if err != nil {
			return err
		}
		var waits []time.Duration
		for due := time.Now(); len(waits) == 0 || !stopped.Load(); {
			time.Sleep(time.Until(due))
			began := time.Now()
			if err := cell.Store([]byte{1}); err != nil {
				return err
			}
			// Writes that were due before this one began share its sync.
			for ; !due.After(began); due = due.Add(period) {
				waits = append(waits, time.Since(due).Round(10*time.Microsecond))
			}
		}
		slices.Sort(waits)
		n := len(waits)
		fmt.Printf("a neighbour's synced write: p50 %v, p99 %v, most %v\n", waits[n/2], waits[n*99/100], waits[n-1])
		return cell.Close()
	})
	return func() error {
		stopped.Store(true)
		return group.Wait()
	}
}
