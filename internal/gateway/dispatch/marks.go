package dispatch

import (
	"slices"

	"keelstone.example/keelstone/internal/gateway/fresh"
)

// Package fresh says why a replica's "not pending" must be checked against the seats' marks.

// logRead is how much of its shard's log a replica had read when it answered a lookup.
type logRead struct {
	byReplica bool // if not, the shard is down, and the gateway knows only of the spends that it took itself
	shard     uint16
	end       uint64
}

// mayBePending reports whether a confirmed lookup's state may have an accepted spend that its
// replica had not read. If so, the lookup is sent again, or held for the seats that have yet to answer.
func (d *Dispatcher) mayBePending(r *request, proved *Reply) bool {
	if proved.Pending || !proved.read.byReplica {
		return false
	}
	h := d.polled[r.slot]
	covered, least := d.view.polls.Covers(h.polls, proved.read.shard, proved.read.end, proved.Evidence.Round())
	switch {
	case covered:
		return false
	case least != fresh.NoIndex && proved.read.end < least:
		if asked := d.readers[r.toReader.path]; asked != nil && r.minIndex != 0 && d.now-r.toReader.at >= recheckEvery {
			asked.unsureAt = d.now // it gets rounds, but not the log
		}
		r.minIndex = least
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
