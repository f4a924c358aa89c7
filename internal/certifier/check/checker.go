// Package check is the half of a seat that checks slices and attests them, inside
// the voter's process or as a [Remote] one. It holds no tree.
// It hears from its voter only by a [Brief], and attestations go to the shard's leader.
//
// Invariants:
//   - A leaf can only come from a spend whose signature this checker checked.
//   - On a network with an archive, nothing is attested until its spends are synced.
//   - Nothing is attested until its witness is synced, or on its way to the disk if its leader has excused this seat.
//   - Memory is bounded for each shard, whatever its replicas send.
package check

import (
	"cmp"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/certifier/check/kept"
	"keelstone.example/keelstone/internal/certifier/check/stash"
	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/sys/parallel"
	"keelstone.example/keelstone/proof"
)

// Defaults for Config. Each fits a slice of 450,000 spends that arrives at once.
const (
	DefaultSpendBytes   = 128 << 20
	DefaultWitnessBytes = 256 << 20
)

const (
	tickEvery  = 50 * time.Millisecond
	maxWorkers = 16
)

// Config holds a checker's settings. The zero Config is the default.
type Config struct {
	// Workers bounds the checks that run at once. The default follows the
	// number of processors, so a simulation sets it.
	Workers int
	// SpendBytes and WitnessBytes bound the memory that one shard can take.
	SpendBytes, WitnessBytes int
	// StashBytes bounds the disk that one shard can take with evidence against its death.
	StashBytes int64
}

// Brief is all that a checker knows of the rounds.
type Brief struct {
	Epoch uint32
	// Attesting says that the voter has caught up, and has a seat in that epoch.
	Attesting bool
	// Nothing up to the Settled round, whose cut is Cut, needs checking any more.
	// It may go back, since a new ballot may build a prepared round again.
	Settled   uint64
	Cut       proof.Cut
	Certified uint64

	// Licence is for a checker that lacks the seat's own key. One outside the voter's process has none until it is approved.
	Licence *wire.Licence
	// The rest is only for those.
	Shards []uint16 // those that the licence is for
	// Probing lists the shards, its own or not, whose replicas the voter hears, so that the checker should hear them too.
	Probing []uint16 `cbor:",omitempty"`
}

// Checker turns what the shards send into attestations. It lives on the loop.
//
// Work waits in bounded queues and is handed to a bounded number of jobs, so a
// checker that falls behind can drop what has gone stale instead of doing it.
type Checker struct {
	env      loop.Env
	cfg      Config
	brief    Brief
	kept     *kept.Slices
	lastSync time.Duration // what the latest write to kept took

	shards  []*shard // in the order first heard from
	turn    int      // which of them is offered the next job
	running int

	halves, hashing halves // of forwarded messages

	carrier *carrier
	tracer  *tracer
	stash   *stash.Stash
}

// shard is all that is kept for one shard.
type shard struct {
	id uint16
	spendBuffer

	builds       []*build // the oldest is first
	witnessBytes int

	wanted     uint64        // the oldest round whose parts are missing, of those that its leader asks about
	wantedAt   time.Duration // when it last did
	quietSince time.Duration // when it first did, or a part last came or was asked for
}

// Start returns a checker that attests nothing until it is briefed.
func Start(env loop.Env, cfg Config) (*Checker, error) {
	// One processor is left for the loop, so that votes never queue behind checks.
	cfg.SpendBytes = cmp.Or(cfg.SpendBytes, DefaultSpendBytes)
	cfg.WitnessBytes = cmp.Or(cfg.WitnessBytes, DefaultWitnessBytes)
	if key := env.Signer().Delegate(); key != nil {
		env.Key = key // which its voter licenses
	}
	evidence := stash.Open(env, cmp.Or(cfg.StashBytes, stash.DefaultLimit))
	store, err := kept.OpenSlices(env, evidence.Bytes)
	if err != nil {
		return nil, err
	}
	c := &Checker{env: env, cfg: cfg, kept: store, stash: evidence, carrier: newCarrier(env, evidence), tracer: newTracer(env, evidence)}
	loop.Every(env, tickEvery, c.tick)
	return c, nil
}

// Handle implements loop.Handler.
func (c *Checker) Handle(from roster.Node, m any) {
	switch m := m.(type) {
	case *wire.Ahead:
		c.forward(m.Onward, m.Data)
		c.addSpends(from, m)
	case *wire.SlicePart:
		c.forward(m.Onward, m.Data)
		c.addPart(from, m)
	case *wire.Expect:
		c.onExpect(from, m)
	case *wire.Forwarded:
		c.onForwarded(from, m)
	case *wire.StepQuery:
		c.onQuery(from, m.StepID)
	case *wire.Inherited:
		c.onInherited(from, m)
	case *wire.Carry:
		c.carrier.onCarry(from, m)
	case *wire.Receipts:
		c.takeReceipts(from, m)
	case *wire.Trace:
		c.tracer.onTrace(from, m)
	default:
		c.kept.Handle(from, m)
	}
}

// Brief takes the voter's word, and drops the work that it settles.
func (c *Checker) Brief(b Brief) {
	if b.Certified != c.brief.Certified {
		c.stash.Forget(b.Certified)
	}
	c.brief = b
	c.tracer.follow(b.Settled, b.Cut)
	for _, s := range c.shards {
		c.forgetSettled(s)
	}
}

func (c *Checker) find(id uint16) *shard {
	if i := slices.IndexFunc(c.shards, func(s *shard) bool { return s.id == id }); i >= 0 {
		return c.shards[i]
	}
	return nil
}

// shardOf returns the shard of a replica, or nil for any other node. What a
// replica sends can only ever count for its own shard.
func (c *Checker) shardOf(from roster.Node) *shard {
	if from.Role != roster.Aggregator {
		return nil
	}
	s := c.find(from.Shard)
	if s == nil {
		s = &shard{id: from.Shard, spendBuffer: newSpendBuffer()}
		c.shards = append(c.shards, s)
		c.forgetSettled(s)
	}
	return s
}

func (c *Checker) forgetSettled(s *shard) {
	for _, b := range slices.Clone(s.builds) {
		if b.id.Round > c.brief.Settled {
			continue
		}
		if len(b.steps) > 0 {
			staleSlices.Inc()
		}
		s.drop(b)
	}
	cut, _ := c.brief.Cut.Of(s.id)
	s.setFloor(cut.Index)
}

func (c *Checker) tick() {
	c.kept.Tick()
	c.halves.expire(c.env.Elapsed())
	for _, s := range c.shards {
		s.flush()
		c.askForEntries(s)
		c.keep(s)
	}
	c.pump()
}

// pump starts jobs while there are workers. Parts, and the signatures that they wait for, go before any
// shard's other signatures. A seat that is behind would else keep a round waiting for the next one's work.
func (c *Checker) pump() {
	c.inTurns(func(s *shard) bool {
		return c.startPart(s) || len(s.queue) > 0 && s.waitsFor(s.queue[0].index) && c.startBatch(s, true)
	})
	whole := c.hasBatch()
	c.inTurns(func(s *shard) bool {
		started := c.startBatch(s, whole)
		whole = whole && (!started || c.hasBatch())
		return started
	})
}

// inTurns gives the shards turns to start a job, until none does or no worker is free.
func (c *Checker) inTurns(start func(*shard) bool) {
	workers := cmp.Or(c.cfg.Workers, min(max(parallel.Cores()-1, 1), maxWorkers))
	for idle := 0; idle < len(c.shards) && c.running < workers; {
		c.turn = (c.turn + 1) % len(c.shards)
		if start(c.shards[c.turn]) {
			idle = 0
		} else {
			idle++
		}
	}
}

func (c *Checker) run(work, done func()) {
	c.running++
	c.env.Go(work, func() {
		c.running--
		done()
		c.pump()
	})
}
