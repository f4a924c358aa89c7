package promises

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

const (
	deadlineRounds = 10
	// noticeRounds is how long after its deadline a client may hear of an
	// expiry, even with AllowKnown. A round closes while up to three before it are uncertified.
	noticeRounds = 4
)

type position struct {
	shard uint16
	index uint64
}

// entry is what acceptances say about one position in a shard's log.
type entry struct {
	term  uint64
	round uint64 // that took its spends; 0 if none is known to have
	// certifiedIn is the rounds that results name. After a loss, a result may
	// have the old log's position beside the new log's round.
	certifiedIn []uint64
	sentAgain   bool  // one of its spends was certified from a later log
	logEnd      int64 // see Options.logEnd
	freshAt     int64 // when the last of its fresh spends was sent
}

// acceptedLog is the shards' logs, as far as acceptances reveal them.
//
// A gateway sends a spend again after a failover, which would hide its loss.
// But a round takes a prefix of each log, so the loss shows all the same: the
// position comes back with another term, or its round is out of order.
type acceptedLog struct {
	entries    map[position]*entry
	promisedAt map[uint64]int64 // when each deadline was first named
	tooLateAt  map[uint64]int64 // when each last round was first refused
	doubts     []doubt
	// longestWait stands for the spends that are in no doubt.
	longestWait map[cohort]wait
}

// doubt is an accepted spend whose result did not show it certified in time.
type doubt struct {
	position
	id, payload Hash
	deadline    uint64
	outcome     string
	proven      bool
	revived     bool // its client had the proof of its expiry, and then that of a later round which has the state
	fresh       bool
	// Its client waited until endedAt or, if that is zero, until its history ended.
	sentAt, acceptedAt, endedAt, waitedUntil int64
}

// noteAcceptance needs mu.
func (c *Checker) noteAcceptance(q *request) {
	a, r := q.accepted, q.result
	at := position{a.Shard, a.Index}
	e, logEnd := c.log.entries[at], c.options.logEnd(a.Shard, a.At)
	if e == nil {
		e = &entry{term: a.Term, logEnd: logEnd}
		c.log.entries[at] = e
	}
	e.logEnd = min(e.logEnd, logEnd) // the earliest sight of it counts, whichever request ends first
	if q.sent.Kind == "fresh" {
		e.freshAt = max(e.freshAt, q.sent.At)
	}
	if e.term != a.Term {
		c.broke(Lost, "position %d of shard %d was accepted in terms %d and %d", at.index, at.shard, e.term, a.Term)
	}
	keepEarliest(c.log.promisedAt, a.Deadline, a.At)
	if r.Outcome == certified && r.Round <= a.Deadline {
		e.noteCertified(r.Round)
		if k := (cohort{a.Deadline, q.sent.At / cohortTime.Microseconds()}); r.At > c.log.longestWait[k].endedAt {
			c.log.longestWait[k] = wait{q.sent.StateID, q.sent.At, r.At}
		}
	} else {
		outcome := r.Outcome
		if q.toldOfExpiry() {
			outcome = expired
		}
		_, proven := q.claim()
		c.log.doubts = append(c.log.doubts, doubt{
			position: at, id: q.sent.StateID, payload: q.spend().payload(), deadline: a.Deadline, outcome: outcome, proven: proven, revived: r.Revived,
			fresh: q.sent.Kind == "fresh", sentAt: q.sent.At, acceptedAt: a.At, endedAt: r.At, waitedUntil: max(r.At, q.abandonedAt),
		})
	}
	for _, pause := range c.options.Pauses {
		if q.sent.Kind == "fresh" && pause.holds(q.sent.At, a.At, c.options.ClockSkew) {
			c.broke(Paused, "%v was sent and accepted while rounds should have been paused", q)
		}
	}
}

func (e *entry) noteCertified(round uint64) {
	if !slices.Contains(e.certifiedIn, round) {
		e.certifiedIn = append(e.certifiedIn, round)
	}
}

// noteTaken takes a round that has one of an entry's spends.
func (c *Checker) noteTaken(at position, round uint64) {
	if e := c.log.entries[at]; c.outlivedLog(at, round) {
		e.sentAgain = true
	} else if e.round == 0 {
		e.round = round
	} else if e.round != round {
		c.broke(Lost, "the spends at position %d of shard %d are in rounds %d and %d", at.index, at.shard, e.round, round)
	}
}

func (l *acceptedLog) lastDeadline() (last uint64) {
	for _, d := range l.doubts {
		last = max(last, d.deadline)
	}
	return last
}

// checkTooLate requires that a last round was refused only when it was under ten rounds away.
func (c *Checker) checkTooLate() {
	for last, at := range c.log.tooLateAt {
		if last < deadlineRounds {
			continue
		}
		if h, ok := c.headers[last-deadlineRounds+1]; ok && h.Time*1000 > at+c.options.ClockSkew.Microseconds() {
			c.broke(Verdict, "the last round %d was refused as too late %d ms before round %d closed", last, h.Time-at/1000, h.Round)
		}
	}
}

// checkAccepted runs once the read-back has added what it can.
func (c *Checker) checkAccepted(seen sightings) {
	for deadline, at := range c.log.promisedAt {
		if deadline <= deadlineRounds {
			continue
		}
		if h, ok := c.headers[deadline-deadlineRounds]; ok && h.Time*1000 > at+c.options.ClockSkew.Microseconds() {
			c.broke(Deadline, "the deadline %d was named %d ms before round %d closed", deadline, h.Time-at/1000, h.Round)
		}
	}
	c.log.endLogsByTerm()
	for at, e := range c.log.entries {
		if e.freshAt > e.logEnd { // a term that goes on would have all its spends excused
			c.broke(Lost, "term %d of shard %d took a new spend at position %d after that log was lost", e.term, at.shard, at.index)
		}
		for _, round := range e.certifiedIn {
			c.noteTaken(at, round)
		}
	}
	var missed []doubt
	for _, d := range c.log.doubts {
		switch s := c.parts[d.id[0]].states[d.id]; {
		case s.bound && s.round <= d.deadline && d.outcome != expired && c.outlivedLog(d.position, s.round):
			c.noteTaken(d.position, s.round) // from the new log, where a rival may come first
		case s.bound && s.round <= d.deadline && s.payload != d.payload:
			c.broke(Lost, "state %v was accepted with payload %v, and a rival took it in round %d", d.id, d.payload, s.round)
		case s.bound && s.round <= d.deadline && d.outcome == expired:
			c.broke(FalseExpiry, "state %v was called expired, and is certified in round %d", d.id, s.round)
		case s.bound && s.round <= d.deadline:
			c.noteTaken(d.position, s.round)
		case s.bound || s.unspentBelow > d.deadline || d.outcome == expired:
			missed = append(missed, d)
		}
	}
	covered := c.checkLogOrder()
	for _, d := range missed {
		c.checkMissed(d, covered[d.position], seen)
	}
}

// checkLogOrder checks that terms and rounds rise along each log. It returns,
// for each position, a round whose cut had reached it, or 0 if none is known.
func (c *Checker) checkLogOrder() map[position]uint64 {
	positions := slices.SortedFunc(maps.Keys(c.log.entries), func(a, b position) int {
		return cmp.Or(cmp.Compare(a.shard, b.shard), cmp.Compare(b.index, a.index))
	})
	covered := make(map[position]uint64, len(positions))
	var later entry // the nearest term and round further along the log
	for i, at := range positions {
		e := c.log.entries[at]
		if i == 0 || at.shard != positions[i-1].shard {
			later = *e
		}
		if e.logEnd != later.logEnd { // a new log's rounds say nothing of the lost one, but its terms are higher
			later.round = 0
		}
		if e.term > later.term || e.round > later.round && later.round != 0 {
			c.broke(Lost, "position %d of shard %d has term %d and round %d, and a later one has term %d and round %d",
				at.index, at.shard, e.term, e.round, later.term, later.round)
		}
		later = entry{term: e.term, round: cmp.Or(e.round, later.round), logEnd: e.logEnd}
		covered[at] = later.round
		if e.sentAgain && later.round != 0 {
			c.broke(Lost, "round %d passed by a spend at position %d of shard %d before that log was lost", later.round, at.index, at.shard)
		}
	}
	return covered
}

// checkMissed judges an accepted spend that is not in any round up to its deadline.
func (c *Checker) checkMissed(d doubt, coveredBy uint64, seen sightings) {
	waitsFrom := max(c.deadlineCame(seen, d.deadline), d.sentAt) // a retry may be sent after its deadline
	notice, known := c.headers[d.deadline+noticeRounds]
	late := known && d.endedAt > notice.Time*1000+c.options.ClockSkew.Microseconds()
	if late && d.outcome == expired { // rounds at their usual pace leave this long, but those that catch up can leave no time at all
		late = c.since(waitsFrom, d.endedAt) > (noticeRounds-1)*time.Duration(c.network.RoundLength)
	}
	readmitted := d.outcome == certified || d.outcome == conflict
	if !c.lostBefore(d.position, d.deadline) {
		c.report.Missed[d.deadline]++
		c.checkShardWasDown(d)
	} else if d.revived && d.proven && c.since(waitsFrom, d.endedAt) <= noticeTime {
		// Its client was told in time. But another try had reached the new log, so "expired" would have been wrong.
		readmitted, late = false, false
	}
	switch {
	case coveredBy != 0 && coveredBy <= d.deadline:
		c.broke(Lost, "state %v was accepted at position %d of shard %d with deadline %d, and round %d passed it by",
			d.id, d.index, d.shard, d.deadline, coveredBy)
	case (late || readmitted) && !c.options.GatewaysLost:
		c.broke(Unanswered, "state %v missed its deadline, round %d, and its client was not told in time; the outcome was %s", d.id, d.deadline, d.outcome)
	}
}
