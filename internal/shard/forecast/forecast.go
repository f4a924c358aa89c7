// Package forecast says how many days a replica has until its memory or its disk is full.
//
// Leaves and rounds are never deleted, so that follows from how fast they come. The certified
// headers have both for all time. So there is nothing to sample or to store, a replica that has
// just started knows as much as any, and all of a shard's replicas go by the same pace.
package forecast

import (
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/shard/flow"
	"keelstone.example/keelstone/internal/shard/meters"
	"keelstone.example/keelstone/proof"
)

// What growth takes, in bytes, rounded up.
const (
	memoryPerLeaf = 4.0    // in the tree
	diskPerLeaf   = 70 + 6 // in the store and the outline
	diskPerRound  = 850
)

// reviewEvery is how often the forecast takes account of the room that is left.
const reviewEvery = time.Second

// Usage is what a replica holds, and has room for.
type Usage struct {
	Cut       proof.Cut // of the round that it has applied
	TreeBytes int64     // of memory
	FreeDisk  int64
}

// Config is what a Forecaster needs of its replica.
type Config struct {
	// MemoryCap is the replica's own. If that is zero it shares MachineMemory, which is zero if unknown.
	MemoryCap, MachineMemory int64
	// Usage reports false while the tree is not loaded.
	Usage  func() (Usage, bool)
	Rounds Rounds
}

// Forecaster keeps a replica's forecast. It lives on the loop.
type Forecaster struct {
	env loop.Env
	cfg Config

	pace      pace
	measuring bool
	measureAt time.Duration
	reviewAt  time.Duration
	forecast  wire.Forecast
}

// New returns a Forecaster that knows nothing yet.
func New(env loop.Env, cfg Config) *Forecaster { return &Forecaster{env: env, cfg: cfg} }

// Forecast returns the latest.
func (f *Forecaster) Forecast() wire.Forecast { return f.forecast }

// Tick brings the forecast up to date.
func (f *Forecaster) Tick() {
	if !f.measuring && f.env.Elapsed() >= f.measureAt {
		f.measure()
	}
	if f.env.Elapsed() >= f.reviewAt {
		f.review()
	}
}

func (f *Forecaster) measure() {
	newest := f.cfg.Rounds.Latest().Header
	if newest.Round < 2 {
		return
	}
	var measured pace
	var err error
	f.measuring = true
	f.env.Go(func() { measured, err = measurePace(newest, f.cfg.Rounds.Checkpoint) }, func() {
		f.measuring, f.measureAt = false, f.env.Elapsed()+minRest
		if err != nil { // a round is damaged, and is being fetched
			return
		}
		f.pace = measured
		if f.cfg.Rounds.Complete() { // or else that was the pace of long ago
			f.measureAt += measured.period / restsInAPeriod
		}
		f.review()
	})
}

func (f *Forecaster) review() {
	if f.pace.period == 0 {
		return
	}
	usage, loaded := f.cfg.Usage()
	self, _ := f.env.Roster().Node(f.env.Name)
	if !loaded || share(usage.Cut, self.Shard) == 0 {
		return
	}
	f.forecast, f.reviewAt = f.cfg.daysLeft(usage, f.pace, self, f.env.Roster().Aggregators()), f.env.Elapsed()+reviewEvery
	meters.MemoryDays.Set(f.forecast.MemoryDays)
	meters.DiskDays.Set(f.forecast.DiskDays)
}

// daysLeft takes the replicas of one machine to share a disk.
func (c Config) daysLeft(u Usage, p pace, self roster.Node, replicas []roster.Node) wire.Forecast {
	own := share(u.Cut, self.Shard)
	var machine, histories float64
	for _, n := range replicas {
		if n.Machine() == self.Machine() {
			machine, histories = machine+share(u.Cut, n.Shard), histories+1
		}
	}
	disk := flow.SpareDisk(u.FreeDisk)
	forecast := wire.Forecast{Known: true, MemoryDays: wire.MaxDays, DiskDays: days(disk, p.leaves*machine*diskPerLeaf+p.rounds*histories*diskPerRound)}
	limit := c.MemoryCap
	if limit == 0 {
		limit = int64(float64(c.MachineMemory) * own / max(own, machine))
	}
	if limit > 0 { // the store's memtable gives way to the tree, so only the tree counts
		forecast.MemoryDays = days(flow.SpareMemory(limit, u.TreeBytes), p.leaves*own*memoryPerLeaf)
	}
	return forecast
}

// share returns a shard's part of all new leaves. IDs are hashes, so that is its part of the subtrees.
func share(cut proof.Cut, shard uint16) float64 {
	span, born := cut.Of(shard)
	if !born {
		return 0
	}
	return (float64(span.Last-span.First) + 1) / proof.Subtrees
}

func days(spare int64, daily float64) float64 {
	if spare <= 0 {
		return 0
	}
	return min(float64(spare)/daily, wire.MaxDays)
}
