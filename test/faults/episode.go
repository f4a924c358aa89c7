package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"

	"keelstone.example/keelstone/test/promises"
	"keelstone.example/keelstone/test/testnet"
)

const (
	smallGenesis = 200_000
	// scenarioTime bounds one scenario, as bench needs an end. It is interrupted long before.
	scenarioTime = 5 * time.Minute
	// Up to smallRate, two threads a process are enough, and more only idle at a cost.
	smallRate = 2000
)

// episode is one network, its load, and the faults that it is put through.
type episode struct {
	*testnet.Network
	settings
	number int
	rng    *rand.Rand
	log    io.Writer
	probes *probes
	apart  *testnet.Sites // with --sites

	// What the scenarios know, and the check needs.
	pauses     []promises.Window
	losses     []promises.Loss
	outages    []outage
	down       []promises.Outage // the shards of each
	spells     []spell
	siteLosses []spell
	requeued   []int // by each run of requeue

	step     string
	passed   []string
	report   *promises.Report
	failure  string
	cleanups []func()
}

// outage is the rounds in which a shard may have had no majority, so that spends may expire.
type outage struct {
	first, last uint64
	long        bool // over ten rounds, so that some must
}

// Helper, Fatalf and Cleanup make an episode a testnet.T.
func (e *episode) Helper()          {}
func (e *episode) Cleanup(f func()) { e.cleanups = append(e.cleanups, f) }

func (e *episode) Fatalf(format string, args ...any) {
	e.failure = fmt.Sprintf(format, args...)
	e.logf("FAILED: %s", e.failure)
	runtime.Goexit()
}

func (e *episode) must(err error) {
	if err != nil {
		e.Fatalf("%v", err)
	}
}

func (e *episode) logf(format string, args ...any) {
	fmt.Fprintf(e.log, "%s episode %d %s: %s\n", time.Now().UTC().Format("15:04:05.000"), e.number, e.step, fmt.Sprintf(format, args...))
}

func playEpisode(ctx context.Context, s settings, number int, hand []string) *episode {
	e := &episode{settings: s, number: number, step: "the start", log: io.Discard}
	dir, ended := filepath.Join(s.dir, strconv.Itoa(number)), make(chan struct{})
	go func() {
		defer close(ended)
		e.start(dir)
		e.play(ctx, hand)
	}()
	<-ended
	for _, cleanup := range slices.Backward(e.cleanups) {
		cleanup()
	}
	if e.failure == "" && !s.keep {
		_ = os.RemoveAll(dir) // run tries again, and reports it
	}
	return e
}

func (e *episode) start(dir string) {
	e.must(os.Mkdir(dir, 0o700))
	log, err := os.Create(filepath.Join(dir, "steps.log"))
	e.must(err)
	e.Cleanup(func() { log.Close() })
	e.log = log
	if e.chatty {
		e.log = io.MultiWriter(log, os.Stdout)
	}
	e.rng = rand.New(rand.NewPCG(e.seed, uint64(1+e.number)))
	shards := cmp.Or(e.shards, []int{1, 2, 1, 3, 2}[e.number%5])
	if e.leaves < 0 {
		e.leaves = smallGenesis * (e.number % 2)
	}
	config := testnet.Config{Binary: cmp.Or(e.oldBinary, e.binary), Dir: dir, Patience: e.patience, Init: []string{
		"--gateways", "2", "--shards", strconv.Itoa(shards), "--replicas", strconv.Itoa(e.replicas), "--leaves", strconv.Itoa(e.leaves),
		"--round", e.length.String(),
	}}
	if e.sites {
		config.Init = append(config.Init, "--sites", strings.Join(siteNames, ","), "--gateways", "4", "--shards", strconv.Itoa(cmp.Or(e.shards, 4)))
	}
	if e.checkers {
		config.Init = append(config.Init, "--checkers", "2")
	}
	if e.memoryCap != "" {
		config.Init = append(config.Init, "--memory-cap", e.memoryCap)
	}
	if e.archive {
		config.Init = append(config.Init, "--archive", filepath.Join(dir, "archive"))
	} else if e.oldBinary == "" {
		config.Init = append(config.Init, "--archive", "none")
	}
	if e.rate <= smallRate {
		config.Env = []string{"GOMAXPROCS=2"}
	}
	e.logf("init %v", config.Init)
	e.Network = testnet.Start(e, config)
	e.probes = newProbes(e)
	if e.sites {
		e.apart = e.SetApart(betweenSites)
	}
}

func (e *episode) play(ctx context.Context, hand []string) {
	history, benchReport := e.Path("history.jsonl"), e.Path("bench.json")
	args := []string{
		"bench", "--network", e.File(), "--rate", fmt.Sprint(e.rate), "--seed", fmt.Sprint(e.rng.Uint32()),
		"--duration", (time.Duration(len(hand)) * scenarioTime).String(), "--history", history, fmt.Sprint("--history-proofs=", !e.light),
		"--call-share", fmt.Sprint(min(0.2, 400/e.rate)), fmt.Sprint("--grpc=", e.number%4 == 3 && !e.light),
		"--hostile", "0.02", "--hostile-kinds", "forged,replayed", "--report", benchReport,
	}
	if e.sick {
		args = append(args, "--unruly", "0.1")
	}
	if e.wallets > 0 || e.sites {
		args = append(args, "--phone-share", fmt.Sprint(min(0.2, 400/e.rate)), "--p256-share", "0.2")
	}
	bench, wallets := e.Go(args...), startWallets(e)
	e.Await("the load to start", func() bool {
		return e.Leader(0).Metric("keelstone_aggregator_leaves") > float64(e.leaves) || bench.Done()
	})
	if e.oldBinary != "" {
		e.step = "the upgrade"
		e.upgrade()
		e.heal()
		e.requireWhole()
	}
	for _, name := range hand {
		if ctx.Err() != nil || bench.Done() {
			break
		}
		e.step = name
		e.linger(time.Second) // so that faults strike at every point of a round
		e.deck()[name](e)
		e.heal()
		e.passed = append(e.passed, name)
	}

	e.step = "the check"
	early := bench.Done()
	load := bench.Interrupt()
	e.logf("bench:\n%s", load.Stdout)
	e.must(os.WriteFile(e.Path("bench.log"), []byte(load.Stderr), 0o600))
	if early {
		e.Fatalf("bench ended by itself with %d, so its record is not whole: see bench.log", load.Code)
	}
	e.must(wallets.stop())
	options := promises.Options{Complete: true, Pauses: e.pauses, Losses: e.losses, Outages: e.down, TrustFresh: e.light, AllowKnown: !e.strict}
	e.report = e.Check(options, history, e.probes.history.Name(), wallets.file.Name())
	e.logf("%v", e.report)
	if load.Code != 0 {
		e.Fatalf("bench ended with %d:\n%s%s", load.Code, load.Stdout, load.Stderr[max(0, len(load.Stderr)-1000):])
	}
	if e.archive {
		e.checkArchive()
	}
	if e.sites {
		e.checkSiteLosses(history)
	}
	if e.wallets > 0 {
		e.checkPending(wallets)
	}
	e.checkSpells(benchReport)
	e.checkExpiries()
	e.checkUnknown()
	for _, n := range e.requeued {
		if float64(n) < 2*e.rate*e.length.Seconds() { // two rounds' worth
			e.Fatalf("the record is clean, but requeue dropped only %d spends: the network took far fewer than %v a second", n, e.rate)
		}
	}
}

// checkExpiries holds the network to more than the promise: a spend expires
// only if its shard was down, and then it does.
func (e *episode) checkExpiries() {
	explained := map[uint64]bool{}
	for _, o := range e.outages {
		missed := 0
		for deadline := o.first; deadline <= o.last; deadline++ {
			explained[deadline], missed = true, missed+e.report.Missed[deadline]
		}
		if o.long && (missed == 0 || e.report.Expiries == 0) {
			e.Fatalf("a shard was down from round %d to %d, and no client was told of an expiry", o.first, o.last)
		}
	}
	for deadline, n := range e.report.Missed {
		if !explained[deadline] {
			e.Fatalf("%d accepted spends missed their deadline, round %d, though no shard was down", n, deadline)
		}
	}
}

// checkUnknown bounds the spends that got no outcome, in an episode whose faults always left every quorum.
// It leaves out those whose clients hung up on purpose, as some do with --sick.
func (e *episode) checkUnknown() {
	unknown, tolerable := e.report.Outcomes["unknown"]-e.report.HungUp, len(e.down)+len(e.pauses)+len(e.losses) == 0
	if spends := e.report.Spends - e.report.HungUp; e.strict && tolerable && float64(unknown) > maxLostShare*float64(spends) {
		e.Fatalf("%d of %d spends stayed unknown, though no quorum was lost", unknown, spends)
	}
}

// heal ends every fault. Every node must then become ready and follow new
// rounds, and every gateway must get spends certified on every shard.
func (e *episode) heal() {
	e.logf("healing")
	e.healNodes(e.Nodes(""))
	round := e.probes.certify(true)
	for _, n := range slices.Concat(e.Nodes("aggregator"), e.Nodes("certifier")) {
		e.Await(fmt.Sprintf("%s to reach round %d", n.Name, round), func() bool { return n.Round() >= round })
	}
	if last := len(e.outages) - 1; last >= 0 && e.outages[last].last == 0 {
		e.outages[last].last = round
	}
	for i := range e.down {
		if e.down[i].To.IsZero() {
			e.down[i].To = time.Now()
		}
	}
	e.logf("healed at round %d", round)
}

func (e *episode) healNodes(nodes []*node) {
	for _, n := range nodes {
		n.Resume()
		for name := range n.Faults() {
			n.Clear(name)
		}
	}
	e.restart(nodes...)
	e.AwaitReady(nodes...)
}

// progress requires spends to be certified on every shard while the fault lasts.
func (e *episode) progress() {
	time.Sleep(e.dwell)
	e.linger(2 * time.Second)
	e.logf("certified in round %d", e.probes.certify(false))
}

// round is the newest that any certifier knows.
func (e *episode) round() (round uint64) {
	for _, c := range e.Nodes("certifier") {
		round = max(round, c.Round())
	}
	return round
}

// mayExpire starts an outage, which lasts until the network has healed. Only the shards that are named may let spends expire.
func (e *episode) mayExpire(must bool, shards ...int) {
	e.outages = append(e.outages, outage{first: e.round(), long: must})
	e.noteDown(shards...)
}

func (e *episode) noteDown(shards ...int) {
	for _, shard := range shards {
		e.down = append(e.down, promises.Outage{Shard: uint16(shard), Window: promises.Window{From: time.Now()}})
	}
}

// lackingAMajority returns the shards of which these nodes hold none.
func (e *episode) lackingAMajority(nodes []*node) []int {
	return slices.DeleteFunc(e.allShards(), func(shard int) bool {
		return len(without(e.Replicas(shard), nodes...)) < len(e.Replicas(shard))-e.minority(shard)
	})
}

func (e *episode) linger(most time.Duration) { time.Sleep(time.Duration(e.rng.Int64N(int64(most)))) }

func (e *episode) coin() bool { return e.rng.IntN(2) == 0 }

// throughout requires that something stays true for a while.
func (e *episode) throughout(d time.Duration, what string, holds func() bool) {
	end := time.Now().Add(d)
	e.Await(what, func() bool {
		if !holds() {
			e.Fatalf("it must stay true that %s", what)
		}
		return time.Now().After(end)
	})
}
