package main

import (
	"bytes"
	"errors"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"os"
	"slices"
	"sort"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"keelstone.example/keelstone/internal/store/genesis"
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
	var skip, passed int64
	if err == nil {
		_, err = fmt.Sscanf(string(text), "rchar: %d\nwchar: %d\nsyscr: %d\nsyscw: %d\nread_bytes: %d\nwrite_bytes: %d\n",
			&skip, &passed, &u.readCalls, &skip, &u.readBytes, &u.writes)
	}
	if err != nil {
		panic(fmt.Errorf("reading this process's usage, which needs Linux: %w", err))
	}
	if u.writes == 0 { // the folder is in memory
		u.writes = passed
	}
	return u
}

func (u usage) since(v usage) usage {
	return usage{u.wall - v.wall, u.cpu - v.cpu, u.readCalls - v.readCalls, u.readBytes - v.readBytes, u.writes - v.writes}
}

func byID(a, b proof.Leaf) int { return bytes.Compare(a.ID[:], b.ID[:]) }

func eachSubtree(subtrees, workers int, task func(subtree uint8) error) error {
	var group errgroup.Group
	group.SetLimit(workers)
	for subtree := range subtrees {
		group.Go(func() error { return task(uint8(subtree)) })
	}
	return group.Wait()
}

// sample is what one round used.
type sample struct {
	usage
	inserts   int
	logWrites int64 // not among usage's
}

func measure(c config, e engine) error {
	start := used()
	if err := e.load(genesis.Generated{Leaves: c.leaves}); err != nil {
		return err
	}
	u := used().since(start)
	fmt.Printf("%s: loaded in %.1f s, %.1f core-seconds; %s\n", c.engine, u.wall.Seconds(), u.cpu.Seconds(), e.status())
	for round := range c.idle {
		if err := e.insert(uint64(round+1), nil); err != nil {
			return err
		}
	}
	stopProbe := func() error { return nil }
	if c.probe {
		stopProbe = startProbe(c.dir)
	}
	samples, err := play(c, e)
	if err := errors.Join(err, stopProbe()); err != nil {
		return err
	}
	fmt.Println(summarize(samples, 0), "whole run")
	if r, ok := e.(*replicaEngine); ok {
		return r.measureRestart()
	}
	if r, ok := e.(leafReader); ok {
		return measureReads(c, r, samples)
	}
	return nil
}

func play(c config, e engine) (samples []sample, err error) {
	var log *spendLog
	if c.log {
		log, err = openLog(c.dir)
		if err != nil {
			return nil, err
		}
		defer func() { err = errors.Join(err, log.Close()) }()
	}
	fmt.Println("rounds    inserts/s  B/insert  CPU us/insert  reads/insert  median MB  most/median  slowest ms | with the log: B/insert  most/median")
	start := time.Now()
	for n, from := 1, 0; n <= c.rounds; n++ {
		round, before := uint64(c.idle+n), used()
		leaves := roundLeaves(round, c.roundSize(round), c.subtrees)
		if err := e.insert(round, leaves); err != nil {
			return nil, err
		}
		time.Sleep(time.Until(start.Add(time.Duration(n) * c.pace)))
		after := used()
		if err := log.add(len(leaves)); err != nil {
			return nil, err
		}
		samples = append(samples, sample{after.since(before), len(leaves), used().since(after).writes})
		if time.Since(start) > c.limit {
			c.rounds = n
		}
		if n%c.window == 0 || n == c.rounds {
			fmt.Println(summarize(samples, from), e.status())
			from = n
		}
	}
	return samples, nil
}

// summarize describes the rounds after from.
func summarize(samples []sample, from int) string {
	var alone, withLog []int64
	var sum sample
	var slowest time.Duration
	for _, s := range samples[from:] {
		alone, withLog = append(alone, s.writes), append(withLog, s.writes+s.logWrites)
		sum.wall, sum.cpu, slowest = sum.wall+s.wall, sum.cpu+s.cpu, max(slowest, s.wall)
		sum.readCalls, sum.writes = sum.readCalls+s.readCalls, sum.writes+s.writes
		sum.inserts, sum.logWrites = sum.inserts+s.inserts, sum.logWrites+s.logWrites
	}
	inserts := float64(sum.inserts)
	median, most := spread(alone)
	_, mostWithLog := spread(withLog)
	return fmt.Sprintf("%4d-%-4d %9.0f %9.0f %14.2f %13.3f %10.1f %12.2f %11d | %22.0f %12.2f ",
		from+1, len(samples), inserts/sum.wall.Seconds(), float64(sum.writes)/inserts,
		float64(sum.cpu.Microseconds())/inserts, float64(sum.readCalls)/inserts, median/1e6, most, slowest.Milliseconds(),
		float64(sum.writes+sum.logWrites)/inserts, mostWithLog)
}

// spread returns the median, and how many times that the largest is.
func spread(written []int64) (median, most float64) {
	slices.Sort(written)
	median = float64(written[len(written)/2])
	return median, float64(slices.Max(written)) / median
}

const readers = 16

// leavesAfter counts the leaves that an engine should hold.
func leavesAfter(c config, samples []sample) (leaves uint64) {
	g := genesis.Generated{Leaves: c.leaves}
	leaves = uint64(sort.Search(int(c.leaves), func(i int) bool { return int(g.Leaf(uint64(i)).ID[0]) >= c.subtrees }))
	for _, s := range samples {
		leaves += uint64(s.inserts)
	}
	return leaves
}

func measureReads(c config, r leafReader, samples []sample) error {
	leaves, round := leavesAfter(c, samples), uint64(c.idle+len(samples))
	perSubtree := 51_200 / c.subtrees
	depth := max(8, bits.Len64(leaves*256/uint64(c.subtrees)/64)) // the first with at most 64 leaves a bucket
	var found atomic.Int64
	r.settle()
	start := used()
	if err := eachSubtree(c.subtrees, readers, func(subtree uint8) (err error) {
		random := rand.NewChaCha8([32]byte{subtree})
		var bucket []proof.Leaf
		for i := 0; i < perSubtree && err == nil; i++ {
			var prefix proof.Hash
			_, _ = random.Read(prefix[:]) // never fails
			prefix[0] = subtree
			bucket, err = r.readBucket(prefix, depth, round, bucket[:0])
			found.Add(int64(len(bucket)))
		}
		return err
	}); err != nil {
		return err
	}
	u, buckets := used().since(start), float64(c.subtrees*perSubtree)
	fmt.Printf("a bucket of %.1f leaves: %.2f reads, %.1f KB from the disk, %.0f us of CPU; %.0f buckets/s on %d readers\n",
		float64(found.Load())/buckets, float64(u.readCalls)/buckets, float64(u.readBytes)/buckets/1e3,
		float64(u.cpu.Microseconds())/buckets, buckets/u.wall.Seconds(), readers)

	found.Store(0)
	start = used()
	if err := eachSubtree(c.subtrees, readers, func(subtree uint8) error {
		return r.scan(subtree, round, func(batch []proof.Leaf) error {
			found.Add(int64(len(batch)))
			return nil
		})
	}); err != nil {
		return err
	}
	u = used().since(start)
	fmt.Printf("a scan of %d leaves: %.1f s, %.1f core-seconds\n", leaves, u.wall.Seconds(), u.cpu.Seconds())
	if uint64(found.Load()) != leaves {
		return fmt.Errorf("the scan found %d leaves, not %d", found.Load(), leaves)
	}
	return nil
}
