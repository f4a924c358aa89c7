package flow

import (
	"cmp"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
)

// A slow leader looks like an overloaded shard, and nothing here tries to tell
// them apart. A change of leader is cheap, so a leader whose work is late lets a
// follower try. It then rests. Once every replica has had its try the cause must
// be the load, and the last keeps the lead until another's rest is over.
const (
	// latePulses is how many more pulses must find the work late than in time.
	latePulses = 5
	// A leader gives way to a follower whose cost has been this much lower for costPulses.
	costMargin = 100 * time.Millisecond
	costPulses = 3
	// One that has kept up with every follower for soundPulses was not made slow by
	// the lead itself, so it gives way even to a follower that rests.
	soundPulses = 8
	// costDecay is what a pulse leaves of a follower's worst cost, so that one that flaps is not trusted.
	costDecay = 0.9
	// healthMemory is how long a follower's word counts.
	healthMemory = 4 * PulseEvery

	// Each replica's own rest doubles while it keeps failing. One for the whole shard
	// would be run up by a flood, and a leader that sickened later would keep the lead.
	firstRest, longestRest = 30 * time.Second, 4 * time.Minute
	// homeAfter is how long all must be well before the preferred replica leads again.
	homeAfter = 20 * time.Second

	// Once a spend has used so many of its rounds, a leader yields even to a follower
	// that rests. Two rounds later, a follower takes the lead without being asked.
	// Either gives the leader some rounds first, since it may have inherited the spend.
	// Those must be certified ones, or changes of sequencer could keep any from being made.
	urgentRounds, graceRounds = 5, 2
)

// Lead decides when the lead should move. It lasts as long as its replica.
type Lead struct {
	costs     [costPulses]time.Duration // its own, the newest first
	worstCost time.Duration
	rest      time.Duration
	restUntil time.Duration

	leader            string
	since             time.Duration // that leader has led
	sinceRound, round uint64        // the newest certified then, and now
	followers         [roster.MaxReplicas]follower
	late              int           // pulses
	sound             int           // pulses at which no follower was better
	wellSince         time.Duration // the preferred replica could have led, and no work was late
}

type follower struct {
	wire.Health
	until time.Duration
}

// NotePulse takes who leads, the newest certified round, and this replica's time to sync and to reach five seats.
func (l *Lead) NotePulse(leader string, round uint64, cost, now time.Duration) {
	copy(l.costs[1:], l.costs[:])
	l.costs[0], l.worstCost = cost, max(cost, time.Duration(costDecay*float64(l.worstCost)))
	l.round = round
	if leader != l.leader {
		if l.late == latePulses { // it was deposed while failing
			l.startRest(now)
		}
		l.leader, l.since, l.sinceRound = leader, now, round
		l.late, l.sound, l.wellSince = 0, 0, now
	}
}

// Resting reports whether this replica failed as leader not long ago.
func (l *Lead) Resting(now time.Duration) bool { return now < l.restUntil }

// Health is what a follower tells its leader.
func (l *Lead) Health(ready bool, now time.Duration) *wire.Health {
	return &wire.Health{Ready: ready, Resting: l.Resting(now), Cost: l.worstCost}
}

// NoteFollower takes a follower's word.
func (l *Lead) NoteFollower(replica int, h wire.Health, now time.Duration) {
	l.followers[replica] = follower{h, now + healthMemory}
}

// Reason is why the lead moves. It is a metric's label.
type Reason string

// The reasons.
const (
	Stay      Reason = ""
	WorkLate  Reason = "late"
	Slower    Reason = "slower"
	GoingHome Reason = "preferred"
	TakenOver Reason = "taken"
)

// Work is how a leader's work stands.
type Work struct {
	Unready    bool       // its tree lags, or it is still reading its log
	Behind     Bottleneck // the stage that is, if any
	Missed     int        // slices in a row that no round took any of
	RoundsUsed int        // by the oldest spend
	Saturated  bool       // see Controller.Saturated; rests are then never overruled
	// OthersLate says that most other shards are late too. Lateness is then no fault of the leader's.
	OthersLate bool
	// Doubt is how much of the leader's cost two lying seats may have added.
	Doubt time.Duration
}

// Late reports whether the work is late in a way that another leader's might not be.
// Anyone may miss one round, and memory runs short because certification is slow.
func (w Work) Late() bool {
	stageBehind := w.Behind != NoBottleneck && w.Behind != MemoryShort
	return w.Unready || w.Missed > 1 || stageBehind
}

// Review is called by the leader at each pulse. Unless it says Stay, the leader yields to one of the candidates.
func (l *Lead) Review(w Work, preferred int, now time.Duration) (why Reason, candidates []int) {
	failing := w.Late() && !w.OthersLate
	if failing {
		l.late = min(l.late+1, latePulses)
	} else {
		l.late = max(l.late-1, 0)
	}
	cost := slices.Min(l.costs[:])
	asGood, better := l.ready(cost+costMargin, false, now), l.ready(cost-costMargin, false, now)
	if len(better) == 0 && l.sound >= soundPulses && !w.Saturated { // no rest bounds these moves, so liars must have no say in them
		better = l.ready(cost-w.Doubt-costMargin, true, now)
	}
	if len(l.ready(cost-costMargin, true, now)) == 0 {
		l.sound++
	}
	if w.Late() || !slices.Contains(asGood, preferred) {
		l.wellSince = now
	}
	if len(asGood) == 0 && !w.Saturated && l.overdue(w.RoundsUsed, 0, now) {
		asGood = l.ready(cost+costMargin, true, now)
	}
	switch {
	case len(better) > 0:
		l.startRest(now)
		return Slower, better
	case l.late == latePulses && len(asGood) > 0:
		l.startRest(now)
		return WorkLate, asGood
	case now-l.wellSince >= homeAfter:
		l.wellSince = now
		return GoingHome, []int{preferred}
	}
	return Stay, nil
}

// TakeOver is called by a ready follower at each pulse. It reports whether the
// certified rounds show a leader that is too sick even to yield.
func (l *Lead) TakeOver(roundsUsed int, now time.Duration) bool {
	if l.Resting(now) || !l.overdue(roundsUsed, 2, now) {
		return false
	}
	l.sinceRound = l.round // if this fails, the leader has its grace again
	return true
}

// Successors lists the followers that a leader which must go could best yield to.
func (l *Lead) Successors(now time.Duration) []int { return l.ready(l.worstCost+costMargin, true, now) }

// overdue reports whether a spend is urgent and the leader has had its grace, both by so many rounds more.
func (l *Lead) overdue(roundsUsed, more int, now time.Duration) bool {
	hadGrace := l.round-l.sinceRound >= uint64(graceRounds+more) && now-l.since >= 2*latePulses*PulseEvery
	return roundsUsed >= urgentRounds+more && hadGrace
}

// ready lists the followers that could lead at no more than a cost, the cheapest first.
func (l *Lead) ready(cost time.Duration, evenResting bool, now time.Duration) (replicas []int) {
	for replica, f := range l.followers {
		able := now < f.until && f.Ready && f.Cost <= cost
		willing := evenResting || !f.Resting
		if able && willing {
			replicas = append(replicas, replica)
		}
	}
	slices.SortStableFunc(replicas, func(a, b int) int { return cmp.Compare(l.followers[a].Cost, l.followers[b].Cost) })
	return replicas
}

func (l *Lead) startRest(now time.Duration) {
	switch {
	case l.Resting(now):
	case now > l.restUntil+longestRest:
		l.rest = firstRest
	default:
		l.rest = min(max(2*l.rest, firstRest), longestRest)
	}
	l.restUntil, l.late, l.costs = now+l.rest, 0, [costPulses]time.Duration{}
}
