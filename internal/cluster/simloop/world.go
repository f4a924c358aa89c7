// Package simloop runs many nodes in one goroutine, on a simulated clock,
// network and disk. Everything that happens follows from one seed, so a failure
// replays exactly, provided that nodes reach the world only through loop.Env.
//
//	w := simloop.New(seed, simloop.Options{})
//	n := w.Add("certifier-0", func(env loop.Env) (loop.Handler, error) { ... })
//	w.Hook = func(p *simloop.Packet) { p.Drop = w.Chance(0.1) }
//	w.Run(time.Second)
//	n.Crash()
//	n.Restart()
//	ok := w.RunUntil(time.Minute, func() bool { ... })
package simloop

import (
	"container/heap"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"hash/fnv"
	"io"
	"math/rand/v2"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/proof"
)

// Start is the wall time at which every world begins.
var Start = time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)

// Options shape a world. The zero value is one shard of three replicas and one
// gateway, with one-second rounds, an empty genesis and the standard tree.
type Options struct {
	Shards, Replicas, Gateways int
	SequencerReplicas          int // of shard 0, if that has more than the others
	RoundLength                time.Duration
	Shape                      proof.Shape
	// Roots and Leaves describe a genesis that is not empty.
	Roots  *proof.Roots
	Leaves uint64
	// Log receives the nodes' logs, dated by the simulated clock.
	Log io.Writer
	// Undated dates the genesis 0, as init does. Otherwise it is dated Start, as earlier releases did.
	Undated bool
}

// Span is a range of durations, drawn from uniformly.
type Span struct{ Min, Max time.Duration }

// World is the simulation. Its exported fields may be changed at any time.
type World struct {
	Cast
	// Latency is how long a message travels.
	Latency Span
	// JobTime is how long a job waits before its work runs, and again before its done does.
	JobTime Span
	// Hook, if set, sees each message as it is sent and may change its fate.
	Hook func(*Packet)

	rand    *rand.Rand
	log     io.Writer
	now     time.Duration
	events  eventHeap
	serial  uint64
	nodes   []*Node
	cut     map[[2]string]bool
	lanes   map[laneKey]time.Duration // when each lane's last message arrives
	trace   uint64
	view    *roster.View // see View
	chained bool         // see Chain
}

// New returns a world with a cast but no running nodes.
func New(seed uint64, o Options) *World {
	validSignatures.inUse.Store(true)
	steadyTheHeap()
	w := &World{
		Latency: Span{100 * time.Microsecond, time.Millisecond},
		JobTime: Span{10 * time.Microsecond, time.Millisecond},
		rand:    rand.New(rand.NewPCG(seed, 0x6b65656c)),
		log:     o.Log,
		cut:     map[[2]string]bool{},
		lanes:   map[laneKey]time.Duration{},
	}
	w.Cast = NewCast(seed, o)
	return w
}

// Elapsed is the simulated time since the world began.
func (w *World) Elapsed() time.Duration { return w.now }

// Rand is the world's own source of randomness, for a test's choices.
func (w *World) Rand() *rand.Rand { return w.rand }

// Chance is true with probability p.
func (w *World) Chance(p float64) bool { return w.rand.Float64() < p }

// Draw picks a duration from s.
func (w *World) Draw(s Span) time.Duration {
	return s.Min + time.Duration(w.rand.Int64N(int64(max(s.Max-s.Min, 0))+1))
}

// After runs f, on no node, once d has passed.
func (w *World) After(d time.Duration, f func()) {
	w.serial++
	heap.Push(&w.events, event{w.now + max(d, 0), w.serial, f})
}

// Run advances the world by d.
func (w *World) Run(d time.Duration) { w.RunUntil(d, func() bool { return false }) }

// RunUntil advances the world until done, which it asks after every event,
// or by limit at most. It reports whether done became true.
func (w *World) RunUntil(limit time.Duration, done func() bool) bool {
	end := w.now + limit
	for !done() {
		if len(w.events) == 0 || w.events[0].at > end {
			w.now = end
			return false
		}
		e := heap.Pop(&w.events).(event)
		w.now = e.at
		e.run()
	}
	return true
}

// Nodes lists the nodes in the order in which they were added.
func (w *World) Nodes() []*Node { return w.nodes }

// Node returns the first node added under a name, or nil.
func (w *World) Node(name string) *Node {
	for _, n := range w.nodes {
		if n.Name == name {
			return n
		}
	}
	return nil
}

// Err joins the errors of the nodes that have failed and not been restarted.
func (w *World) Err() error {
	var errs []error
	for _, n := range w.nodes {
		if n.Err != nil {
			errs = append(errs, fmt.Errorf("%s: %w", n.Name, n.Err))
		}
	}
	return errors.Join(errs...)
}

// Trace is a digest of every delivery so far. Two runs from one seed that give
// different traces show that a node has randomness of its own.
func (w *World) Trace() uint64 { return w.trace }

func (w *World) record(from, to string, head []byte, bulkSize int) {
	h := fnv.New64a()
	b := append(append(make([]byte, 0, 96), from...), to...)
	for _, n := range []uint64{w.trace, uint64(w.now), uint64(bulkSize), uint64(crc32.ChecksumIEEE(head))} {
		b = binary.LittleEndian.AppendUint64(b, n)
	}
	_, _ = h.Write(b)
	w.trace = h.Sum64()
}

type event struct {
	at     time.Duration
	serial uint64 // orders events at one instant
	run    func()
}

type eventHeap []event

func (h eventHeap) Len() int      { return len(h) }
func (h eventHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h eventHeap) Less(i, j int) bool {
	return h[i].at < h[j].at || h[i].at == h[j].at && h[i].serial < h[j].serial
}
func (h *eventHeap) Push(e any) { *h = append(*h, e.(event)) }
func (h *eventHeap) Pop() any {
	last := len(*h) - 1
	e := (*h)[last]
	(*h)[last] = event{}
	*h = (*h)[:last]
	return e
}
