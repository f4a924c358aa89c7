package dispatch

import (
	"math"
	"slices"

	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/proof"
)

// A follower learns that an entry is marked after its client does, and a replica that is cut off may
// never learn it. So a replica's word that an unspent state is not pending holds only as far as it has
// read the log, and its answer says how far that is. The seats' answers to a poll say how far the shard
// has accepted spends. Five seats note each mark, so any five that name nothing beyond the replica's
// log will do, and one that names too much is left out. Otherwise a replica is asked again, and waits until it has read that far.
//
// That needs no leader. If the rest of the log is lost with most of the replicas, the wait ends
// once rounds have passed the last deadline there. A state that is spent or pending waits for none of this.

// noIndex is beyond every log.
const noIndex = math.MaxUint64

// logRead is how much of its shard's log a replica had read when it answered a lookup.
type logRead struct {
	byReplica bool // if not, the shard is down, and the gateway knows only of the spends that it took itself
	shard     uint16
	end       uint64
}

// takeExtents keeps what a seat first says of the marks of a poll's shards. It may come after the poll is confirmed.
func (c *confirmer) takeExtents(seat int, m *wire.PollAnswer) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if p := c.find(m.Poll); p != nil && p.extents[seat] == nil && len(m.Extents) == len(p.Shards) {
		p.extents[seat] = m.Extents
	}
}

// covers reports whether five seats show that a replica had read every spend that its shard accepted before some polls,
// and that a round has not decided. If not, it returns the least that could do, whatever the seats that have
// yet to answer say. So two liars cannot raise that.
func (c *confirmer) covers(polls []*poll, read logRead, round uint64) (covered bool, least uint64) {
	var low, high [proof.CommitteeSize]uint64
	for seat := range low {
		low[seat], high[seat] = noIndex, noIndex
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, p := range polls {
		column := slices.Index(p.Shards, read.shard)
		if column < 0 { // the shard has been split since
			continue
		}
		for seat, extents := range p.extents {
			switch {
			case extents != nil:
				index := extents[column].Undecided(round)
				low[seat], high[seat] = min(low[seat], index), min(high[seat], index)
			case p.tree == nil || p.asked[seat]:
				low[seat] = 0
			}
		}
	}
	slices.Sort(low[:])
	slices.Sort(high[:])
	if enough := high[proof.Quorum-1]; enough != noIndex && read.end >= enough {
		return true, 0
	}
	for _, p := range polls {
		p.disputed = true
	}
	return false, low[proof.Quorum-1]
}

// mayBePending reports whether a confirmed lookup's state may have an accepted spend that its
// replica had not read. If so, the lookup is sent again, or held for the seats that have yet to answer.
func (d *Dispatcher) mayBePending(r *request, proved *Reply) bool {
	if proved.Pending || !proved.read.byReplica {
		return false
	}
	h := d.polled[r.slot]
	covered, least := d.view.confirmer.covers(h.polls, proved.read, proved.Evidence.Round())
	switch {
	case covered:
		return false
	case least != noIndex && proved.read.end < least:
		if asked := d.readers[r.toReader.path]; asked != nil && r.minIndex != 0 && d.now-r.toReader.at >= recheckEvery {
			asked.unsureAt = d.now // it gets rounds, but not the log
		}
		r.minIndex = least
		d.stopAsking(r)
		d.attend(r)
	default:
		d.hold(r, proved)
		h.hopeless = least == noIndex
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
