package certifier

import (
	"cmp"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/proof"
)

// Defaults for Config. Each fits a slice of 450,000 spends that arrives at once.
const (
	DefaultSpendBytes   = 128 << 20
	DefaultWitnessBytes = 256 << 20
)

// maxHeldSlices bounds the checked slices that are remembered for each shard.
const maxHeldSlices = 8

// checker turns what the shards send into the names of slices known to be good.
//
// Work waits in bounded queues and is handed to a bounded number of jobs, so a
// certifier that falls behind can drop what has gone stale instead of doing it.
type checker struct {
	env    loop.Env
	cfg    Config
	onHeld func(*ballot.SliceHeld)

	shards  []*shard // in the order first heard from
	turn    int      // which of them is offered the next job
	running int
	settled chain.Block // nothing up to it needs checking any more
}

// shard is all that is kept for one shard.
type shard struct {
	id     uint16
	leader string // the replica to ask
	spendBuffer

	builds       []*build // being checked; the oldest is first
	witnessBytes int
	held         []heldSlice // the newest is last

	wanted     uint64        // the round that the sequencer last asked about
	quietSince time.Duration // when it began to, or a part last came or was asked for
}

type heldSlice struct {
	name     proof.Hash
	inserted uint64
	build    buildID
}

func newChecker(env loop.Env, cfg Config, onHeld func(*ballot.SliceHeld)) *checker {
	cfg.SpendBytes = cmp.Or(cfg.SpendBytes, DefaultSpendBytes)
	cfg.WitnessBytes = cmp.Or(cfg.WitnessBytes, DefaultWitnessBytes)
	return &checker{env: env, cfg: cfg, onHeld: onHeld}
}

func (c *checker) find(id uint16) *shard {
	if i := slices.IndexFunc(c.shards, func(s *shard) bool { return s.id == id }); i >= 0 {
		return c.shards[i]
	}
	return nil
}

// shardOf returns the shard of a replica, or nil for any other node. What a
// replica sends can only ever count for its own shard.
func (c *checker) shardOf(from roster.Node) *shard {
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

// holds returns the number of leaves that a checked slice inserts.
func (c *checker) holds(id uint16, name proof.Hash) (inserted uint64, ok bool) {
	if s := c.find(id); s != nil {
		for _, held := range s.held {
			if held.name == name {
				return held.inserted, true
			}
		}
	}
	return 0, false
}

// settle drops the work for rounds up to a prepared or certified block.
func (c *checker) settle(block chain.Block) {
	if block.Header.Round > c.settled.Header.Round {
		c.unsettle(block)
	}
}

// unsettle goes back to a block: a new ballot may rebuild the rounds after it.
func (c *checker) unsettle(block chain.Block) {
	c.settled = block
	for _, s := range c.shards {
		c.forgetSettled(s)
	}
}

func (c *checker) forgetSettled(s *shard) {
	for _, b := range slices.Clone(s.builds) {
		if b.round <= c.settled.Header.Round {
			staleSlices.Inc()
			s.drop(b)
			if b.owed > b.step {
				c.env.Send(s.leader, &wire.StepDone{Build: b.nonce, Step: uint8(b.owed - 1)})
			}
		}
	}
	cut, _ := c.settled.Cut.Of(s.id)
	s.setFloor(cut.Index)
}

func (c *checker) tick() {
	for _, s := range c.shards {
		s.flush()
		c.askForEntries(s)
	}
	c.pump()
}

// pump starts jobs while there are workers, giving the shards turns. Parts go
// before signatures, since a closed round is waiting for them.
func (c *checker) pump() {
	for idle := 0; idle < len(c.shards) && c.running < c.cfg.Workers; {
		c.turn = (c.turn + 1) % len(c.shards)
		if s := c.shards[c.turn]; c.startPart(s) || c.startBatch(s) {
			idle = 0
		} else {
			idle++
		}
	}
}

func (c *checker) run(work, done func()) {
	c.running++
	c.env.Go(work, func() {
		c.running--
		done()
		c.pump()
	})
}
