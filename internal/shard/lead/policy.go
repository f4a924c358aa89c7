// Package lead decides which replica leads a shard. It asks one question: would
// another replica serve this shard's clients better?
//
// Every replica turns what it measures into one cost (cost.go), which includes
// the nodes that it cannot reach (reach.go). Followers tell the leader theirs, and
// the leader yields to one whose cost is clearly lower. It is judged at its recent
// best and they at their recent worst, so trouble that all share moves nothing.
//
// Three things keep the lead from bouncing:
//   - A leader that yields rests. It gets the lead back early only for a reason
//     that neither liars nor the work of leading could have made up, or once
//     its successor has long been unready.
//   - Leading makes a replica slower, so slowness is excused in a surge of spends,
//     and while the shard is catching up after an outage, unless it came before that.
//     A surge that the other shards keep up with is no excuse.
//   - It is also excused after a move, until the new leader has once kept up.
//     If it never does, the move did not help, and another would not.
//
// The policy is pure: it reads no clock and sends nothing. Package shardlog
// carries its decisions out.
package lead

import (
	"cmp"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/shard/flow"
)

// PulseEvery is how often a replica measures itself, and the policy is asked.
const PulseEvery = flow.PulseEvery

const (
	// A leader yields to a follower whose cost is lower by the margin, or by the
	// wider one while its slowness is excused.
	margin, excusedMargin = 100 * time.Millisecond, time.Second
	// The leader's cost is its best of so many pulses, and a follower's its worst of so many.
	bestOf, worstOf = 3, 16
	// latePulses is how many more pulses must find the work late than in time.
	latePulses = 5
	// A leader that is unready for stuckPulses on end is so whatever made it: ten seconds.
	stuckPulses = 80
	// provenPulses in time, with no follower better, show that a leader can keep up.
	provenPulses = 8
	// surgeMemory lets a backlog drain: that of a surge, or of lateness that other shards shared.
	surgeMemory = 4 * time.Second
	// healthMemory is how long a follower's word counts.
	healthMemory = 4 * PulseEvery

	// Each replica's own rest doubles while it keeps failing. One for the whole shard
	// would be run up by a flood, and a leader that sickened later would keep the lead.
	firstRest, longestRest = 30 * time.Second, 4 * time.Minute
	// homeAfter is how long all must be well before the preferred replica leads again.
	homeAfter = 20 * time.Second

	// A follower takes the lead unasked once a spend has used urgentRounds of its ten.
	// The leader may have inherited the spend, so it first gets graceRounds, and
	// graceTime. Those are certified rounds, or changes of sequencer could keep any from being made.
	urgentRounds, graceRounds = 7, 4
	graceTime                 = 2 * latePulses * PulseEvery
	// An election takes three syncs. A follower whose own delay is tooSlow could not save that spend, and
	// would lose others meanwhile. It waits for stoppedRounds, which show a leader that does nothing at all.
	tooSlow, stoppedRounds = time.Second, flow.DeadlineRounds + graceRounds
)

// Policy is one replica's view of who should lead. It lasts as long as the replica.
type Policy struct {
	own          [bestOf]Cost           // the newest first
	reported     [worstOf]time.Duration // likewise, and as a follower counts it
	settled      [worstOf]time.Duration // the same, without the gateways that are only quiet
	lostGateways int                    // at the last pulse
	pauses       time.Duration          // the same
	rest         time.Duration
	restUntil    time.Duration
	round        uint64 // the newest certified
	pulses       int
	// laggedUntil is the pulse until which it counts as a follower that is so slow that it falls
	// behind now and then. As leader it would be unready as often.
	laggedUntil int

	tenure
}

// tenure is what is known of the present leader.
type tenure struct {
	leader     string
	since      time.Duration
	sinceRound uint64

	// The rest is kept only by the leader itself.
	followers   [roster.MaxReplicas]follower
	neighbours  Neighbours
	late        int  // pulses
	unready     int  // pulses on end
	proven      int  // pulses
	slowFirst   bool // it has been slower than a follower ever since an outage began, or before
	catchingUp  bool // at the last pulse
	surgeUntil  time.Duration
	sharedUntil time.Duration // its lateness may be left over from a cause that other shards had too
	othersUntil time.Duration // other shards have been late too lately to show that the load can be carried
	wellSince   time.Duration // the preferred replica could have led, and no work was late
}

type follower struct {
	wire.Health
	until time.Duration
}

// Neighbours counts, for each replica, the leaders of other shards on its machine.
type Neighbours = [roster.MaxReplicas]uint8

// NotePulse takes who leads, the newest certified round, and how this replica stands.
func (p *Policy) NotePulse(leader string, round uint64, c Condition, now time.Duration) {
	p.pulses++
	copy(p.own[1:], p.own[:])
	copy(p.reported[1:], p.reported[:])
	p.own[0], p.reported[0], p.round = c.cost(c.Lost), c.cost(c.Quiet).total(), round
	p.pauses = c.Pauses
	settled := c.Quiet
	settled.Gateways, p.lostGateways = c.Lost.Gateways, c.Lost.Gateways
	copy(p.settled[1:], p.settled[:])
	p.settled[0] = c.cost(settled).total()
	if leader != p.leader {
		if p.late == latePulses { // it was deposed while failing
			p.startRest(now)
		}
		p.tenure = tenure{leader: leader, since: now, sinceRound: round, wellSince: now, catchingUp: true}
	}
}

// Health is what a follower tells its leader.
func (p *Policy) Health(fit, caughtUp bool, now time.Duration) *wire.Health {
	h := &wire.Health{Fit: fit, Resting: p.Resting(now), Cost: slices.Max(p.reported[:]), Pauses: p.pauses}
	h.QuietGateways = max(h.Cost-slices.Max(p.settled[:]), 0)
	if !caughtUp || p.pulses <= quietPulses { // one that has just started does not know yet whom it reaches
		h.Cost += behindCost
	} else if p.pulses < p.laggedUntil {
		h.Cost += unreadyCost
	}
	if !caughtUp && p.reported[0] >= lateCost {
		p.laggedUntil = p.pulses + worstOf
	}
	return h
}

// NoteFollower takes a follower's word.
//
// Its quiet gateways count only to offset those that the leader has lost. Otherwise a leader whose
// site turned slow would keep the lead because the gateways beside it had been late to answer the followers.
func (p *Policy) NoteFollower(replica int, h wire.Health, now time.Duration) {
	if p.lostGateways == 0 {
		h.Cost -= h.QuietGateways
	}
	p.followers[replica] = follower{h, now + healthMemory}
}

// NoteNeighbours takes the sequencer's word of where other shards' leaders are.
func (p *Policy) NoteNeighbours(n Neighbours) { p.neighbours = n }

// Resting reports whether this replica failed as leader not long ago.
func (p *Policy) Resting(now time.Duration) bool { return now < p.restUntil }

// Reason is why the lead moves. It is a metric's label.
type Reason string

// The reasons.
const (
	Stay      Reason = ""
	Unable    Reason = "unable"
	WorkLate  Reason = "late"
	Slower    Reason = "slower"
	GoingHome Reason = "preferred"
	TakenOver Reason = "taken"
)

// Work is how a leader's work stands.
type Work struct {
	Unfit   bool // its log says that it must not lead
	Unready bool // its tree lags, or it is still reading its log
	Stalled bool // it gets too few votes or marks, though five seats answer its probes
	Late    bool // work waits for a reason that another leader might not have
	Surge   bool // it is offered well above what the shard has lately served
	Light   bool // it is offered too little for that to be why it is slow, unless another leader was slow too
	// OthersLate says that most other shards are late, so no leader of this one would do better.
	OthersLate bool
	// Ordinary says that it is offered no more than the other shards get through.
	Ordinary bool
	// Excuse is the wait that an outage explains, while the shard is catching up.
	Excuse time.Duration
	// FallsShort says that it is not working off that backlog, so the outage is not why it is slow.
	FallsShort bool
}

// Review is called by the leader at each pulse, with its own number and that of the preferred
// replica. Unless it says Stay, the leader yields to one of the candidates.
func (p *Policy) Review(w Work, self, preferred int, now time.Duration) (why Reason, candidates []int) {
	if w.Late && w.OthersLate { // shards do not all catch up at the same moment
		p.sharedUntil = now + surgeMemory
	}
	w.Late = w.Late && now >= p.sharedUntil
	cost, why := p.leadersCost(w)
	moved := len(p.able(now, func(f follower) bool { return f.Resting })) > 0
	if w.Surge && (!w.Light || moved) {
		p.surgeUntil = now + surgeMemory
	}
	if w.OthersLate {
		p.othersUntil = now + surgeMemory
	}
	if w.Ordinary && now >= p.othersUntil && p.late == latePulses && !moved { // other leaders keep up with the same rise
		p.surgeUntil = 0
	}
	justMoved := p.proven < provenPulses && moved
	by, certain := margin, cost.total()-cost.doubt
	if justMoved || now < p.surgeUntil {
		by, certain = excusedMargin, cost.lack
	}
	// To a leader whose own links turn slow, the seats seem to fall silent. No backlog explains that slowness.
	slower := len(p.able(now, func(f follower) bool { return f.Cost+margin < p.own[0].total()-p.own[0].doubt })) > 0
	p.slowFirst, p.catchingUp = slower && (p.slowFirst || !p.catchingUp), w.Excuse > 0
	if p.catchingUp && !w.Light && !p.slowFirst && !w.FallsShort {
		by, certain = max(by, min(margin+w.Excuse, excusedMargin)), cost.lack
	}
	better := p.able(now, func(f follower) bool {
		// Where all have much jitter it also differs much by chance, so a follower's counts twice.
		return f.Cost+by < certain || !f.Resting && f.Cost+f.Pauses+by < cost.total()
	})
	if len(better) > 0 {
		p.startRest(now)
		return why, p.best(better)
	}

	inTime := !w.Late && !w.Unready
	keepsUp := inTime && now >= p.surgeUntil && w.Excuse == 0 // in a surge, it is in time only by refusing
	if keepsUp && len(p.able(now, func(f follower) bool { return f.Cost+margin < cost.total() })) == 0 {
		p.proven++
	}
	asGood := p.able(now, func(f follower) bool { return !f.Resting && f.Cost <= cost.total()+margin })
	if !inTime || w.Surge || !slices.Contains(asGood, preferred) || p.neighbours[preferred] > p.neighbours[self] {
		p.wellSince = now
	}
	if now-p.wellSince >= homeAfter {
		p.wellSince = now
		return GoingHome, []int{preferred}
	}
	return Stay, nil
}

// leadersCost adds what only a leader can know to its cost, and names the chief part.
func (p *Policy) leadersCost(w Work) (Cost, Reason) {
	cost := slices.MinFunc(p.own[:], func(a, b Cost) int { return cmp.Compare(a.total(), b.total()) })
	if w.Late || w.Unready || w.Stalled {
		p.late = min(p.late+1, latePulses)
	} else {
		p.late = max(p.late-1, 0)
	}
	p.unready++
	if !w.Unready {
		p.unready = 0
	}
	if p.unready >= stuckPulses {
		cost.lack += unreadyCost
	}
	switch {
	case w.Unfit:
		cost.lack += unfitCost
		return cost, Unable
	case cost.lack > 0:
		return cost, Unable
	case p.late < latePulses:
		return cost, Slower
	case w.Unready || w.Stalled:
		cost.addDoubtful(unreadyCost)
	default:
		cost.addDoubtful(max(lateCost-cost.timed, 0))
	}
	return cost, WorkLate
}

// TakeOver is called at each pulse by a follower that could lead. It reports whether
// the certified rounds show a leader that is too sick even to yield. While the shard is catching up,
// a spend's rounds are the outage's doing and a new leader would start afresh, so it waits for the last.
func (p *Policy) TakeOver(roundsUsed int, catchingUp bool, now time.Duration) bool {
	hadGrace := p.round-p.sinceRound >= graceRounds && now-p.since >= graceTime
	hopeless := p.own[0].timed-p.own[0].doubt >= tooSlow && roundsUsed < stoppedRounds
	excused := catchingUp && roundsUsed < flow.DeadlineRounds-1
	if roundsUsed < urgentRounds || excused || !hadGrace || hopeless {
		return false
	}
	p.sinceRound = p.round // if this fails, the leader has its grace again
	return true
}

// FollowerReachesBeyond reports whether a follower that may lead reaches a seat that is not among these.
func (p *Policy) FollowerReachesBeyond(seats uint8, now time.Duration) bool {
	return len(p.able(now, func(f follower) bool { return f.Seats&^seats != 0 })) > 0
}

// Successors lists the followers that a leader which must go could best yield to.
func (p *Policy) Successors(now time.Duration) []int {
	return p.best(p.able(now, func(follower) bool { return true }))
}

// able lists those of the followers that may lead which pass a test.
func (p *Policy) able(now time.Duration, test func(follower) bool) (replicas []int) {
	for replica, f := range p.followers {
		if now < f.until && f.Fit && test(f) {
			replicas = append(replicas, replica)
		}
	}
	return replicas
}

// best keeps the followers that are about as good as any. Of those it prefers ones that do not
// rest, and then those whose machines have the fewest leaders. The cheapest comes first.
func (p *Policy) best(replicas []int) []int {
	if len(replicas) == 0 {
		return nil
	}
	slices.SortStableFunc(replicas, func(a, b int) int { return cmp.Compare(p.followers[a].Cost, p.followers[b].Cost) })
	least := p.followers[replicas[0]].Cost
	replicas = slices.DeleteFunc(replicas, func(r int) bool { return p.followers[r].Cost > least+margin })
	if slices.ContainsFunc(replicas, func(r int) bool { return !p.followers[r].Resting }) {
		replicas = slices.DeleteFunc(replicas, func(r int) bool { return p.followers[r].Resting })
	}
	fewest := p.neighbours[slices.MinFunc(replicas, func(a, b int) int { return cmp.Compare(p.neighbours[a], p.neighbours[b]) })]
	return slices.DeleteFunc(replicas, func(r int) bool { return p.neighbours[r] > fewest })
}

func (p *Policy) startRest(now time.Duration) {
	switch {
	case p.Resting(now):
	case now > p.restUntil+longestRest:
		p.rest = firstRest
	default:
		p.rest = min(max(2*p.rest, firstRest), longestRest)
	}
	p.restUntil, p.late, p.unready, p.own = now+p.rest, 0, 0, [bestOf]Cost{}
}
