package dispatch

import (
	"slices"

	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/gateway/fresh"
	"keelstone.example/keelstone/internal/gateway/netview"
)

// Package fresh says why a replica's "not pending" must be checked against the seats' marks.

// logRead is how much of its shard's log an answer to a lookup accounts for.
type logRead struct {
	byReplica bool // if not, the proof was carried or came by way of a spend, and the rest is unset
	shard     uint16
	end       uint64
}

// mayBePending reports whether a confirmed lookup's state may have an accepted spend that its
// proof does not account for. If so, the lookup is sent again, or held for the seats that have yet to answer.
func (d *Dispatcher) mayBePending(r *request, proved *Reply) bool {
	awaited, noneDueBy := d.recall(r, proved.Evidence.Round())
	proved.Pending = proved.Pending || awaited
	if proved.Pending {
		return false
	}
	h, read := d.polled[r.slot], d.logReadFor(r, proved)
	covered, least := d.view.polls.Covers(h.polls, read.shard, read.end, noneDueBy)
	switch {
	case covered:
		return false
	case least != fresh.NoIndex && read.end < least:
		if asked := d.readers[r.toReader.path]; asked != nil && r.minIndex != 0 && d.now-r.toReader.at >= recheckEvery {
			asked.unsureAt = d.now // it gets rounds, but not the log
		}
		r.minIndex = least
		if !read.byReplica {
			r.minCarried = proved.Evidence.Round() + 1
		}
		d.stopAsking(r)
		d.attend(r)
	default:
		d.hold(r, proved)
		h.hopeless = least == fresh.NoIndex
		if !h.awaitsMarks {
			h.awaitsMarks, h.marksBy = true, d.now+sweepEvery
		}
		d.awaitingMarks, d.table.due[r.slot] = append(d.awaitingMarks, r.tag(probeTry)), h.marksBy
	}
	return true
}

// mayBeLoggedAgain reports whether a retry that came after its spend's deadline must not be told that it expired as of a round.
// Another gateway may have had it accepted again in between, unless the seats' marks rule that out.
func (d *Dispatcher) mayBeLoggedAgain(r *request, asOf *netview.Round) bool {
	if !r.enrolled {
		return false
	}
	_, noneDueBy := d.recall(r, asOf.Round())
	read := d.logReadFor(r, &Reply{Evidence: asOf})
	covered, _ := d.view.polls.Covers(d.polled[r.slot].polls, read.shard, read.end, noneDueBy)
	return !covered
}

// recall is for a state that is unspent as of a round. It reports whether a spend that this gateway took still
// awaits a later one. If not, it returns a round up to which no pending spend of the state can have its deadline.
//
// A log takes a second spend of a state only once its leader has applied the round that decides the first. So after
// an expiry, no other is due for ten rounds, and the expiry is confirmed with no wait for the shard's other deadlines.
// A restarted log knows nothing of the first, but it moves the cut past that.
func (d *Dispatcher) recall(r *request, round uint64) (awaited bool, noneDueBy uint64) {
	place, known := d.acceptanceOf(r.ID)
	if covered, _ := d.progress(place); !known || covered || round > d.tip.CutRound() {
		return false, round
	}
	return round < place.Deadline, max(round, place.Deadline+wire.DeadlineRounds-1)
}

// logReadFor returns how much of the log a proof accounts for. By itself, that is what its round's cut has decided.
func (d *Dispatcher) logReadFor(r *request, proved *Reply) logRead {
	if proved.read.byReplica {
		return proved.read
	}
	read := logRead{shard: d.owners[r.ID[0]].shard}
	if span, _ := d.tip.Cut.Of(read.shard); proved.Evidence.Round() == d.tip.CutRound() {
		read.end = span.Index
	}
	return read
}

// reviewMarks judges the held proofs again, as more seats may have answered.
func (d *Dispatcher) reviewMarks() {
	tags := d.awaitingMarks
	d.awaitingMarks = nil
	slices.Sort(tags)
	for _, tag := range slices.Compact(tags) {
		if r, _ := d.table.find(tag); r != nil && r.held && r.confirmed {
			d.finishLookup(r, d.unhold(r))
		}
	}
}

// attendAwaitingMarks stops waiting for seats that may never answer. Those that named more than
// the replica had read may be honest, and it may have read that by now.
func (d *Dispatcher) attendAwaitingMarks(r *request, h *polled) {
	if !h.hopeless && d.now >= h.marksBy {
		h.awaitsMarks = false
		d.unhold(r)
		d.attend(r)
	}
}
