package bench

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/proof"
)

const (
	watchEvery     = 20 * time.Millisecond
	behindBy       = 10 * time.Millisecond
	progressEvery  = time.Second
	interruptGrace = 3 * time.Second // for the answers to what has been sent
)

// run is the state of one run.
type run struct {
	Config
	target      target
	before      proof.Header // the latest round when the run was set up
	start       time.Time
	limit       int64 // on inFlight
	connections *connections
	recent      recent
	watched     watched
	order       order
	headers     headers
	fullBuckets *fullBuckets // nil unless that hostile kind is on
	history     *history     // nil without one
	report      *Report
	inFlight    atomic.Int64
	nextDue     atomic.Int64 // of the request that some lane is about to send
	examples    sync.Mutex   // guards report.Examples
}

// Run loads the network through c, which retries for as long as its own
// timeout. Cancelling ctx ends the run early, with a report of what was sent.
// There is a report whenever the clock started, even along with an error.
func Run(ctx context.Context, c *client.Client, config Config) (*Report, error) {
	t := &liveTarget{Client: c}
	defer t.close()
	return runOn(ctx, t, config, maxInFlight)
}

func runOn(ctx context.Context, t target, config Config, limit int64) (*Report, error) {
	if err := config.Check(); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	latest, err := t.Latest(ctx)
	if err != nil {
		return nil, fmt.Errorf("the network does not answer: %w", err)
	}
	cut, err := awaitShards(ctx, t)
	if err != nil {
		return nil, fmt.Errorf("the network does not name its shards: %w", err)
	}
	config = config.withDefaults()
	r := &run{
		Config: config, target: t, before: latest.Header, limit: limit,
		connections: newConnections(config.Connections, config.CallShare),
		recent:      newRecent(config.Rate), headers: headers{hashes: map[uint64]proof.Hash{}},
		history: newHistory(config), report: newReport(config),
	}
	r.report.divide(cut)
	lanes, err := r.startLanes(ctx)
	if err != nil {
		return nil, err
	}
	err = r.connections.open(ctx, t, r.history != nil || r.Unruly > 0, r.receive)
	if err == nil && config.PhoneShare > 0 {
		err = r.connections.openPhones(r)
	}
	if err == nil {
		err = r.startClock(ctx)
	}
	if err != nil {
		r.connections.close()
		return nil, err
	}
	r.load(ctx, lanes)
	return r.report, r.history.end(r.now(), t.Handovers())
}

func (r *run) now() time.Duration { return time.Since(r.start) }

// behind reports whether bench is short of processor time.
func (r *run) behind() bool { return r.now()-time.Duration(r.nextDue.Load()) > behindBy }

func (r *run) startLanes(ctx context.Context) ([]*lane, error) {
	seeds := rand.New(rand.NewPCG(r.Seed, 0))
	newRand := func() *rand.Rand { return rand.New(rand.NewPCG(seeds.Uint64(), seeds.Uint64())) }
	owners, busy := newSigner(r.Network.ID).withP256(r.P256Share), make([]keyPair, busyOwners)
	for i := range busy {
		busy[i] = owners.newOwner()
	}
	var lanes []*lane
	// The bursts have their own generator, so that they stay in place when the rate or the mix changes.
	shape := drawShape(rand.New(rand.NewPCG(r.Seed, 2)), r.Bursts, r.Duration)
	spends, reads := r.peakRate()
	count := int(math.Ceil(max(spends, reads) / laneRate))
	for number := range count {
		p := part{number, count}
		lanes = append(lanes, startLane(ctx, newMix(r.Config, shape, newRand(), p, busy).next, newRand(), p))
	}
	for _, u := range r.Uploads {
		lanes = append(lanes, startLane(ctx, planUploads(r.Config, u, newRand()), newRand(), part{}))
	}
	hostile, err := r.planHostile(ctx, newRand)
	for _, plan := range hostile {
		lanes = append(lanes, startLane(ctx, plan, newRand(), part{}))
	}
	return lanes, err
}

// shares splits total evenly into parts, rounded up to a whole number.
func shares(total uint64, parts float64) []uint64 {
	each := make([]uint64, int(math.Ceil(parts)))
	for i := range each {
		each[i] = (total + uint64(i)) / uint64(len(each))
	}
	return each
}

func (r *run) startClock(ctx context.Context) error {
	r.start = time.Now()
	if !r.Start.IsZero() {
		wait := r.Start.Sub(r.start)
		if wait < 0 {
			return fmt.Errorf("ready %v after the start time: give a later --start", -wait.Round(time.Millisecond))
		}
		r.Progress(fmt.Sprintf("ready; starting in %v", wait.Round(time.Second)))
		r.start = r.start.Add(wait)
		select {
		case <-time.After(time.Until(r.start)):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	r.report.Start = r.start.Round(0).UTC()
	r.history.begin(r.report, r.before)
	r.Progress(fmt.Sprintf("sending %.0f spends a second for %v on %d connections", r.Rate, r.Duration, r.Connections))
	return nil
}

// load sends everything, and waits for the client to settle each request.
func (r *run) load(ctx context.Context, lanes []*lane) {
	cpu, wrong := cpuTime(), r.target.WrongAnswers()
	var pacing atomic.Int64
	start := func(send func()) {
		pacing.Add(1)
		go func() {
			send()
			pacing.Add(-1)
		}()
	}
	for _, l := range lanes {
		start(func() { l.pace(ctx, r) })
	}
	if r.Unruly > 0 {
		start(func() { r.pester(ctx, rand.New(rand.NewPCG(r.Seed, 1))) })
	}
	giveUp, shown := never, time.Duration(0)
	for pacing.Load() > 0 || r.inFlight.Load() > 0 && r.now() < giveUp {
		time.Sleep(watchEvery)
		if ctx.Err() != nil && giveUp == never {
			r.report.Duration, r.report.Interrupted = min(r.Duration, r.now()), true
			giveUp = r.now() + interruptGrace
		}
		if r.now() >= shown+progressEvery {
			shown += progressEvery
			r.Progress(r.report.progress(r.inFlight.Load()))
		}
	}
	r.connections.close()
	r.order.judge(&r.report.Phones.Turns)
	r.report.Unverified = r.target.WrongAnswers() - wrong
	r.report.CPU = cpuTime() - cpu
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // cannot fail with these arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// route settles what could not be planned ahead, and returns the request's connection.
func (r *run) route(q *request, rng *rand.Rand, p part) *connection {
	if q.kind == lookupRecent {
		if leaf, ok := r.recent.pick(rng); ok {
			q.id, q.payload, q.round = leaf.ID, leaf.Payload, leaf.Round
		} else {
			q.kind = lookupUnspent
		}
	}
	var conn *connection
	if q.terminal != 0 {
		conn = r.connections.ofTerminal(q.terminal)
	} else {
		conn = r.connections.pick(rng, p)
	}
	if patient := r.connections.patient; conn.phones && q.kind == fresh && len(patient) > 0 {
		conn = patient[rng.IntN(len(patient))]
	}
	if q.habit != fresh {
		r.watched.add(q, conn.patient)
	}
	return conn
}

// noteTurn starts a patient phone's impatience, if it has such a habit. Until its turn it has sent no spend to ask after.
func (r *run) noteTurn(c *contest) {
	if c != nil {
		c.sentAt.Store(int64(r.now()))
	}
}

func (r *run) sendOn(conn *connection, q *request) {
	q.phone = conn.phones
	r.report.update(&q.expectation, (*Tally).countOffered)
	if r.inFlight.Add(1) > r.limit {
		r.unsent(&q.expectation)
		return
	}
	if r.history != nil {
		q.serial = r.history.sent(r.now(), q, conn.number, conn.calls)
	}
	var err error
	tag := conn.hold(&q.expectation)
	if q.kind.isLookup() {
		err = conn.Lookup(tag, q.id, q.round)
	} else {
		err = conn.SpendSigned(tag, &q.spend)
	}
	if err != nil {
		conn.recall(tag, true)
		r.history.received(r.now(), &q.expectation, &client.Result{Reason: "not sent: " + err.Error()}, "")
		r.unsent(&q.expectation)
	}
}

// unsent counts a request that bench had no room for. It stays an endless wait.
func (r *run) unsent(e *expectation) {
	r.report.update(e, (*Tally).countUnknown)
	atomic.AddUint64(&r.report.Unsent, 1)
	r.inFlight.Add(-1)
}

// receive takes a result, and the trip of the phone that got it, if one did.
func (r *run) receive(conn *connection, result *client.Result, phone *trip) {
	now, final := r.now(), result.Outcome != client.Accepted
	e := conn.recall(result.Tag, final)
	if !final {
		if e.contest != nil {
			e.contest.accepted.Store(true)
		}
		r.history.received(now, &e, result, "")
		return
	}
	if conn.patient && e.contest != nil && e.contest.sentAt.Load() == int64(never) { // it gave up its wait
		e.contest.sentAt.Store(int64(-giveUpAfter))
	}
	if phone != nil {
		r.report.recordTrip(&e, phone)
	}
	fault := e.fault(result, r.before.Round)
	if c := result.Checkpoint; c != nil && c != conn.seen.Load() {
		forked := r.headers.note(c, r.history.checkpoint)
		if forked {
			fault = "one round has two certified headers"
		} else {
			conn.seen.Store(c)
		}
	}
	r.history.received(now, &e, result, fault)
	if fault == "" {
		r.report.record(&e, result, now)
		r.learn(&e, result)
		if conn.patient && (result.Outcome == client.Certified || result.Outcome == client.Conflict) {
			r.order.note(visit{e.at, now})
		}
	} else {
		r.report.update(&e, (*Tally).countWrong)
		r.example(fmt.Sprintf("%s (%v of state %v)", fault, e.kind, result.StateID))
	}
	r.inFlight.Add(-1)
}

// learn keeps what later requests are made from.
func (r *run) learn(e *expectation, result *client.Result) {
	if e.kind == fresh && (result.Outcome == client.Certified || result.Outcome == client.Conflict) {
		r.recent.add(proof.Leaf{ID: result.StateID, Payload: result.Payload, Round: result.Round})
	}
	if r.fullBuckets != nil && len(result.Proof) > 0 {
		r.fullBuckets.learn(result.StateID, result.Proof)
	}
}

func (r *run) example(text string) {
	r.examples.Lock()
	defer r.examples.Unlock()
	if len(r.report.Examples) < maxExamples {
		r.report.Examples = append(r.report.Examples, text)
	}
}
