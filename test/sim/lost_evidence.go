package sim

import (
	"cmp"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/proof"
)

// In these themes a shard dies for longer than a deadline, and each spend that it has accepted must still get its
// proof. Two seats answer for evidence like the others, and then withhold it.
const (
	// Every seat loses power within moments of the shard's death, and on two seeds in three the gateway does too.
	LostMemories = 95 * themeSeeds
	// Each honest seat has missed one of the shard's last rounds.
	MissedWitnesses = 96 * themeSeeds
	// The shard dies with a last step of entries that are not marked, or just after another leader has replaced them.
	UnmarkedDeaths = 97 * themeSeeds
	// A busy shard, of whose witnesses only three seats have synced each, dies with accepted spends on rounds that are never certified.
	// Those seats change from round to round. Then all seats and the gateway lose power, perhaps twice.
	// On half of the seeds that comes a second later, and two honest seats give no evidence either.
	ScatteredWitnesses = 113 * themeSeeds
)

func init() {
	addStory(LostMemories, story{plan: (*plan).planLostMemories})
	addStory(MissedWitnesses, story{plan: (*plan).planMissedWitnesses})
	addStory(UnmarkedDeaths, story{plan: (*plan).planUnmarkedDeath})
	addStory(ScatteredWitnesses, story{plan: (*plan).planScatteredWitnesses})
}

// doomed is the shard that dies. Rounds go on without it.
const doomed = 1

// planDeath has the shard die, in one of three ways, once before has called die.
func (p *plan) planDeath(before func(r *run, die func())) {
	p.mode, p.shards, p.maxRate, p.provesAll = pair, max(p.shards, 2), 0, true
	p.certifyTimeout, p.sendGap, p.stormTime = 0, 100*time.Millisecond, 22*time.Second
	p.story = func(r *run) {
		r.meddle(p.stormTime, func(p *simloop.Packet) {
			switch p.Message.(type) {
			case *wire.Carried, *wire.Traced:
				p.Drop = p.Drop || r.withholders().Has(r.seatOf(p.From))
			}
		})
		die := func() {
			group, d := r.replicas(doomed), r.plan.stormTime-r.Elapsed()
			r.injected("shard-down-past-deadlines", doomed, d)
			switch r.Rand().IntN(3) {
			case 0:
				r.cutOff(d, group...)
			case 1:
				r.fillDisksOf(group, d)
			default:
				for _, m := range group {
					r.stop(m, r.Chance(0.5), d)
				}
			}
		}
		r.later(r.between(5*time.Second, 6*time.Second), func() { before(r, die) })
	}
}

// withholders are the liars, or else two seats that are otherwise honest.
func (r *run) withholders() ballot.Seats { return cmp.Or(r.plan.suspects, 3<<(r.result.Seed%6)) }

func (r *run) seatOf(n *simloop.Node) int {
	id, _ := r.Roster.Node(n.Name)
	return id.Seat()
}

func (p *plan) planLostMemories(seed uint64) {
	p.certifyDelay = min(p.certifyDelay, 1500*time.Millisecond)
	p.planDeath(func(r *run, die func()) {
		r.later(time.Second, die)
		r.later(oneOf(r.Rand(), time.Second, r.between(0, 3*time.Second)), func() {
			r.losePowerAtEverySeat()
			if seed%3 != 0 {
				r.gateway.losePower()
			}
		})
	})
}

// losePower gives the gateway a new process. Each client whose spend it had accepted sends that again until it has its proof.
func (g *gateway) losePower() {
	r, old := g.run, g.host
	r.injected("gateway-power-loss")
	g.node.Crash()
	g.node.Restart()
	g.host = startDispatcher(r, g.node.Env)
	for _, c := range old.open {
		switch {
		case c.ended || c.Gone():
		case c.accepted.Deadline != 0 && c.accepted.Shard == doomed:
			g.insist(c.errand, c.accepted.Deadline)
		case c.insistsUntil != 0:
			g.insist(c.errand, c.insistsUntil)
		default:
			c.errand.due = r.Elapsed()
		}
	}
}

// insist fails the run if a spend's deadline passes before the gateway knows of its acceptance. From then on, its call requires the proof.
func (g *gateway) insist(e *errand, deadline uint64) {
	r := g.run
	g.host.submit([]*errand{e})
	c := g.host.calls[len(g.host.calls)-1]
	c.hangsUp, c.insistsUntil = never, deadline
	var look func()
	look = func() {
		switch {
		case c.accepted.Deadline != 0 || c.proved:
			r.saw("acceptances-found-again")
		case c.host != g.host && !c.ended: // the next process has it
		case r.rounds.number() > deadline:
			c.failf("unsettled", "has lost its gateway, and the next knows nothing of its acceptance at the deadline, round %d", deadline)
		case c.ended:
			g.insist(e, deadline)
		default:
			r.later(50*time.Millisecond, look)
		}
	}
	r.later(50*time.Millisecond, look)
}

// The committee is slow, so three rounds of the shard's are certified after its death. Two honest seats miss the witnesses of each.
func (p *plan) planMissedWitnesses(uint64) { p.planMissedWitnessesThen(func(*run) {}) }

// planMissedWitnessesThen calls then as the shard dies.
func (p *plan) planMissedWitnessesThen(then func(*run)) {
	p.roundLength, p.certifyDelay, p.hotSubtrees = time.Second, 3*time.Second, 2
	p.planDeath(func(r *run, die func()) {
		var honestSeats []int
		for _, m := range r.certifiers() {
			if !r.withholders().Has(m.id.Seat()) {
				honestSeats = append(honestSeats, m.id.Seat())
			}
		}
		r.injected("witnesses-missed")
		r.meddle(r.plan.stormTime, func(p *simloop.Packet) {
			if part, ok := p.Message.(*wire.SlicePart); ok && has(r.replicas(doomed), p.From) {
				at := slices.Index(honestSeats, r.seatOf(p.To))
				p.Drop = p.Drop || at >= 0 && (uint64(at)+2*part.Round)%uint64(len(honestSeats)) < 2
			}
		})
		r.later(r.between(4*time.Second, 5*time.Second), func() {
			die()
			then(r)
		})
	})
	p.mode = rolling // the withholders must attest
}

func (p *plan) planScatteredWitnesses(seed uint64) {
	p.planDeath(func(r *run, die func()) {
		lead := r.between(3*time.Second, 4*time.Second)
		offersUntil := r.Elapsed() + lead - oneOf(r.Rand(), 0, r.between(0, 2*time.Second))
		r.injected("witnesses-scattered")
		r.meddle(lead, func(p *simloop.Packet) {
			switch m := p.Message.(type) {
			case *wire.Saved: // the leader excuses the slow, so the withholders sync every witness first, and one honest seat at a time
				seat, turn := r.seatOf(p.From), int(r.Elapsed()/time.Second)
				if has(r.replicas(doomed), p.To) && !r.withholders().Has(seat) && seat != turn%proof.CommitteeSize {
					p.Delay += 150 * time.Millisecond
				}
			case *wire.Offer, *wire.Relay:
				p.Drop = p.Drop || has(r.replicas(doomed), p.From) && r.Elapsed() > offersUntil
			case *wire.SlicePart:
				if m.Excused != 0 {
					r.saw("parts-with-excused-seats")
				}
			}
		})
		r.later(lead, die)
		quiet := lead
		if seed%4 >= 2 {
			r.emptyTwoHonestStashes()
			quiet += time.Second
		}
		for range 1 + seed%2 {
			r.later(quiet+oneOf(r.Rand(), 0, r.between(0, 4*time.Second)), func() {
				r.losePowerAtEverySeat()
				r.gateway.losePower()
			})
		}
	})
	p.mode, p.minStep, p.hotSubtrees, p.sendGap = rolling, 1, 2, 40*time.Millisecond // the withholders must attest
	p.roundLength, p.certifyDelay = time.Second, time.Duration(seed%3)*1500*time.Millisecond
}

// emptyTwoHonestStashes leaves one seat, of the five that attested a step, to prove its spends.
func (r *run) emptyTwoHonestStashes() {
	emptied := r.withholders()
	for emptied.Len() < proof.Quorum-1 {
		emptied.Add(r.Rand().IntN(proof.CommitteeSize))
	}
	r.injected("stashes-emptied")
	r.meddle(r.plan.stormTime, func(p *simloop.Packet) {
		if _, ok := p.Message.(*wire.Carried); ok && emptied.Has(r.seatOf(p.From)) {
			p.Drop = true
		}
	})
}

func (r *run) losePowerAtEverySeat() {
	r.injected("power-loss-of-every-seat")
	for _, m := range r.certifiers() {
		r.stop(m, true, r.between(0, 500*time.Millisecond))
	}
}

func (p *plan) planUnmarkedDeath(uint64) {
	p.planDeath(func(r *run, die func()) {
		r.strandLastStepOf(doomed, func() { r.later(oneOf(r.Rand(), 0, r.between(0, 2*time.Second)), die) })
	})
	p.shards, p.replicas, p.minStep = 2, max(p.replicas, 3), 1
	p.roundLength, p.certifyDelay, p.sendGap, p.stormTime = time.Second, 0, 15*time.Millisecond, 20*time.Second
}
