package dispatch

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/gateway/fresh"
	"keelstone.example/keelstone/internal/gateway/netview"
)

// route is the way to one shard. Routes share no window, queue or timer, so a
// shard that is hard to reach holds up no other.
type route struct {
	shard      uint16
	reports    *netview.ShardReports // nil in the route of subtrees whose shard is not known yet
	changes    uint64                // of those, at followedAt
	followedAt Instant
	// Spends go to the leader, and the rest to the readers. owed carries the clients'
	// questions about accepted spends, which must not queue behind other lookups. probes
	// carries the gateway's own, which need only the round that decided the spend.
	spends, lookups, owed, probes pipe
	inquiry                       inquiry // the batch that has yet to be sent
	trace                         trace   // the same, with the time of the last
	carries                       carries

	leader     target  // the last that it had
	leaderSeen Instant // when it last had one
	followed   bool    // see stillLeads
	countedAt  Instant // when that was worked out
	catchingUp bool    // its leader says so
	share      share
	readers    []*reader
	advancedAt Instant // when one of those last reported a later round than before
	currentAt  Instant // when one was last seen to have the newest round
	moved      bool    // its requests are to be revisited

	// When the shard last served a request, and when the newest try that it has served was sent.
	servedAt, servedUpTo Instant
	copiedAt             Instant // when its silence last had a try sent again

	// The longest that a spend has waited for a proof from the newest round to give any.
	proofRound  uint64
	longestWait time.Duration
}

// target is a replica as a destination. If two differ, what was sent to the first
// may never be answered.
type target struct {
	name   string // empty if there is none
	term   uint64
	Breaks uint64
}

func targetOf(r netview.Report) target { return target{r.Node.Name, r.Term, r.Breaks} }

// reroute follows the newest cut and the replicas' statuses, and attends at once
// to the requests for which anything has changed.
func (d *Dispatcher) reroute() {
	tip, isolated := d.view.Chain.Tip(), d.view.Isolated()
	d.inTouch = !isolated && d.view.MayConfirm(fresh.Wait)
	d.hasSeats = !d.view.Mirror && tip.CutOf != nil && (d.inTouch || !isolated && bits.OnesCount8(seatsOf(d.view.seats())) >= honestWord)
	// A sweep looks at every shard, since nodes also go down by falling silent.
	all, moved := tip != d.tip || d.now >= d.sweepDue || isolated, false
	if tip != d.tip && tip.Roots != nil {
		d.view.carried.summitOf(tip) // a proof may have to be carried by way of this round
	}
	d.tip = tip
	for i := range tip.Cut {
		shard := &tip.Cut[i]
		rt := d.owners[shard.First]
		if rt.reports == nil || rt.shard != shard.Shard || d.owners[shard.Last] != rt {
			rt = d.routeTo(shard.Shard)
			rt.moved = true
			for subtree := int(shard.First); subtree <= int(shard.Last); subtree++ {
				d.owners[subtree] = rt
			}
		}
		if changes := rt.reports.Changes(); all || rt.moved || changes != rt.changes || d.now-rt.followedAt >= sweepEvery {
			rt.changes, rt.followedAt = changes, d.now
			d.followShard(rt, isolated)
		}
		moved = moved || rt.moved
	}
	if moved || d.tip.CutRound() >= d.soonestRound {
		d.revisit()
	}
	d.releaseHeld()
	d.attendTraces()
}

func (d *Dispatcher) followShard(rt *route, isolated bool) {
	var replicas []netview.Report
	if !isolated {
		replicas = d.view.Nodes.AppendLive(make([]netview.Report, 0, roster.MaxReplicas), rt.reports)
	}
	leader := netview.LeaderOf(replicas)
	d.followLeader(rt, targetOf(leader))
	rt.catchingUp = leader.CatchingUp
	rt.share.follow(leader, d.now)
	d.followReaders(rt, replicas)
	if rt.hasApplied(d.tip.CutRound()) {
		rt.currentAt = d.now
	}
	if isolated && !d.leaderless(rt) { // no election will bring it a leader
		rt.leaderSeen, rt.moved = d.now-electionWait-1, true
	}
}

func (d *Dispatcher) routeTo(shard uint16) *route {
	for _, rt := range d.routes {
		if rt.shard == shard {
			return rt
		}
	}
	rt := &route{
		shard: shard, reports: d.view.Nodes.Shard(shard), leaderSeen: d.now,
		advancedAt: d.now, currentAt: d.now, servedAt: d.now, servedUpTo: d.now, copiedAt: d.now,
		spends:  pipe{window: spendWindow, maxBatch: wire.MaxEntrySpends},
		lookups: pipe{window: lookupWindow, maxBatch: maxLookupBatch, path: d.newPath()},
		owed:    pipe{window: owedWindow, maxBatch: maxLookupBatch, path: d.newPath()},
		probes:  pipe{window: owedWindow, maxBatch: maxLookupBatch, path: d.newPath()},
	}
	d.routes = append(d.routes, rt)
	return rt
}

func (d *Dispatcher) newPath() uint32 {
	d.paths++
	return d.paths
}

// followLeader points a route's spends, of which none is batched, at a leader or at nobody.
func (d *Dispatcher) followLeader(rt *route, leader target) {
	p, wasOpen := &rt.spends, rt.spends.open
	p.open = leader.name != ""
	rt.moved = rt.moved || p.open != wasOpen
	if !p.open {
		return
	}
	rt.leaderSeen = d.now
	// A leader that was only slow to report keeps its path, and is sent nothing twice.
	if leader != rt.leader {
		rt.leader, rt.moved = leader, true
		p.path, p.heard, p.waiting, p.cloggedAt = d.newPath(), p.sent, nil, 0
	}
}

// revisit attends to the requests whose route has moved, or whose round has come.
// The oldest go first, so that no wait grows by more than it must.
func (d *Dispatcher) revisit() {
	type found struct {
		born Instant
		slot uint32
	}
	var due []found
	round := d.tip.CutRound()
	d.soonestRound = noRound
	for slot, sink := range d.table.sinks {
		if sink == nil {
			continue
		}
		r := d.table.at(uint32(slot))
		if r.awaited <= round || d.owners[r.ID[0]].moved {
			due = append(due, found{r.Born, r.slot})
		} else {
			d.soonestRound = min(d.soonestRound, r.awaited)
		}
	}
	for _, rt := range d.routes {
		rt.moved = false
	}
	slices.SortStableFunc(due, func(a, b found) int { return cmp.Compare(a.born, b.born) })
	for _, f := range due {
		if d.table.sinks[f.slot] != nil { // it may have ended with the spend that it had joined
			d.attend(d.table.at(f.slot))
		}
	}
}

// awaitRound has a request attended to as soon as a round's cut is known.
func (d *Dispatcher) awaitRound(r *request, round uint64) {
	r.awaited, d.soonestRound = round, min(d.soonestRound, round)
}
