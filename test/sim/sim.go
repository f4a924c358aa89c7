// Package sim runs Keelstone's real certifiers, sequencer, log and replicas in
// a simulated world, injects faults, and checks the promises.
//
// A run follows from its seed alone: the seed picks the network's shape, the
// workload and every fault. It has two phases. In the storm, faults come at
// random. Then all is healed, and the network must recover with no operator.
//
// The storm stays inside the fault model:
//   - At most two certifiers lie, or have lost state and do not know it. Those that know it rejoin.
//   - Every retired key is in the liars' hands.
//   - One copy of each marked entry survives, unless the shard is then restarted.
//   - With a two-faced sequencer only safety is owed, so such a run is not healed.
//
// The checks read messages as they leave a node, whether or not they arrive,
// and the nodes' logs. They never read a node's memory, and only checkKept reads a disk.
//
// Up to two certifiers lie, and go on after the other faults have healed. The network
// must recover even so.
//
// One signs anything, one is fickle, and one is two real certifiers under one key. In
// about three runs in ten, one is a replayer, which lies with true statements and
// retired keys.
//
// A replayer runs a real certifier, and remembers every value in every message by its
// Go type, so a new message needs no new code. It delays, reorders, redirects, edits
// and withholds them, and speaks unasked. It signs with every retired key: a new kind
// of signed statement needs a line in retired.go.
//
// Under a lying sequencer, shard 0's replicas may be replayers too, and only safety is
// checked. -replay SEED -messages prints each lie.
//
// Only in the theme RetiredKeys does a replica lie to another, or anyone to a gateway: see forks.go.
package sim

import (
	"cmp"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"runtime/debug"
	"sync"
	"time"

	"keelstone.example/keelstone/internal/cluster/simloop"
)

// maxEvents stops a run whose nodes spin without letting time pass.
const maxEvents = 5_000_000

// Result is what one seed came to.
type Result struct {
	Seed uint64 `json:"seed"`
	// Check names the check that failed, and is empty if none did.
	Check  string `json:"check,omitempty"`
	Detail string `json:"detail,omitempty"`
	// Trace is a digest of every message delivered, and when.
	Trace uint64 `json:"trace"`
	// Counts has the faults injected ("fault/..."), the shape of the run
	// ("shape/...") and what was seen and checked ("seen/...").
	Counts map[string]int `json:"counts"`
	// Resumed is how long rounds took to resume once all was healed.
	Resumed time.Duration `json:"resumed_ns"`
}

// run is one simulation.
type run struct {
	*simloop.World
	plan    plan
	log     io.Writer
	result  Result
	events  int
	logging sync.Mutex
	dice    *rand.Rand

	machines  []*machine
	former    []*machine // replicas whose shard was restarted without them
	crews     crews
	gateway   *gateway
	publisher *publisher
	operator  *operator // nil outside its theme
	archive   *archived // nil outside its theme
	forkers   *forkers  // nil outside its theme
	spares    *spares   // nil outside its themes
	storm     storm
	stormEnds bool // before its time
	drain     drain
	offers    offers
	loot      loot
	rounds    *rounds
	spends    *spends
	logs      map[uint16]*shardLog
}

// Run simulates one seed. If log is not nil it gets the nodes' logs and each
// fault, and with messages set, every message sent too.
func Run(seed uint64, log io.Writer, messages bool) Result {
	return play(seed, newPlan(seed), log, messages)
}

func play(seed uint64, p plan, log io.Writer, messages bool) (result Result) {
	r := &run{plan: p, log: log, logs: map[uint16]*shardLog{}}
	r.offers = newOffers()
	r.loot = loot{seen: hearsay{}, forged: hearsay{}}
	r.plan.messages = messages && log != nil
	r.result = Result{Seed: seed, Counts: map[string]int{}}
	defer r.shrink()()
	defer func() {
		if p := recover(); p != nil {
			r.failf("panic", "%v\n%s", p, debug.Stack())
		} else {
			r.release()
		}
		r.result.Trace = r.Trace()
		r.result.Counts["seen/simulated-seconds"] = int(r.Elapsed().Seconds())
		result = r.result
	}()
	r.dice = rand.New(rand.NewPCG(seed, 0x73746f726d))
	r.build()
	r.startStorm()
	r.startOperator()
	r.dice = nil
	r.wait(r.plan.stormTime, func() bool { return r.stormEnds })
	if r.plan.mode != twoFaced && !r.inTheme(OutdatedOperators) {
		r.heal()
		r.checkArchive()
	}
	r.checkServed()
	return r.result
}

func (r *run) build() {
	p := &r.plan
	model := newModel(p.shape, p.genesis)
	r.World = simloop.New(r.result.Seed, simloop.Options{
		Shards: p.shards, Replicas: p.replicas, SequencerReplicas: p.sequencerReplicas, RoundLength: p.roundLength, Shape: p.shape,
		Roots: model.roots(), Leaves: p.genesis.Leaves, Log: r.log,
	})
	r.Latency, r.JobTime, r.Hook = p.latency, p.jobTime, r.storm.filter
	r.notef("plan: %+v", *p)
	p.count(r.result.Counts)
	if r.inTheme(LostSites) || r.inTheme(UnmarkedSteps) || r.behindTheGuard() {
		r.spreadOverSites()
	}
	r.startArchive()
	r.rounds, r.spends = newRounds(r, model), newSpends(r)
	for _, n := range append(r.Roster.Certifiers(), r.Roster.Aggregators()...) {
		r.addMachine(n).leaves = p.genesis
	}
	r.hireCheckers()
	r.startPublisher()
	r.castLiars()
	r.corruptCheckers()
	r.gateway = startGateway(r)
	if r.inTheme(RetiredKeys) {
		r.startForkers()
	}
	r.every(superviseEvery, r.supervise)
	r.supervise()
}

// wait advances the world until done, and reports whether that came in time.
func (r *run) wait(limit time.Duration, done func() bool) bool {
	return r.RunUntil(limit, func() bool {
		r.events++
		r.publisher.poll()
		if r.events > maxEvents {
			r.failf("spin", "over %d events", maxEvents)
		}
		return r.failed() || done()
	})
}

func (r *run) every(d time.Duration, f func()) {
	r.After(d, func() {
		r.every(d, f)
		f()
	})
}

// Rand is the source of the step that is running. See apart.
func (r *run) Rand() *rand.Rand { return cmp.Or(r.dice, r.World.Rand()) }

// Chance is true with probability p.
func (r *run) Chance(p float64) bool { return r.Rand().Float64() < p }

func (r *run) between(low, high time.Duration) time.Duration {
	return low + time.Duration(r.Rand().Int64N(int64(high-low)+1))
}

// apart gives f a random source of its own. Faults and clients are drawn that
// way, so a seed keeps its story when the product sends one message more or less.
func (r *run) apart(f func()) func() {
	dice := rand.New(rand.NewPCG(r.Rand().Uint64(), r.result.Seed))
	return func() {
		outer := r.dice
		r.dice = dice
		f()
		r.dice = outer
	}
}

func (r *run) failed() bool { return r.result.Check != "" }

// failf ends the run. Only the first failure is kept.
func (r *run) failf(check, format string, args ...any) {
	if !r.failed() {
		r.result.Check, r.result.Detail = check, fmt.Sprintf("at %v: ", r.Elapsed())+fmt.Sprintf(format, args...)
		r.notef("FAILED %s: %s", check, r.result.Detail)
	}
}

func (r *run) saw(what string) { r.result.Counts["seen/"+what]++ }

// injected counts a fault at the moment that it takes effect.
func (r *run) injected(fault string, on ...any) {
	r.result.Counts["fault/"+fault]++
	r.notef("fault %s %v", fault, on)
	if r.spends != nil {
		r.spends.noteFault(fault, on)
	}
}

func (r *run) notef(format string, args ...any) {
	if r.log != nil {
		_, _ = fmt.Fprintf(r.log, "t=%v SIM %s\n", r.Elapsed(), fmt.Sprintf(format, args...))
	}
}

var silent = slog.New(slog.DiscardHandler)
