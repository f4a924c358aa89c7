package dispatch

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/gateway/fair"
	"keelstone.example/keelstone/internal/gateway/netview"
)

// A leader that is offered too much tells the gateways what share of new spends to refuse.
// Such a refusal takes none of the leader's time, and falls on the callers who send most (package fair).

const (
	// spareFor is long enough for a flood to be cut down, and for the queue that it left to go.
	spareFor = 3 * time.Second
	// Lookups are refused in the same share, since they come with the spends and take the same
	// processors. But replicas that answer within idleLookup have time to spare, and get them all.
	idleLookup = 10 * time.Millisecond
)

// share is a route's part in that.
type share struct {
	parts           uint16 // of wire.WholeShare
	spends, lookups lottery
	lookupTook      time.Duration // the latest to be answered
	withheld        uint32        // spends refused that the leader has not heard of
}

func (s *share) follow(leader netview.Report, now Instant) {
	s.parts = leader.Share(now)
}

func (s *share) cut() float64 { return float64(s.parts) / wire.WholeShare }

// lottery picks a share of one kind of request.
type lottery struct {
	crowd fair.Crowd
	owed  float64 // the part of a refusal that is carried over to the next
}

// draw reports whether a request that has just arrived falls in the share.
func (l *lottery) draw(now Instant, level fair.Level, share float64) bool {
	l.crowd.Add(now, level, 1)
	l.owed += l.crowd.Cut(level, share)
	if l.owed < 1 {
		return false
	}
	l.owed--
	return true
}

// withholds reports whether a request that has just arrived falls in the share that its shard refuses.
func (d *Dispatcher) withholds(r *request, rt *route, p *pipe) bool {
	s := &rt.share
	switch {
	case !r.justArrived(p) || !p.open:
		return false
	case r.Lookup:
		if s.lookupTook > overloadQueueWait && slices.ContainsFunc(rt.readers, (*reader).swampedLeader) {
			d.view.swampedAt.Store(int64(d.now)) // the replicas may just keep up with a flood of lookups, and leave no cores for spends
		}
		return s.lookupTook > idleLookup && s.lookups.draw(d.now, r.Place.Level, s.cut())
	case !s.spends.draw(d.now, r.Place.Level, s.cut()) || r.Place.Light: // a leader in a flood refuses nearly everything now and then
		return false
	}
	s.withheld++
	return true
}

// swampedLeader reports whether even the leader, which is spared, has more than a batch of lookups to answer.
func (r *reader) swampedLeader() bool { return r.Leader && r.unanswered > maxLookupBatch }

// triesAgain takes a leader's refusal for overload, and reports whether the spend is to be sent again. A leader
// knows no callers, so it refuses anyone's spends until the gateways have cut down those who flood it.
func (d *Dispatcher) triesAgain(r *request) bool {
	d.noteShortage(r)
	stuck := d.now-d.owners[r.ID[0]].servedAt > spareFor // its client might give up first, and not know
	return r.Place.Light && d.now-r.Born < spareFor && !stuck
}

func (d *Dispatcher) noteShortage(r *request) { d.view.refusedAt[r.ID[0]].Store(int64(d.now)) }

// allShort reports whether the gateway has no room, or no shard has.
func (d *Dispatcher) allShort() bool {
	_, all := d.view.ShardsRefuse(d.now)
	return all || d.view.Full.Load()
}

// ShardsRefuse reports whether some shard has just had no room for a request, and whether all have.
func (v *View) ShardsRefuse(now Instant) (some, all bool) {
	return v.ShardsRefusedSince(now - recheckEvery)
}

// ShardsRefusedSince is ShardsRefuse for any length of time.
func (v *View) ShardsRefusedSince(since Instant) (some, all bool) {
	justNow := func(at *atomic.Int64) bool { return at.Load() != 0 && Instant(at.Load()) > since }
	cut, short := v.Chain.Tip().Cut, 0
	for i := range cut {
		for subtree := int(cut[i].First); subtree <= int(cut[i].Last); subtree++ {
			if justNow(&v.refusedAt[subtree]) {
				short++
				break
			}
		}
	}
	return short > 0 || justNow(&v.swampedAt), short > 0 && short == len(cut)
}

// promptly is how soon some spend is accepted, unless the shards or the way to them are in trouble.
const promptly = 400 * time.Millisecond

func (d *Dispatcher) noteAccepted(r *request) {
	if at := &d.view.promptAt; d.now-r.Born < promptly && at.Load() != int64(d.now) {
		at.Store(int64(d.now))
	}
}

// Stuck reports whether no spend has just been accepted promptly.
func (v *View) Stuck(now Instant) bool { return now-Instant(v.promptAt.Load()) > promptly }

// CatchingUp reports whether a shard's leader says that it is working off the backlog of an outage, or no shard has one.
func (v *View) CatchingUp() bool {
	leaders := v.Nodes.Live(func(r *netview.Report) bool { return r.Leader })
	return len(leaders) == 0 || slices.ContainsFunc(leaders, func(r netview.Report) bool { return r.CatchingUp })
}

// ShardsWait returns how long a new spend would queue at over half of the shards.
func (v *View) ShardsWait() time.Duration {
	leaders := v.Nodes.Live(func(r *netview.Report) bool { return r.Leader })
	if len(leaders) == 0 {
		return 0
	}
	slices.SortFunc(leaders, func(a, b netview.Report) int { return cmp.Compare(a.Wait, b.Wait) })
	return leaders[(len(leaders)-1)/2].Wait
}
