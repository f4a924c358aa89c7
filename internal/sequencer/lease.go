package sequencer

import (
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/proof"
)

// A seat can tell only that its sequencer is silent. One that is slow or half connected must see that itself,
// and yield. It works on meanwhile, so yielding costs nothing if no other candidate can take over.
const (
	// silence is how long a seat or a replica may leave a sequencer unanswered before it counts as out of reach.
	silence = time.Second
	// yieldFor is long enough for every other candidate to have had its turn.
	yieldFor = 2 * time.Second
	// muchSlower is by how much a sequencer must be slower than another candidate, for slowFor, to yield.
	muchSlower, slowFor = 100 * time.Millisecond, time.Second
	// restTime keeps a shard that no candidate reaches from moving the lease round and round.
	restTime = 30 * time.Second
)

// lease is what a sequencer knows of its standing with the seats.
type lease struct {
	heardUntil [proof.CommitteeSize]time.Duration
	taken      ballot.Seats // by another sequencer
	marking    ballot.Seats // they hear a shard that this one does not reach

	yieldUntil time.Duration
	quickAt    time.Duration // when no other candidate was last seen to be much quicker
	rivals     map[string]rival
	unanswered map[string]time.Duration // since when each replica has been probed in vain
	awaited    []string                 // see ballot.Renew
}

// rival is how another candidate would do.
type rival struct{ delay, at time.Duration }

// newLease gives the seats until some time for their first answers, which a slow link delays more than it parts the later ones.
func newLease(now, patience time.Duration) lease {
	l := lease{quickAt: now, rivals: map[string]rival{}}
	for seat := range l.heardUntil {
		l.heardUntil[seat] = now + patience
	}
	return l
}

func (l *lease) heard(now time.Duration) (seats ballot.Seats) {
	for seat, until := range l.heardUntil {
		if now < until {
			seats.Add(seat)
		}
	}
	return seats
}

func (l *lease) noteRival(name string, m *Written, now time.Duration) {
	if delete(l.rivals, name); m.Fit {
		l.rivals[name] = rival{m.Delay, now}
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
	m := &ballot.Renew{Unreached: s.unreached()}
	if why := s.unfitness(); why != "" {
		s.yield(why)
	}
	if m.Yields = s.env.Elapsed() < s.lease.yieldUntil; s.failures > 0 {
		m.Awaited = s.lease.awaited
	}
	s.sendExcept(0, m)
}

// unfitness says why another candidate may do better, if one may. Two lying seats cannot bring about any of it.
func (s *Sequencer) unfitness() string {
	c, l, now := s.candidate, &s.lease, s.env.Elapsed()
	delay, doubt := c.host.Delay()
	quicker := func(name string) bool {
		r, known := l.rivals[name]
		return known && name != s.env.Name && now-r.at < 3*s.cfg.RoundLength && r.delay+muchSlower < delay-doubt
	}
	if !slices.ContainsFunc(c.all(), quicker) {
		l.quickAt = now
	}
	switch a := s.attempt; {
	case !l.heard(now).Quorum():
		return "it hears fewer than five seats"
	case now-l.quickAt > slowFor:
		return "it is slow"
	case (l.marking & l.heard(now)).Blocking() && now >= c.restUntil:
		c.restUntil = now + restTime
		return "it does not reach a shard that is up"
	case !slices.Contains(c.all(), s.env.Name) && a != nil && a.base != nil && slices.Equal(a.holders[0], c.all()):
		return "it is no longer a candidate"
	}
	return ""
}

func (s *Sequencer) yield(why string) {
	if now := s.env.Elapsed(); now >= s.lease.yieldUntil {
		s.env.Log.Info("offering the sequencer's lease to the other candidates", "why", why)
		s.lease.yieldUntil = now + yieldFor
	}
}

// unreached probes the shards whose leaders send no pulses, and lists those of which most replicas do not answer.
// To reach most is enough, since followers relay.
func (s *Sequencer) unreached() (shards []uint16) {
	now, before := s.env.Elapsed(), s.lease.unanswered
	s.lease.unanswered = map[string]time.Duration{}
	for _, span := range s.latest.Cut {
		if s.pulses.alive(span.Shard, now) && !s.pulses[span.Shard].local || now < s.began+silence {
			continue
		}
		replicas, silent := s.env.Roster().Replicas(span.Shard), 0
		loop.Broadcast(s.env, replicas, &wire.Probe{})
		for _, n := range replicas {
			since, asked := before[n.Name]
			if !asked {
				since = now
			}
			if s.lease.unanswered[n.Name] = since; now-since > silence {
				silent++
			}
		}
		if 2*silent > len(replicas) {
			shards = append(shards, span.Shard)
		}
	}
	return shards
}

func (s *Sequencer) onRenewed(seat int, m *ballot.Renewed) {
	l, now := &s.lease, s.env.Elapsed()
	l.heardUntil[seat] = now + silence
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
	}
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
