package promises

import (
	"maps"
	"math"
	"slices"
	"time"
)

// denial is a lookup that said unspent, or a valid spend that was called refused or expired.
type denial struct {
	outcome         string
	sentAt, endedAt int64
	payload         Hash   // of a spend
	asOf            uint64 // the round of its proof, unless it was refused
}

func (c *Checker) noteDenial(q *request) {
	d, id := denial{outcome: q.result.Outcome, sentAt: q.sent.At, endedAt: q.result.At}, q.sent.StateID
	if q.isSpend() {
		d.payload = q.spend().payload()
	}
	if q.evidence != nil {
		d.asOf = q.evidence.Round
	}
	p := &c.parts[id[0]]
	p.mu.Lock()
	defer p.mu.Unlock()
	p.denials[id] = append(p.denials[id], d)
}

// sightings is the rounds that clients held, in order, each with the first sight of it or of a later one.
type sightings struct {
	rounds []uint64
	at     []int64
}

func newSightings(seenAt map[uint64]int64) sightings {
	s := sightings{rounds: slices.Sorted(maps.Keys(seenAt)), at: make([]int64, len(seenAt))}
	first := int64(math.MaxInt64)
	for i, round := range slices.Backward(s.rounds) {
		first = min(first, seenAt[round])
		s.at[i] = first
	}
	return s
}

// certifiedBy returns when a client first knew a round to be certified, or the end of time.
func (s sightings) certifiedBy(round uint64) int64 {
	if i, _ := slices.BinarySearch(s.rounds, round); i < len(s.at) {
		return s.at[i]
	}
	return math.MaxInt64
}

// since returns how long an instant surely is after another. It is zero if it may not be.
func (c *Checker) since(earlier, later int64) time.Duration {
	if later <= earlier {
		return 0
	}
	return max(0, time.Duration(later-earlier)*time.Microsecond-c.options.ClockSkew)
}

// checkDenials requires that no client knew better. A refusal is judged by when it came, as
// it claims that the spend is not certified. The others name a round, and are judged by when they were asked for.
func (c *Checker) checkDenials(seen sightings) {
	each(len(c.parts), func(i int) {
		for id, denials := range c.parts[i].denials {
			s := c.parts[i].states[id]
			for _, d := range denials {
				c.checkCurrent(id, d, seen)
				if s.bound && d.outcome == refused && d.payload == s.payload {
					c.checkRefusal(id, s, d, seen.certifiedBy(s.round))
				}
			}
		}
	})
	for _, accepted := range c.log.doubts {
		for _, d := range c.parts[accepted.id[0]].denials[accepted.id] {
			if d.outcome == refused && d.payload == accepted.payload && c.since(accepted.acceptedAt, d.sentAt) > 0 && c.stillLogged(accepted, d.endedAt) {
				c.broke(Denied, "the spend of state %v is refused after its acceptance, before its deadline, round %d", accepted.id, accepted.deadline)
			}
		}
	}
}

// checkCurrent requires what a confirmation promises: that no later round than the proof's was certified when the
// request began. It holds of every state, so a stale answer shows even if its own state was not spent meanwhile.
func (c *Checker) checkCurrent(id Hash, d denial, seen sightings) {
	rule, proved := map[string]Rule{unspent: Stale, expired: FalseExpiry}[d.outcome]
	if late := c.since(seen.certifiedBy(d.asOf+1), d.sentAt); proved && late > 0 {
		c.broke(rule, "state %v is called %s as of round %d, and was asked about %v after a client held a later one", id, d.outcome, d.asOf, late)
	}
}

// checkRefusal judges the refusal of a spend whose payload was bound in the end.
func (c *Checker) checkRefusal(id Hash, s state, d denial, certifiedAt int64) {
	answered := c.since(certifiedAt, d.endedAt)
	switch {
	case answered > 0:
		c.broke(Denied, "the spend of state %v is refused %v after round %d certified it", id, answered, s.round)
	case s.acceptedAt != 0 && c.since(s.acceptedAt, d.sentAt) > 0:
		c.broke(Denied, "the spend of state %v is refused after its acceptance, which round %d honoured", id, s.round)
	}
}

// stillLogged reports whether an accepted spend was in its log, or certified from it, at an instant.
func (c *Checker) stillLogged(d doubt, at int64) bool {
	s := c.parts[d.id[0]].states[d.id]
	honoured := s.bound && s.payload == d.payload && s.round <= d.deadline
	return c.log.entries[d.position].logEnd == math.MaxInt64 && (honoured || c.since(at, c.headers[d.deadline].Time*1000) > 0)
}
