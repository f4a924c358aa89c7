package dispatch

import "time"

// Every message wakes threads at both ends, which costs more than several spends. So requests gather twice:
//
//   - In the host's inbox, until GatherUntil. At a busy gateway, lookups then leave just before the poll that confirms them.
//   - A new spend then waits here for its shard's next beat, as its leader would keep it until then anyway (package beat).

const (
	// fullBatch spends leave without waiting for the beat. Their message costs little for each, and at a
	// high rate a whole gap's spends would come to the leader, and their proofs back, in one burst.
	fullBatch = 128
	// Spends are sent to arrive this long before their beat, and a further share of its gap.
	// One that is late waits for the next beat, so the long gaps leave more room.
	// The times are rounded to it, so that shards whose beats are close share a wake-up.
	beatMargin, marginsPerGap = 2 * time.Millisecond, 16

	// BatchWait is how long a request waits in the inbox of a gateway that is not busy.
	BatchWait = 2 * time.Millisecond
	// A dispatcher is busy while it keeps a shard's beats, or after busyBatch requests have come together.
	busyBatch = 16
	// fullInbox requests have nothing to gain by waiting for more.
	fullInbox = 2048
	// Nor have fullOfLookups, if most are lookups. Those meet no beat, and a reader that
	// keeps a window of them open sends no more until it has answers.
	fullOfLookups = 256
)

// gathering is where a spend stands with its beat. Only a first try waits for one.
type gathering uint8

const (
	ungathered gathering = iota
	awaitingBeat
	pastBeat
)

// gatherer holds one shard's new spends until its next beat.
type gatherer struct {
	tags     []uint64
	sendAt   Instant // for the next beat; zero while it keeps none
	lastUsed Instant
	prompt   bool // the next message has a spend whose client waits for the acceptance
}

// nextSend returns when spends must next leave to meet a beat of a leader's, or zero if it keeps none.
func (d *Dispatcher) nextSend(rt *route) Instant {
	grid, now := d.view.Nodes.Beats(rt.leader.name), d.now
	if grid.IsZero() {
		return 0
	}
	for at, gap := grid.Next(now); ; at, gap = grid.Next(at) {
		if send := (at - beatMargin - gap/marginsPerGap).Round(beatMargin); send > now {
			return send
		}
	}
}

// gathers reports whether a spend waits for its shard's beat.
func (d *Dispatcher) gathers(r *request, rt *route) bool {
	g := &rt.spends.gatherer
	if r.gathering != ungathered || !rt.spends.open {
		return r.gathering == awaitingBeat
	}
	if len(g.tags) == 0 && (g.sendAt == 0 || g.sendAt < r.Born) && g.lastUsed != d.now {
		g.sendAt = d.nextSend(rt)
	}
	g.lastUsed = d.now
	if g.sendAt == 0 || r.Prompt {
		r.gathering = pastBeat
		return false
	}
	r.gathering, g.tags = awaitingBeat, append(g.tags, r.tag(probeTry))
	return true
}

// keepBeat lets a shard's gathered spends go, if their beat has come or they fill a batch.
func (d *Dispatcher) keepBeat(rt *route) {
	g := &rt.spends.gatherer
	if g.sendAt == 0 {
		return
	}
	due := d.now >= g.sendAt
	if due || len(g.tags) >= fullBatch {
		for _, tag := range g.tags {
			if r, _ := d.table.find(tag); r != nil {
				r.gathering = pastBeat
				d.attend(r)
			}
		}
		g.tags = g.tags[:0]
	}
	if due {
		g.sendAt = 0
		if d.now-g.lastUsed < d.view.round { // or a spend could sit in the inbox through the next beat
			g.sendAt = d.nextSend(rt)
		}
	}
	if g.sendAt != 0 {
		d.nextBeat = min(d.nextBeat, g.sendAt)
	}
	if len(g.tags) > 0 {
		d.flushDue = min(d.flushDue, g.sendAt)
	}
}

// GatherUntil returns until when the host may keep new requests. Any other call may change it.
// If it has passed, a request waits for BatchWait. The host also submits what it has before each Sweep.
func (d *Dispatcher) GatherUntil() Instant {
	if d.nextBeat == never && d.now >= d.busyUntil {
		return d.now
	}
	beforePoll := d.view.polls.EnrolBy(d.now)
	return min(d.nextBeat, beforePoll, d.now+d.timing.BusyBatchWait)
}

// NextBeat returns when spends next leave to meet a beat, which is never while no busy shard keeps any.
func (d *Dispatcher) NextBeat() Instant { return d.nextBeat }

// InboxWait is called for each request that joins a host's inbox. If that changes when
// the inbox is to be submitted, it returns how long after the request's birth.
func InboxWait(inbox []Submission, gatherUntil Instant) (wait time.Duration, changed bool) {
	newest := &inbox[len(inbox)-1]
	left := gatherUntil - newest.Born
	switch {
	case len(inbox) == fullInbox, len(inbox) == fullOfLookups && FullOfLookups(inbox), newest.Prompt && left > BatchWait:
		return max(inbox[0].Born+BatchWait-newest.Born, 0), true
	case len(inbox) > 1:
		return 0, false
	case left > 0:
		return left, true
	}
	return BatchWait, true
}

// FullOfLookups reports whether lookups filled an inbox, which then did not wait for GatherUntil.
func FullOfLookups(inbox []Submission) bool {
	if len(inbox) < fullOfLookups {
		return false
	}
	lookups := 0
	for i := range fullOfLookups {
		if inbox[i].Lookup {
			lookups++
		}
	}
	return 2*lookups > fullOfLookups
}
