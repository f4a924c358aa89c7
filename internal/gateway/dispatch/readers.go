package dispatch

import (
	"cmp"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/gateway/netview"
)

// Lookups are shared among a shard's replicas. Each batch goes to one that has
// applied the newest round, so that it need not wait, and of those to the one
// with the fewest unanswered. A slow disk or link thus sheds its share with no
// rule to find it out. Whichever is asked, the answer is as of the gateway's
// newest round or later, unless the shard is stranded and the state is spent: the choice is only about speed.

// leaderHandicap spares the leader until each follower has this many more lookups unanswered.
const leaderHandicap = 128

// farHandicap does the same for the links between sites, and outweighs that. It would also keep lookups
// at a near replica that is sick, so one that has taken over slowAnswer counts as far for slowFor.
const (
	farHandicap = 256
	slowAnswer  = 250 * time.Millisecond
	slowFor     = 2 * time.Second
)

// reader is a replica that is up, as a place to send lookups.
type reader struct {
	netview.Report
	path       uint32 // no other reader has had it
	unanswered int
	near       bool // it is in the gateway's site
	slowUntil  Instant
	unsureAt   Instant // when it last could not tell whether a state is pending
}

func (r *reader) load(now Instant) int {
	load := r.unanswered
	if r.Leader {
		load += leaderHandicap
	}
	if !r.near || now < r.slowUntil {
		load += farHandicap
	}
	return load
}

// avoidUnsureFor is how long a replica that was unsure is asked only if the others were too.
const avoidUnsureFor = 10 * time.Second

// avoidedFor returns how much of that time is left.
func (r *reader) avoidedFor(now Instant) time.Duration {
	if r.unsureAt == 0 {
		return 0
	}
	return max(r.unsureAt+avoidUnsureFor-now, 0)
}

// followReaders brings a route's readers up to date with the replicas that are up.
// One whose last word is that it leads a past term has most likely fallen silent. It
// would look the best of all, and hold up the proofs of every spend that it accepted.
func (d *Dispatcher) followReaders(rt *route, replicas []netview.Report) {
	term := netview.LeaderOf(replicas).Term
	replicas = slices.DeleteFunc(replicas, func(r netview.Report) bool { return r.Leader && r.Term < term })
	before := append(make([]*reader, 0, roster.MaxReplicas), rt.readers...)
	rt.readers = slices.Grow(rt.readers[:0], len(replicas))[:len(replicas)]
	for i, report := range replicas {
		known := slices.IndexFunc(before, func(r *reader) bool { return r.Node.Name == report.Node.Name && r.Breaks == report.Breaks })
		if known >= 0 {
			rt.readers[i] = before[known]
			if last := before[known].Round; last > 0 && report.Round > last { // it reports 0 until its tree is loaded
				rt.advancedAt = d.now
			}
			before = slices.Delete(before, known, known+1)
		} else {
			rt.readers[i] = &reader{path: d.newPath()}
			d.readers[rt.readers[i].path] = rt.readers[i]
		}
		rt.readers[i].Report, rt.readers[i].near = report, d.view.Nodes.Near(report.Node)
	}
	for _, lost := range before {
		delete(d.readers, lost.path)
	}
	open := len(rt.readers) > 0
	if len(before) > 0 || open != rt.lookups.open {
		rt.moved = true
		for _, p := range []*pipe{&rt.lookups, &rt.owed, &rt.probes} {
			p.open, p.heard = open, p.sent // what the lost ones were asked holds up nothing
		}
	}
}

// bestReader chooses among a route's readers, of which there must be one. If none has
// the newest round, some probes may be answered at once by the one that is furthest on.
func (d *Dispatcher) bestReader(rt *route, probes bool) *reader {
	newest := d.view.Chain.Tip().Newest.Round()
	return slices.MinFunc(rt.readers, func(a, b *reader) int {
		order := netview.TrueFirst(a.Ready, b.Ready)
		if !probes { // of two that have been unsure, the one that was so longer ago
			order = cmp.Or(order, cmp.Compare(a.avoidedFor(d.now), b.avoidedFor(d.now)))
		}
		if a.Ready && max(a.Round, b.Round) < newest && (!probes || a.Round == b.Round) {
			// It must wait, and the leader, which built the round, will be first to have it.
			order = cmp.Or(order, netview.TrueFirst(a.Leader, b.Leader))
		}
		return cmp.Or(order, cmp.Compare(b.Round, a.Round), cmp.Compare(a.load(d.now), b.load(d.now)))
	})
}

// ask adds a request's state to a batch of lookups.
func (d *Dispatcher) ask(r *request, rt *route, p *pipe, try uint8) {
	round := d.view.Chain.Tip().Newest.Round()
	if p == &rt.probes { // replicas on slow disks may never have the newest
		round = min(round, r.decidedIn)
	}
	if len(p.tags) == 0 {
		p.reader, p.minRound = d.bestReader(rt, p == &rt.probes), round
		p.to = p.reader.Node.Name
	}
	p.minRound = min(p.minRound, round)
	if p == &rt.probes && r.probedAt == 0 && p.reader.Round >= r.decidedIn {
		r.probedAt = d.now
	}
	d.stopAsking(r) // only now, so that it counts against the one that did not answer
	p.reader.unanswered++
	r.toReader = sent{open: true, path: p.reader.path, at: d.now}
	d.push(rt, p, r, try, r.ID[:])
}

// asking reports whether a lookup for r is under way that may yet be answered.
func (d *Dispatcher) asking(r *request, rt *route) bool {
	return r.toReader.open && d.readers[r.toReader.path] != nil && !d.lost(rt, r.toReader.at)
}

// stopAsking ends the wait for r's lookup, if it has one.
func (d *Dispatcher) stopAsking(r *request) {
	if !r.toReader.open {
		return
	}
	if asked := d.readers[r.toReader.path]; asked != nil {
		asked.unanswered--
		if d.now-r.toReader.at > slowAnswer {
			asked.slowUntil = d.now + slowFor
		}
	}
	r.toReader.open = false
}

// stillLeads reports whether most of a shard's replicas are heard, so that no other is likely to lead. A leader
// that is cut off goes on for a moment, and knows nothing of the spends that its successor takes.
func (d *Dispatcher) stillLeads(rt *route) bool {
	if rt.countedAt != d.now { // refusals come in batches
		rt.countedAt, rt.followed = d.now, d.view.IsMajority(len(rt.readers), rt.shard)
	}
	return rt.followed
}
