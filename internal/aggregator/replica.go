// Package aggregator is one replica of a shard: it admits spends to the log,
// builds slices on overlays, applies certified rounds and answers with proofs.
//
// The tree is a pure function of the log and the certified rounds. One
// function, build, turns a stretch of the log into an overlay, whether the
// round is speculative, just certified or replayed after a restart. Dropping
// an overlay therefore re-queues its spends without copying any: they are
// still in the log. Proofs come only from a tree.Snapshot, which exists only
// for a round whose certificate was verified and whose roots were reached.
//
// Everything runs on the node's loop, and slow work in its jobs.
package aggregator

import (
	"cmp"
	"fmt"
	"time"

	"keelstone.example/keelstone/internal/chain"
	"keelstone.example/keelstone/internal/genesis"
	"keelstone.example/keelstone/internal/intake"
	"keelstone.example/keelstone/internal/leafstore"
	"keelstone.example/keelstone/internal/loop"
	"keelstone.example/keelstone/internal/roster"
	"keelstone.example/keelstone/internal/wire"
)

// tickEvery is how often a replica retries whatever it is waiting for.
const tickEvery = 250 * time.Millisecond

// Config is a replica's settings. Zero values are the defaults.
type Config struct {
	Genesis chain.Block
	Leaves  genesis.Source // the genesis leaves; nil for a shard born of a split

	CertifyDelay, CertifyTimeout time.Duration

	MemoryCap int64 // bytes for the whole process; 0 for none
	MaxRate   int   // the most that is ever admitted a second, in ordinary spends
	MinStep   int   // the least that is built and sent before its round closes, likewise
	// Strained, if set, reports that the process is close to its cap just now,
	// whatever the replica's own estimate says.
	Strained func() bool

	Store leafstore.Options
	Log   intake.Config // Shard is filled in
}

// Replica is one aggregator. Its methods run on the loop.
type Replica struct {
	env   loop.Env
	cfg   Config
	shard uint16

	log    *intake.Log
	rounds *rounds
	ledger *ledger // replaced whole by restore
	repair repair
	outlet *outlet

	term     uint64  // in which the log says that we lead; 0 if we do not
	leader   *leader // set once a leading replica has caught up
	caughtUp bool    // since it loaded the tree or overslept, it has applied what five certifiers knew of
	room     int     // the weight of uncertified spends that memory and disk allow
	recent   float64 // about the most leaves a second that a recent round held

	tickedAt  time.Duration
	restUntil time.Duration // it handed over for missing rounds, and leaves the lead to others until then

	heardDirectly *wire.SliceRequest // the last that came by no relay

	heirs    map[string]wire.Heir // by replica name
	released *released
}

// Start opens the replica's data and starts to catch up.
func Start(env loop.Env, cfg Config) (*Replica, error) {
	self, ok := env.Roster().Node(env.Name)
	if !ok {
		return nil, fmt.Errorf("%s is not in the roster", env.Name)
	}
	cfg.MaxRate, cfg.MinStep = cmp.Or(cfg.MaxRate, defaultMaxRate), cmp.Or(cfg.MinStep, defaultMinStep)
	cfg.Log.Shard = self.Shard
	r := &Replica{env: env, cfg: cfg, shard: self.Shard, heirs: map[string]wire.Heir{}, outlet: &outlet{loop: env}}
	r.ledger = &ledger{env: env}
	if r.shard != 0 {
		r.env.Loop = relayLoop{env.Loop, r}
	}

	var err error
	if r.rounds, err = openRounds(env, cfg.Genesis, r.advance); err != nil {
		return nil, fmt.Errorf("open the certified rounds: %w", err)
	}
	if r.released, err = openReleased(env); err != nil {
		return nil, err
	}
	if r.log, err = intake.Open(env, cfg.Log, logEvents{r}); err != nil {
		return nil, fmt.Errorf("open the log: %w", err)
	}
	r.restore("starting")
	r.tickedAt = env.Elapsed()
	loop.Every(env, tickEvery, r.tick)
	return r, nil
}

// Handle implements loop.Handler.
func (r *Replica) Handle(from roster.Node, m any) {
	r.passOn(from, m)
	r.dispatch(from, m)
}

func (r *Replica) dispatch(from roster.Node, m any) {
	if r.log.Handle(from, m) || r.leader != nil && r.leader.handle(from, m) {
		return
	}
	switch m := m.(type) {
	case *wire.Submit:
		r.answerAll(from, m.Tags, wire.Again, nil)
	case *wire.Lookup:
		r.lookup(from, m)
	case *wire.Buckets:
		r.takeBuckets(from, m)
	case *wire.Leaves:
		r.released.add(m.Released...)
		r.ledger.takePage(m)
	case *wire.Relay:
		r.takeRelay(from, m)
	case *wire.Heir:
		r.heirs[from.Name] = *m
	case *wire.LeavesRequest:
		r.serveLeaves(from, m)
	case *wire.AuditRequest:
		r.serveAudit(from, m)
	default:
		r.rounds.handle(from, m)
	}
}

func (r *Replica) tick() {
	r.wake()
	r.rounds.tick()
	if r.ledger.loaded() {
		r.log.SetEligible(r.eligible())
	}
	r.room = r.measureRoom()
	r.retryPages()
	r.expireLookups()
	r.tendSplits()
	if r.leader != nil {
		r.leader.tick()
	}
	r.maintain()
	r.advance()
	r.announce()
}

// Ready reports whether the replica is caught up and fresh, and so would keep
// its shard's data if the others lost their disks.
func (r *Replica) Ready() bool {
	l := r.ledger
	if r.born() && !r.settled() {
		return false
	}
	return r.upToDate() && l.loaded() && r.log.CaughtUp() && r.rounds.fresh() && l.round()+maxLag >= r.rounds.heardOf
}

// Leader reports whether the replica leads its shard.
func (r *Replica) Leader() bool { return r.term != 0 }

// Handover passes the lead to another replica, ahead of a clean shutdown.
func (r *Replica) Handover() {
	r.repair.leaving = true
	r.log.SetEligible(false)
	r.log.Handover()
}

// Release frees the tree's memory. The loop must have stopped, with no job
// running. A process that is about to exit need not call it.
func (r *Replica) Release() {
	if r.ledger.tree != nil {
		r.ledger.tree.Close()
	}
}

// Status is what the replica tells the gateways.
func (r *Replica) Status() wire.Status {
	s := wire.Status{Ready: r.Ready(), Round: r.ledger.round(), Leader: r.leader != nil, Term: r.term}
	if r.leader != nil {
		s.Refusing = r.leader.closed()
	}
	return s
}

func (r *Replica) announce() {
	s := r.Status()
	r.export(s)
	loop.Broadcast(r.env, r.env.Roster().Gateways(), &s)
}

// peers lists the other replicas of this shard.
func (r *Replica) peers() []roster.Node {
	return others(r.env.Roster().Replicas(r.shard), r.env.Name)
}

func others(nodes []roster.Node, self string) []roster.Node {
	var rest []roster.Node
	for _, n := range nodes {
		if n.Name != self {
			rest = append(rest, n)
		}
	}
	return rest
}
