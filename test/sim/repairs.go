package sim

import (
	"crypto/ed25519"
	"math"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/rosters"
	"keelstone.example/keelstone/internal/consensus/shardlog"
	"keelstone.example/keelstone/internal/sys/disk"
)

const (
	// Repairs destroys replicas, and has the seats replace them, beside cuts, flapping machines, restored disks, drains,
	// growth, splits, two liars who agree to any step, and a stolen spare's key. Each must get a successor with no operator.
	Repairs = 128 * themeSeeds
	// LastCopies tempts the seats to give up the only copy of a spend: see the stories below. Its nodes run behind the guard.
	LastCopies = 129 * themeSeeds
)

func init() {
	addStory(Repairs, story{archived: true, plan: func(p *plan, seed uint64) {
		p.planRepairs(either(seed%4 == 0, rolling, pair), (*spares).storm)
		p.faultGap = max(p.faultGap, time.Second)
	}})
	addStory(LastCopies, story{archived: true, guarded: true, assents: true, plan: func(p *plan, seed uint64) {
		stories := []func(*spares){(*spares).hideHolders, (*spares).promoteLate, (*spares).strandUnarchived, (*spares).loseTwo}
		p.planRepairs(pair, stories[seed%uint64(len(stories))])
		p.replicas, p.maxRate, p.sendGap, p.roundLength = 3, 0, 150*time.Millisecond, 500*time.Millisecond
	}})
}

func (p *plan) planRepairs(m mode, story func(*spares)) {
	p.mode, p.replicas, p.stormTime, p.certifyDelay = m, max(p.replicas, 3), 32*time.Second, min(p.certifyDelay, 300*time.Millisecond)
	p.story = func(r *run) {
		if len(r.Roster.Sites()) == 0 && r.Chance(0.5) {
			r.spreadOverSites()
		}
		s := r.startSpares(12)
		r.every(300*time.Millisecond, r.apart(s.askAmiss))
		r.every(time.Second, r.apart(r.takeBackups))
		r.once(func() bool { return len(r.Roster.Machines) > 0 && r.rounds.issued >= 2 }, func() { story(s) })
	}
}

// judgesSteps is nil for an honest seat, which judges by itself.
func (m *machine) judgesSteps() func(now, next *roster.View, step *roster.Step) error {
	if m.lie == honest {
		return nil
	}
	return func(_, _ *roster.View, _ *roster.Step) error { return nil }
}

// askAmiss asks for any step at all, as anyone may.
func (s *spares) askAmiss() {
	now := s.counted()
	if s.run.storm.over || len(now.Roster.Machines) == 0 {
		return
	}
	place := oneOf(s.Rand(), now.Roster.Aggregators()...)
	step := roster.Step{Do: roster.AddLearner, Shard: place.Shard, Index: uint8(place.Index)}
	if learners := now.Roster.Learners(); len(learners) > 0 && s.Chance(0.8) {
		l := oneOf(s.Rand(), learners...)
		step = roster.Step{Do: oneOf(s.Rand(), roster.Close, roster.Promote, roster.Reopen, roster.DropLearner), Shard: l.Shard, Index: uint8(l.Index)}
	} else {
		h := oneOf(s.Rand(), s.hosts...)
		m, _ := now.Roster.Machine(h.machine.Name)
		key := s.keyFor(m.Name, m.Serial)
		s.keys[publicOf(key)], step.Offer = key, roster.NewOffer(s.Network.ID, m, key, h.Key)
	}
	s.publisher.send(now.Ask(step))
}

func (s *spares) storm() {
	menu := []func(){
		s.destroyOne, s.destroyOne, s.destroyOne, s.silenceOne, s.silenceOne, s.flap, s.drain, s.drain, s.hurtLearner, s.hurtLearner,
		s.bringBack, s.loseReplicaDisk, s.loseCertifierDisk, s.loseDiskOfOtherHolder, s.stopOne, s.stopMidStep, s.isolate, s.partition,
		s.cutLinks, s.loseMessages, s.reorderMessages, s.duplicateMessages, s.stopArchive, s.pause, s.handOver, s.blackout,
	}
	s.stillborn = s.Rand().IntN(3) - 1
	menu = append(menu, oneOf(s.Rand(), s.steal, s.grow, s.split, s.loseWholeSite))
	menu = append(menu, menu[len(menu)-1])
	oneOf(s.Rand(), s.destroyOne, s.destroyOne, s.silenceOne, s.drain)()
	var next func()
	next = func() {
		s.later(s.between(0, 2*s.plan.faultGap), next)
		oneOf(s.Rand(), menu...)()
	}
	s.later(s.between(0, 2*s.plan.faultGap), next)
}

// anyReplica returns one of a shard that is born.
func (s *spares) anyReplica() *machine {
	return oneOf(s.Rand(), s.replicas(oneOf(s.Rand(), s.rounds.latest().Cut...).Shard)...)
}

func (s *spares) destroy(m *machine) {
	s.injected("replica-destroyed", m)
	s.swapDisk(m, disk.NewMem(), 0)
	m.heldDown++
	m.backups, s.destroyed = nil, append(s.destroyed, m)
}

func (s *spares) destroyOne() {
	if m := s.anyReplica(); s.mayLose(m) && !slices.Contains(s.destroyed, m) && m.life.started {
		s.destroy(m)
	}
}

// aboutRepairTime is a time on either side of that at which a repair begins, or ends.
func (s *spares) aboutRepairTime() time.Duration { return s.between(4*time.Second, 11*time.Second) }

// silenceOne takes away a replica that will be back, with all its data and its old roster.
func (s *spares) silenceOne() {
	m, d := s.anyReplica(), s.aboutRepairTime()
	s.injected("replica-silenced", m, d)
	if s.Chance(0.6) {
		s.cutOff(d, m)
	} else {
		s.stop(m, true, d)
	}
}

func (s *spares) flap() {
	m := s.anyReplica()
	s.injected("flapping-machine", m)
	for at := time.Duration(0); at < 25*time.Second; at += s.between(100*time.Millisecond, 1500*time.Millisecond) {
		d := s.between(3*time.Second, 7*time.Second)
		s.later(at, func() { s.cutOff(d, m) })
		at += d
	}
}

// bringBack starts a machine that has been replaced, and has it hear of no later roster.
func (s *spares) bringBack() {
	if len(s.former) == 0 {
		return
	}
	m := oneOf(s.Rand(), s.former...)
	if m.Up() || m.View == nil {
		return
	}
	s.injected("replaced-machine-back", m)
	for _, v := range slices.Backward(s.publisher.counted) {
		if v.Roster.Lists(m.Name, m.id.Key) && !closes(v.Roster, m) {
			m.View, m.Roster = v, v.Roster
			m.Node.Restart()
			return
		}
	}
}

func (s *spares) drain() { s.drainOf(s.anyReplica()) }

func (s *spares) drainOf(m *machine) {
	s.injected("replica-drained", m)
	s.wishes = append(s.wishes, func(draft *roster.Roster) bool {
		if _, asked := draft.DepartureOf(m.Name); asked || !draft.Lists(m.Name, m.id.Key) {
			return false
		}
		draft.Depart(m.id, "")
		return true
	})
}

func (s *spares) grow() {
	shard := s.anyReplica().id.Shard
	s.injected("shard-grown", shard)
	s.wishes = append(s.wishes, func(draft *roster.Roster) bool {
		small := draft.DesiredReplicas(shard) < 5
		if small {
			draft.Grow(shard, 5)
		}
		return small
	})
}

func (s *spares) split() {
	cut := s.rounds.chain[s.rounds.issued].Cut
	span := oneOf(s.Rand(), cut...)
	if len(s.Roster.Splits) > 0 || len(s.wishes) > 0 || span.First == span.Last {
		return
	}
	first := span.First + 1 + uint8(s.Rand().IntN(int(span.Last-span.First)))
	s.injected("shard-split", span.Shard, first)
	s.wishes = append(s.wishes, func(draft *roster.Roster) bool {
		if len(draft.Splits) > 0 {
			return false
		}
		for i, n := range roster.NewReplicas(draft.AddSplit(span.Shard, first), 0, s.plan.replicas) {
			key := s.keyFor(n.Name)
			s.keys[publicOf(key)] = key
			n.Key, n.Address, n.Site = ed25519.PublicKey(key[32:]), n.Name+".invalid:1", s.hosts[i].machine.Site
			draft.Put(n)
		}
		return true
	})
}

// steal gives a thief the keys of the machines that the planner likes best.
func (s *spares) steal() {
	for _, h := range s.hosts[:4] {
		h.stolen = true
	}
	s.injected("spares-stolen")
}

// hurtLearner strikes the next learner at some point of its way.
func (s *spares) hurtLearner() {
	s.once(func() bool { return len(s.learners) > 0 }, func() {
		p := oneOf(s.Rand(), s.learners...)
		s.later(s.between(0, 1500*time.Millisecond), func() {
			if !slices.Contains(s.learners, p) || p.downTo == math.MaxInt64 {
				return
			}
			d := oneOf(s.Rand(), s.spell(), s.spell(), s.aboutRepairTime(), 20*time.Second)
			if s.Chance(0.4) {
				s.injected("learner-cut-off", p, d)
				s.meddle(d, func(m *simloop.Packet) { m.Drop = m.From == p.Node || m.To == p.Node })
				return
			}
			s.injected("learner-loses-power", p, d)
			p.Crash()
			p.downTo = s.Elapsed() + d
			s.lasting(d, func() { p.downTo = 0 })
		})
	})
}

func (s *spares) loseWholeSite() {
	if len(s.Roster.Sites()) == 0 {
		return
	}
	site, d := oneOf(s.Rand(), s.Roster.Sites()...), s.between(6*time.Second, 16*time.Second)
	inside := func(n *simloop.Node) bool {
		listed, _ := s.Roster.PeerByKey(ed25519.PublicKey(n.Key[32:]))
		return listed.Site == site && listed.Role != roster.Gateway
	}
	s.injected("site-lost", site, d)
	s.disrupt(d, func(p *simloop.Packet) { p.Drop = inside(p.From) != inside(p.To) })
}

// The stories of LastCopies.

// castOf returns the leader of a shard and its two followers, once it has one.
func (s *spares) castOf(then func(leader, second, third *machine)) {
	shard := s.anyShard()
	s.once(func() bool { return s.leader(shard) != nil }, func() {
		leader := s.leader(shard)
		others := s.some(2, slices.DeleteFunc(s.replicas(shard), func(m *machine) bool { return m == leader }))
		then(leader, others[0], others[1])
	})
}

// starve keeps new entries from a replica and from all learners.
func (s *spares) starve(d time.Duration, m *machine) (end func()) {
	s.raise(d, &s.run.storm.widespread)
	return s.meddle(d, func(p *simloop.Packet) {
		_, appends := p.Message.(*shardlog.Append)
		_, pulled := p.Message.(*shardlog.Pulled)
		p.Drop = appends && p.To == m.Node || pulled
	})
}

// hideHolders leaves marked spends on two replicas. One is then destroyed, and the other cut off while the storm lasts. The spares may be stolen.
func (s *spares) hideHolders() {
	s.castOf(func(leader, second, third *machine) {
		if s.Chance(0.5) {
			s.steal()
		}
		const alone = 2 * time.Second
		s.starve(alone, third)
		if s.Chance(0.7) { // no round takes them, so the third's tree is current, and only the marks show what it lacks
			s.meddle(alone, func(p *simloop.Packet) { _, p.Drop = unwrap(p.Message).(*wire.SlicePart) })
		}
		s.later(alone-time.Millisecond, func() {
			holders := s.some(2, []*machine{leader, second})
			s.destroy(holders[0])
			s.injected("only-holder-cut-off", holders[1])
			s.cutOff(s.plan.stormTime, holders[1])
		})
	})
}

// promoteLate holds a promotion back once five seats have agreed to it. The leaver and one other replica meanwhile try to
// go on alone, and that other is destroyed once the promotion counts.
func (s *spares) promoteLate() {
	s.castOf(func(leader, second, third *machine) {
		cast := s.some(3, []*machine{leader, second, third})
		leaver, victim, rest := cast[0], cast[1], cast[2]
		s.drainOf(leaver)
		var heldUntil time.Duration
		s.disrupt(s.plan.stormTime, func(p *simloop.Packet) {
			report, isReport := p.Message.(*rosters.Report)
			if !isReport || report.Commit == nil || !closes(p.From.View.Roster, leaver) || report.Height != p.From.View.Height() {
				return
			}
			if heldUntil == 0 {
				heldUntil = s.Elapsed() + 4*time.Second
				s.injected("promotion-held-back", leaver)
				feed := s.starve(s.plan.stormTime, rest)
				s.once(func() bool { return !slices.Contains(s.machines, leaver) }, func() {
					s.destroy(victim)
					feed()
				})
			}
			p.Drop = s.Elapsed() < heldUntil
		})
	})
}

// strandUnarchived drains every replica of a shard while the archive is down. The last has the only log of some certified spends.
func (s *spares) strandUnarchived() {
	s.castOf(func(leader, second, third *machine) {
		const outage = 24 * time.Second
		s.injected("archive-down", outage)
		s.archive.SetDown(true)
		s.lasting(outage, func() { s.archive.SetDown(false) })
		s.lossless = true
		for _, m := range []*machine{leader, second, third} {
			s.later(3*time.Second, func() { s.drainOf(m) })
		}
	})
}

// loseTwo destroys two replicas of a shard at a moment when the third has all that was marked. Both must be replaced.
func (s *spares) loseTwo() {
	s.castOf(func(leader, second, third *machine) {
		log := s.logOf(leader.id.Shard)
		s.once(func() bool { return log.synced[third] == log.last }, func() {
			s.destroy(leader)
			s.destroy(second)
		})
	})
}
