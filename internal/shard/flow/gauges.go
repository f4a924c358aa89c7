package flow

import (
	"math"
	"slices"
	"time"

	"keelstone.example/keelstone/proof"
)

const (
	// PulseEvery is how often a replica measures its health.
	PulseEvery = 125 * time.Millisecond
	// floodMemory outlasts a change of leader.
	floodMemory = 1500 * time.Millisecond
	// throughputDecay is what a round, or a second of short ones, leaves of the rate that earlier ones showed.
	throughputDecay = 0.9
	// A load is raised while rounds hold raisedLoad times what they have over lastingRounds, or as many seconds.
	// They have fallen while they hold fallenLoad times that.
	raisedLoad, fallenLoad, lastingRounds = 1.5, 0.75, 60
	// maxDoubt is how far an honest seat may be. Beyond that, a replica is cut off from three.
	maxDoubt = time.Second
	// nearTrip is the longest round trip to a seat that is near: one in the same site, as a rule.
	nearTrip = 5 * time.Millisecond
	// usualPulses is about how many round trips make the usual one.
	usualPulses = 32
	// honestOfFive is how many of any five seats are honest.
	honestOfFive = 2*proof.Quorum - proof.CommitteeSize
)

// Gauges are what every replica keeps measuring, so that a new leader starts
// with them, and a follower can say how it would do.
type Gauges struct {
	throughput float64        // about the most weight a second that recent rounds held
	latest     float64        // what the last few held
	lasting    float64        // its average over lastingRounds
	busyRounds int            // in a row, with more than a light load
	applied    []appliedRound // the newest first
	others     others
	surge      surge
	floodedAt  time.Duration // the shard's leader last refused spends; 0 if it has not
	seats      [proof.CommitteeSize]roundTrip
	syncs      [proof.CommitteeSize]syncs
	sequencer  roundTrip
	catchUp    catchUp
}

type appliedRound struct {
	weight int
	at     time.Duration
}

// syncs is what a seat says that its disks take.
type syncs struct{ mark, step time.Duration }

// roundTrip is the time to one node and back.
type roundTrip struct {
	latest, previous time.Duration
	usual            time.Duration // the average of the last few seconds
	jitter           time.Duration // and of the change from each to the next
	answered         time.Duration // when the newest probe that it has answered was sent
}

func (r *roundTrip) note(sent, now time.Duration) {
	if r.answered < sent && sent <= now {
		r.latest, r.previous, r.answered = now-sent, r.latest, sent
		if r.previous == 0 {
			r.usual = min(r.latest, PulseEvery)
			return
		}
		// The bounds keep one stall from outweighing all else.
		r.usual += min(r.latest-r.usual, PulseEvery) / usualPulses
		r.jitter += (min((r.latest-r.previous).Abs(), PulseEvery/2) - r.jitter) / usualPulses
	}
}

// time ignores one slow answer.
func (r roundTrip) time() time.Duration { return min(r.latest, r.previous) }

// NoteRound takes the weight of each round that is applied. It averages three, or three seconds of short ones,
// since one that follows a late or a missed round holds the spends of both.
func (g *Gauges) NoteRound(weight int, roundLength, now time.Duration) {
	part := roundLength.Seconds() / atLeastASecond(roundLength).Seconds()
	count := int(math.Ceil(3 / part))
	g.applied = append(g.applied, make([]appliedRound, count-len(g.applied))...)
	sum := weight
	for _, earlier := range g.applied[:count-1] {
		sum += earlier.weight
	}
	took := max(now-g.applied[count-1].at, time.Duration(count)*roundLength)
	if !g.CatchingUp(now) { // the rounds around an outage are small for want of time, and not of capacity
		g.throughput *= math.Pow(throughputDecay, part)
	}
	g.latest = float64(sum) / took.Seconds()
	g.throughput = max(g.latest, g.throughput)
	switch {
	case g.surge.lasts(now) && g.throughput > g.lasting: // a long surge does not become the usual load
	case g.throughput < lightLoad:
		g.busyRounds, g.lasting = 0, g.throughput
	case g.busyRounds < len(g.applied): // a load that has just begun has nothing to be compared with
		g.busyRounds, g.lasting = g.busyRounds+1, g.throughput
	default:
		g.lasting += (g.throughput - g.lasting) * part / lastingRounds
	}
	copy(g.applied[1:], g.applied)
	g.applied[0] = appliedRound{weight, now}
}

// Raised reports whether rounds hold far more than usual. A leader that just keeps up with that is slower than an idle follower.
func (g *Gauges) Raised() bool { return g.throughput > raisedLoad*g.lasting }

// NoteFlood takes the word of the shard's leader, or its own, that it is refusing spends.
func (g *Gauges) NoteFlood(now time.Duration) {
	g.floodedAt = now
	g.noteRefusal(now)
}

// Flooded reports whether the shard's leader has just refused spends.
func (g *Gauges) Flooded(now time.Duration) bool {
	return g.floodedAt != 0 && now-g.floodedAt <= floodMemory
}

// NoteEcho takes a certifier's answer to a probe.
func (g *Gauges) NoteEcho(seat int, sent, now time.Duration) { g.seats[seat].note(sent, now) }

// NotePulse takes the sequencer's answer to a probe.
func (g *Gauges) NotePulse(sent, now time.Duration) { g.sequencer.note(sent, now) }

// ForgetSequencer follows a change of sequencer. The last may have gone for being slow, and
// a leader that took the next to be as far away would skip its first rounds.
func (g *Gauges) ForgetSequencer() { g.sequencer = roundTrip{} }

// RoundTrip is the time to one seat and back, when it last answered.
func (g *Gauges) RoundTrip(seat int) time.Duration { return g.seats[seat].time() }

// Grace is how long a seat counts as present after a probe that it has answered was sent. A near one gets none, so each
// spend waits for a probe of its own, which takes no longer than its screening. To ask a far one would add a
// round trip to every proof, and a busy leader with a backlog has no time for more probes. A seat then
// counts until its next answer is overdue, which allows for one late probe.
func (g *Gauges) Grace(seat int, now time.Duration) time.Duration {
	behind := g.throughput >= lightLoad && (g.CatchingUp(now) || g.Flooded(now))
	if trip := g.RoundTrip(seat); behind || trip > nearTrip {
		return trip + 2*PulseEvery
	}
	return 0
}

// NoteSyncs takes a seat's word of how long it takes to sync a mark, and a step. It is believed
// up to maxDoubt, since a disk that takes longer cannot carry the load, and spends must then be refused.
func (g *Gauges) NoteSyncs(seat int, mark, step time.Duration) {
	g.syncs[seat] = syncs{min(max(mark, 0), maxDoubt), min(max(step, 0), maxDoubt)}
}

// Distance is what the smallest step takes: the time to five seats' disks and back. A write waits for the sync
// before its own. Two liars can make it that of the slowest honest seat, as they could by being slow, and no more.
func (g *Gauges) Distance() time.Duration {
	return nth(proof.Quorum, func(seat int) time.Duration { return g.RoundTrip(seat) + 2*g.syncs[seat].step })
}

// markDistance is the same for a mark.
func (g *Gauges) markDistance() time.Duration {
	return nth(proof.Quorum, func(seat int) time.Duration { return g.RoundTrip(seat) + 2*g.syncs[seat].mark })
}

// Unanswered is how long the oldest probe that five seats have not answered has waited.
func (g *Gauges) Unanswered(now time.Duration) time.Duration {
	return g.unanswered(proof.Quorum, now)
}

// bareQuorum reports whether just five seats answer, so that every step waits for the slowest.
func (g *Gauges) bareQuorum(now time.Duration) bool {
	return g.unanswered(proof.Quorum+1, now)-g.Unanswered(now) > maxDoubt
}

func (g *Gauges) unanswered(seats int, now time.Duration) time.Duration {
	return nth(seats, func(seat int) time.Duration { return max(now-g.seats[seat].answered-PulseEvery, 0) })
}

// Reach is the time to five seats and back, counting probes that are overdue. Two liars
// can make it that to the third or to the fifth honest seat, as they choose for each replica.
// doubt is how much of it may be their doing.
func (g *Gauges) Reach(now time.Duration) (reach, doubt time.Duration) {
	to := func(seats int) time.Duration { return max(nth(seats, g.RoundTrip), g.unanswered(seats, now)) }
	reach = to(proof.Quorum)
	return reach, min(reach-to(honestOfFive), maxDoubt)
}

// UsualReach is Reach on average. It shows a machine that is often held up for a moment, which Reach is made to ignore.
func (g *Gauges) UsualReach() (reach, doubt time.Duration) {
	usual := func(seat int) time.Duration { return g.seats[seat].usual }
	reach = nth(proof.Quorum, usual)
	return reach, reach - nth(honestOfFive, usual)
}

// Jitter is how much the round trips to five seats or more vary, on average.
func (g *Gauges) Jitter() time.Duration {
	return nth(honestOfFive, func(seat int) time.Duration { return g.seats[seat].jitter })
}

// nth is the nth lowest of the seats' times. Two liars cannot take the third to fifth outside the honest ones'.
func nth(n int, of func(seat int) time.Duration) time.Duration {
	var times [proof.CommitteeSize]time.Duration
	for seat := range times {
		times[seat] = of(seat)
	}
	slices.Sort(times[:])
	return times[n-1]
}
