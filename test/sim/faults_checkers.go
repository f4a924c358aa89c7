package sim

import (
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/proof"
)

// trouble picks a checker for a fault that lasts d, or nil. Among sick checkers a seat has
// one such fault at a time, and another checker to turn to, so nothing is excused.
// In any other theme faults pile up, and may keep a shard out of its rounds.
func (r *run) trouble(d time.Duration) *checker {
	seat := r.Rand().IntN(proof.CommitteeSize)
	crew := r.crewOf(seat)
	if len(crew) == 0 {
		return nil
	}
	if !r.inTheme(SickCheckers) {
		r.raise(d, &r.storm.widespread)
		return oneOf(r.Rand(), crew...)
	}
	started := slices.DeleteFunc(slices.Clone(crew), func(c *checker) bool { return c.starting > 0 })
	if len(started) < 2 || r.crews.troubled[seat] > 0 || r.rounds.number() < 2 {
		return nil
	}
	r.storm.sickened = true
	r.raise(d+settleTime, &r.crews.troubled[seat])
	return oneOf(r.Rand(), crew...)
}

func (r *run) stopChecker(c *checker, power bool, d time.Duration) {
	if power {
		c.Crash()
	} else {
		c.Kill()
	}
	r.raise(d, &c.heldDown)
}

// loseChecker kills, pauses or cuts off a checker. A short kill is also how one is upgraded.
func (r *run) loseChecker() {
	d := oneOf(r.Rand(), r.spell(), r.between(5*time.Second, 20*time.Second))
	c := r.trouble(d)
	if c == nil {
		return
	}
	how := oneOf(r.Rand(), "killed", "power-loss", "paused", "isolated")
	r.injected("checker-"+how, c, d)
	switch how {
	case "paused":
		c.Pause()
		r.lasting(d, c.Resume)
	case "isolated":
		r.meddle(d, func(p *simloop.Packet) { p.Drop = p.From == c.Node || p.To == c.Node })
	default:
		r.stopChecker(c, how == "power-loss", d)
	}
}

// failChecker leaves a checker in touch with its voter, and of no use to the leaders.
func (r *run) failChecker() {
	d := oneOf(r.Rand(), time.Hour, r.between(time.Second, 10*time.Second))
	c := r.trouble(d)
	if c == nil || c.failing != works {
		return
	}
	c.failing, c.lag = oneOf(r.Rand(), slowJobs, slowLink, mute, garbles), r.between(100*time.Millisecond, 2*time.Second)
	r.injected(string(c.failing), c, c.lag, d)
	r.lasting(d, func() { c.failing = works })
}

// corruptCheckers has some checkers of the lying seats lie too, to the end of the run.
func (r *run) corruptCheckers() {
	for _, m := range r.certifiers() {
		for _, c := range r.crewOf(m.id.Index) {
			if m.lie != honest && r.Chance(0.5) {
				c.failing = blind
				r.injected(string(blind), c)
			}
		}
	}
}

// loseTwoSeats stops two voters with all their checkers, so that every other seat is needed.
func (r *run) loseTwoSeats() {
	if r.crews.seatsDown > 0 || r.rounds.number() < 2 {
		return
	}
	d, pair := r.between(8*time.Second, 25*time.Second), r.some(2, r.certifiers())
	r.injected("two-whole-seats-down", pair, d)
	r.storm.sickened = true
	r.raise(d+settleTime, &r.crews.seatsDown)
	for _, m := range pair {
		r.stop(m, r.Chance(0.5), d)
		for _, c := range r.crewOf(m.id.Index) {
			r.stopChecker(c, r.Chance(0.5), d)
		}
	}
}

// addChecker lists a checker, which its seat approves before or after it starts.
func (r *run) addChecker() {
	seat, old := r.Rand().IntN(proof.CommitteeSize), r.Roster
	if len(r.Roster.Checkers(seat)) >= 5 {
		return
	}
	c := r.listChecker(seat)
	r.injected("checker-added", c)
	r.raise(r.spell()/2, &c.heldDown, &c.starting)
	r.later(r.spell()/2, c.approve)
	if !r.inTheme(SickCheckers) {
		r.raise(6*time.Second, &r.storm.widespread) // it may be the seat's first
		r.spread(old, nil)
	}
}

// dismissChecker has the seat withdraw its approval, or the network's operator remove the checker.
func (r *run) dismissChecker() {
	c := r.trouble(time.Second)
	if c == nil {
		return
	}
	if r.Chance(0.5) {
		r.injected("checker-withdrawn", c)
		if key, listed := r.crews.approved[c.seat][c.Name]; listed {
			c.withdrawnKey, c.withdrawnAt = key, r.Elapsed()
		}
		delete(r.crews.approved[c.seat], c.Name)
	} else {
		r.injected("checker-removed", c)
		r.Roster = r.Roster.Next()
		r.Roster.Remove(c.Name)
		c.removed = true
		c.Kill()
	}
	if len(r.crewOf(c.seat)) == 0 {
		r.crews.selfReliant[c.seat] = true
	}
}

// plantChecker is the network's operator, who tries to attest for a seat: under a new
// name, or under that of an approved checker. The roster lets either one connect.
func (r *run) plantChecker() {
	if seat := r.Rand().IntN(proof.CommitteeSize); r.Chance(0.5) && len(r.Roster.Checkers(seat)) < 5 {
		r.injected("operator-adds-a-checker", r.listChecker(seat))
		return
	}
	d := r.between(time.Second, 6*time.Second)
	c := r.trouble(d)
	if c == nil || publicOf(c.attests) != r.crews.approved[c.seat][c.Name] {
		return
	}
	r.injected("operator-takes-a-checkers-name", c, d)
	own := c.attests
	c.attests = r.newKey()
	r.lasting(d, func() { c.attests = own })
}
