package main

import (
	"bytes"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"os"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"keelstone.example/keelstone/internal/genesis"
	"keelstone.example/keelstone/proof"
)

// usage is what the process has used, by the kernel's count.
type usage struct {
	wall, cpu                    time.Duration
	readCalls, readBytes, writes int64
}

var started = time.Now()

func used() usage {
	var r syscall.Rusage
	text, err := os.ReadFile("/proc/self/io")
	if err == nil {
		err = syscall.Getrusage(syscall.RUSAGE_SELF, &r)
	}
	u := usage{wall: time.Since(started), cpu: time.Duration(r.Utime.Nano() + r.Stime.Nano())}
	if skip := int64(0); err == nil {
		_, err = fmt.Sscanf(string(text), "rchar: %d\nwchar: %d\nsyscr: %d\nsyscw: %d\nread_bytes: %d\n",
			&skip, &u.writes, &u.readCalls, &skip, &u.readBytes)
	}
	if err != nil {
		panic(fmt.Errorf("reading this process's usage, which needs Linux: %w", err))
	}
	return u
}

func (u usage) since(v usage) usage {
	return usage{u.wall - v.wall, u.cpu - v.cpu, u.readCalls - v.readCalls, u.readBytes - v.readBytes, u.writes - v.writes}
}

// roundLeaves returns a round's inserts, in ID order. They cost about 40 ns each.
func roundLeaves(round uint64, n int) []proof.Leaf {
	leaves := make([]proof.Leaf, 0, n)
	for subtree := range 256 {
		_ = genesis.Generated{Leaves: uint64(n), Seed: 1 + round}.Scan(uint8(subtree), func(batch []proof.Leaf) error {
			leaves = append(leaves, batch...)
			return nil
		})
	}
	for i := range leaves {
		leaves[i].Round = round
	}
	return leaves
}

func byID(a, b proof.Leaf) int { return bytes.Compare(a.ID[:], b.ID[:]) }

func eachSubtree(workers int, task func(subtree uint8) error) error {
	var group errgroup.Group
	group.SetLimit(workers)
	for subtree := range 256 {
		group.Go(func() error { return task(uint8(subtree)) })
	}
	return group.Wait()
}

func measure(c config, e engine) error {
	start := used()
	if err := e.load(genesis.Generated{Leaves: c.leaves}); err != nil {
		return err
	}
	u := used().since(start)
	fmt.Printf("%s: loaded %d leaves in %.1f s, %.1f core-seconds; %s\n", c.engine, c.leaves, u.wall.Seconds(), u.cpu.Seconds(), e.status())
	fmt.Println("rounds     leaves  inserts/s  B/insert  CPU us/insert  reads/insert  median MB  most/median  slowest ms")
	stopProbe := func() error { return nil }
	if c.probe {
		stopProbe = startProbe(c.dir)
	}
	marks := []usage{used()} // one before each round, and one after the last
	for round, from := 1, 0; round <= c.rounds; round++ {
		if err := e.insert(uint64(round), roundLeaves(uint64(round), c.batch)); err != nil {
			return err
		}
		time.Sleep(marks[0].wall + time.Duration(round)*c.pace - time.Since(started))
		if marks = append(marks, used()); marks[round].since(marks[0]).wall > c.limit {
			c.rounds = round
		}
		if round%c.window == 0 || round == c.rounds {
			fmt.Println(summarize(c, marks, from), e.status())
			from = round
		}
	}
	fmt.Println(summarize(c, marks, 0), "whole run")
	if err := stopProbe(); err != nil {
		return err
	}
	if r, ok := e.(leafReader); ok {
		return measureReads(r, c.leaves+uint64(c.rounds*c.batch), uint64(c.rounds))
	}
	return nil
}

// summarize describes the rounds after from.
func summarize(c config, marks []usage, from int) string {
	last := len(marks) - 1
	var written []int64
	var slowest time.Duration
	for i := from; i < last; i++ {
		u := marks[i+1].since(marks[i])
		written, slowest = append(written, u.writes), max(slowest, u.wall)
	}
	slices.Sort(written)
	u, inserts, median := marks[last].since(marks[from]), float64((last-from)*c.batch), float64(written[len(written)/2])
	return fmt.Sprintf("%4d-%-4d %6.1fM %10.0f %9.0f %14.2f %13.3f %10.1f %12.2f %11d ",
		from+1, last, float64(c.leaves+uint64(last*c.batch))/1e6, inserts/u.wall.Seconds(), float64(u.writes)/inserts,
		float64(u.cpu.Microseconds())/inserts, float64(u.readCalls)/inserts,
		median/1e6, float64(slices.Max(written))/median, slowest.Milliseconds())
}

const readers = 16

func measureReads(r leafReader, leaves, round uint64) error {
	const perSubtree = 200
	depth := max(8, bits.Len64(leaves/64)) // the first with at most 64 leaves a bucket
	var found atomic.Int64
	r.settle()
	start := used()
	if err := eachSubtree(readers, func(subtree uint8) (err error) {
		random := rand.NewChaCha8([32]byte{subtree})
		var bucket []proof.Leaf
		for i := 0; i < perSubtree && err == nil; i++ {
			var prefix proof.Hash
			_, _ = random.Read(prefix[:]) // never fails
			bucket, err = r.readBucket(prefix, depth, round, bucket[:0])
			found.Add(int64(len(bucket)))
		}
		return err
	}); err != nil {
		return err
	}
	u, buckets := used().since(start), float64(256*perSubtree)
	fmt.Printf("a bucket of %.1f leaves: %.2f reads, %.1f KB from the disk, %.0f us of CPU; %.0f buckets/s on %d readers\n",
		float64(found.Load())/buckets, float64(u.readCalls)/buckets, float64(u.readBytes)/buckets/1e3,
		float64(u.cpu.Microseconds())/buckets, buckets/u.wall.Seconds(), readers)

	found.Store(0)
	start = used()
	if err := eachSubtree(readers, func(subtree uint8) error {
		return r.scan(subtree, round, func(batch []proof.Leaf) error {
			found.Add(int64(len(batch)))
			return nil
		})
	}); err != nil {
		return err
	}
	u = used().since(start)
	fmt.Printf("a scan: %.1f s, %.1f core-seconds\n", u.wall.Seconds(), u.cpu.Seconds())
	if uint64(found.Load()) != leaves {
		return fmt.Errorf("the scan found %d leaves, not %d", found.Load(), leaves)
	}
	return nil
}
