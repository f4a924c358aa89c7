package sequencer

import (
	"cmp"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/proof"
)

// A seat can tell only that its sequencer is silent. One that is slow or half connected must see that itself,
// and yield. It works on meanwhile, so yielding costs nothing if no other candidate can take over.
const (
	// silence is how long a seat may leave a sequencer unanswered before it counts as out of reach.
	silence = time.Second
	// muchSlower is by how much a sequencer must be slower than another candidate, for slowFor, to yield.
	muchSlower, slowFor = 100 * time.Millisecond, time.Second
	// One that is farSlower yields at the second renewal that finds it so. A round waits for five of its messages in turn, so that is a second.
	farSlower = 200 * time.Millisecond
	// An average is surer, so there usuallySlower is enough. Every spend pays about four times that.
	usuallySlower = 10 * time.Millisecond
	// restTime keeps a shard that no candidate reaches, or a load that slows them all by turns, from moving
	// the lease round and round. For the same reason, one that has taken over is not judged slow for settleTime.
	restTime, settleTime = 30 * time.Second, 10 * time.Second
	// A pulse shows the link to a shard's leader, but not to those who would succeed it. So each shard is also probed at one renewal in probeTurns.
	probeTurns = int(time.Second / ballot.RenewEvery)
	// probeTime is how long a replica may leave probes unanswered.
	probeTime = 700 * time.Millisecond
)

// lease is what a sequencer knows of its standing with the seats.
type lease struct {
	heardUntil [proof.CommitteeSize]time.Duration
	taken      ballot.Seats // by another sequencer
	marking    ballot.Seats // they hear a shard that this one does not reach

	missed [proof.CommitteeSize][]uint16 // the shards that each seat does not hear

	yieldUntil time.Duration
	offered    [complaints]bool
	quickAt    time.Duration // when no other candidate was last seen to be much quicker
	slowerBy   time.Duration // than the quickest of them, at the last renewal
	rivals     map[string]rival
	unanswered map[string]time.Duration // since when each replica has been probed in vain
	probes     int                      // how many turns of probes there have been
}

// rival is how another candidate would do.
type rival struct{ delay, usual, at time.Duration }

// newLease gives the seats until some time for their first answers, which a slow link delays more than it parts the later ones.
func newLease(now, patience time.Duration) lease {
	l := lease{quickAt: now, rivals: map[string]rival{}}
	for seat := range l.heardUntil {
		l.heardUntil[seat] = now + patience
	}
	return l
}

func (l *lease) heard(now time.Duration) ballot.Seats { return seatsUntil(l.heardUntil, now) }

// heardWithin is heard for a time shorter than silence.
func (l *lease) heardWithin(d, now time.Duration) ballot.Seats { return l.heard(now + silence - d) }

// seatsUntil returns the seats whose time has not run out.
func seatsUntil(times [proof.CommitteeSize]time.Duration, now time.Duration) (seats ballot.Seats) {
	for seat, until := range times {
		if now < until {
			seats.Add(seat)
		}
	}
	return seats
}

func (l *lease) noteRival(name string, m *Written, now time.Duration) {
	if delete(l.rivals, name); m.Fit {
		l.rivals[name] = rival{m.Delay, m.UsualDelay, now}
	}
}

// renew keeps the lease, or offers it to the other candidates, until the sequencer stops.
func (s *Sequencer) renew() {
	if s.stopped {
		return
	}
	if s.host.Latest().Certificate.Term > s.ballot.Term && s.host.Latest().Header.Round > s.latest.Header.Round {
		s.stepDown()
		return
	}
	s.env.After(ballot.RenewEvery, s.renew)
	s.followGeneration()
	unreached, reachesHolders := s.probe()
	m := &ballot.Renew{Unreached: unreached, Isolated: s.isolated(), Unheard: (1<<proof.CommitteeSize - 1) &^ s.lease.heard(s.env.Elapsed())}
	if why := s.unfitness(reachesHolders); why != "" {
		s.yield(why)
	}
	m.Yields = s.env.Elapsed() < s.lease.yieldUntil
	s.sendExcept(0, m)
	s.candidate.measure()
}

// isolated lists the shards that so many seats do not hear that five cannot attest them.
func (s *Sequencer) isolated() (shards []uint16) {
	heard := s.lease.heard(s.env.Elapsed())
	for _, span := range s.latest.Cut {
		var missing ballot.Seats
		for seat, missed := range s.lease.missed {
			if slices.Contains(missed, span.Shard) {
				missing.Add(seat)
			}
		}
		if (missing & heard).Blocking() {
			shards = append(shards, span.Shard)
		}
	}
	return shards
}

// unfitness says why another candidate may do better, if one may. Two lying seats cannot bring about any of it.
func (s *Sequencer) unfitness(reachesHolders bool) string {
	c, l, now := s.candidate, &s.lease, s.env.Elapsed()
	delay, doubt := c.host.Delay()
	var slowerBy time.Duration
	quickest := s.quickestRival()
	if quickest.at != 0 {
		slowerBy = delay - doubt - quickest.delay
	}
	if slowerBy <= muchSlower && !c.lagsBehind(quickest.usual) {
		l.quickAt = now
	}
	slow := now-l.quickAt > slowFor || min(slowerBy, l.slowerBy) > farSlower
	l.slowerBy = slowerBy
	settled := s.ballot.Term == 1 || now-s.began > settleTime
	switch {
	case !l.heard(now).Quorum():
		return "it hears fewer than five seats"
	case slow && settled && s.rested(slowness):
		return "it is slow"
	case !reachesHolders && s.rested(cutLink):
		return "it does not reach a quorum of the candidates"
	case !slices.Contains(c.all(), s.env.Name):
		return "it is no longer a candidate"
	case c.host.Outdated():
		return "it cannot take the network's roster"
	}
	return ""
}

// quickestRival has the least delays of the other candidates that were lately fit. It is zero if none was.
func (s *Sequencer) quickestRival() (best rival) {
	if s.candidate == nil {
		return best
	}
	for _, name := range s.candidate.all() {
		r, known := s.lease.rivals[name]
		switch {
		case !known || name == s.env.Name || s.env.Elapsed()-r.at >= 3*s.cfg.RoundLength:
		case best.at == 0:
			best = r
		default:
			best.delay, best.usual = min(best.delay, r.delay), min(best.usual, r.usual)
		}
	}
	return best
}

func (s *Sequencer) yield(why string) {
	if now := s.env.Elapsed(); now >= s.lease.yieldUntil && s.candidate != nil {
		s.env.Log.Info("offering the sequencer's lease to the other candidates", "why", why)
		s.lease.yieldUntil = now + ballot.VacantFor
	}
}

// probe tries the links to the shards whose leaders send no pulses or whose turn it is, and to the holders while a record waits for them. It lists
// the shards of which most replicas do not answer, and says whether a quorum of the holders does. Most of a shard is enough, since followers relay.
func (s *Sequencer) probe() (unreached []uint16, reachesHolders bool) {
	now, before := s.env.Elapsed(), s.lease.unanswered
	s.lease.unanswered = map[string]time.Duration{}
	answers := func(name string) bool {
		since, asked := s.lease.unanswered[name]
		if !asked {
			since = cmp.Or(before[name], now)
			s.lease.unanswered[name] = since
			s.env.Send(name, &wire.Probe{})
		}
		return now-since < probeTime
	}
	s.lease.probes++
	for _, span := range s.latest.Cut {
		replicas := names(s.env.Roster().Replicas(span.Shard))
		awaited := spare(replicas, func(name string) bool { return before[name] == 0 }) < 0
		due := awaited || !s.pulses.showsLink(span.Shard, now) || (s.lease.probes+int(span.Shard))%probeTurns == 0
		if due && now > s.began+silence && spare(replicas, answers) < 0 {
			unreached = append(unreached, span.Shard)
		}
	}
	a := s.attempt
	return unreached, a == nil || len(a.unwritten) == 0 && !a.unread || s.reaches(a.holders, answers)
}

func (s *Sequencer) onRenewed(seat int, m *ballot.Renewed) {
	l, now := &s.lease, s.env.Elapsed()
	l.heardUntil[seat] = now + silence
	l.missed[seat] = m.Missed[:min(len(m.Missed), proof.Subtrees)]
	l.taken, l.marking = l.taken&^(1<<seat), l.marking&^(1<<seat)
	if len(m.Marking) > 0 {
		l.marking.Add(seat)
	}
	if m.Taken {
		l.taken.Add(seat)
	}
	// Taken seats that leave it no five mean that it has been replaced, or has lost a duel.
	if heard := l.heard(now); l.taken&heard != 0 && !(heard &^ l.taken).Quorum() {
		s.stepDown()
	} else if (l.marking & heard).Blocking() && s.rested(cutLink) {
		s.yield("it does not reach a shard that is up")
		s.sendExcept(0, &ballot.Renew{Yields: true})
	}
}

// A complaint is a reason to yield that the next sequencer may have too. Each has its own
// restTime, so that a moment of slowness does not leave a replica sitting on a cut link.
type complaint int

const (
	slowness complaint = iota
	cutLink
	complaints
)

// rested reports whether the sequencer may now make an offer for a complaint, and if so starts its restTime.
// The rest binds only the replica's later sequencers: an offer that nobody took has moved nothing.
func (s *Sequencer) rested(of complaint) bool {
	c, l, now := s.candidate, &s.lease, s.env.Elapsed()
	if now < l.yieldUntil || now < c.restUntil[of] && !l.offered[of] {
		return false
	}
	c.restUntil[of], l.offered[of] = now+restTime, true
	return true
}

// stepDown stops the sequencer, and frees the seats whose leases it has.
func (s *Sequencer) stepDown() {
	if s.stopped {
		return
	}
	s.Stop()
	s.sendExcept(0, &ballot.Renew{Yields: true})
	s.env.Log.Info("no longer sequencing", "term", s.ballot.Term)
	s.candidate.ended(s)
}
