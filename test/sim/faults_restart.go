package sim

import (
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/consensus/fence"
	"keelstone.example/keelstone/internal/sys/disk"
)

// fate is what becomes of a lost shard's replicas.
type fate string

const (
	destroyed fate = "shard-destroyed"
	// wiped replicas start again on empty disks, and campaign in vain under their old keys.
	wiped fate = "shard-wiped"
	// missing replicas are only down or cut off, and come back at any point of the recovery.
	missing fate = "shard-missing"
	// unharmed replicas are not lost at all: the operator is mistaken.
	unharmed fate = "restart-of-a-live-shard"
)

// loseShards takes one shard, or all, from the network, and has the operator recover them.
// It may first leave the rounds in flight in an awkward state.
func (r *run) loseShards() {
	o := r.operator
	if o.stage != idle || o.losses == maxLosses || r.Elapsed()+r.silence() > r.plan.stormTime {
		return
	}
	cut := r.rounds.chain[r.rounds.issued].Cut
	shards := []uint16{oneOf(r.Rand(), 0, oneOf(r.Rand(), cut...).Shard, cut[len(cut)-1].Shard)}
	if r.Chance(0.3) {
		shards = nil
		for _, span := range cut {
			shards = append(shards, span.Shard)
		}
	}
	o.stage, o.shards = struck, shards
	o.losses++
	lead := r.between(r.plan.roundLength, 3*r.plan.roundLength)
	oneOf(r.Rand(), func(time.Duration) {}, r.lockAFew, r.lockAFew, r.hideCertificates, r.holdRoundsInFlight)(lead)
	if r.Chance(0.5) {
		r.stopArchive()
	}
	r.After(lead, r.apart(func() {
		what := oneOf(r.Rand(), destroyed, destroyed, destroyed, wiped, missing, missing, missing, unharmed)
		if r.inTheme(PowerCuts) {
			what = destroyed
			r.cutAllPower()
		}
		r.injected(string(what), shards)
		r.strike(shards, what)
		o.begin(what)
	}))
}

func (r *run) silence() time.Duration { return fence.Silence(r.plan.roundLength) }

func (r *run) strike(shards []uint16, what fate) {
	away, cutOff := r.between(r.silence(), 2*r.silence()), r.Chance(0.5)
	for _, shard := range shards {
		if what == missing && cutOff {
			r.cutOff(away, r.replicas(shard)...)
			continue
		}
		for _, m := range r.replicas(shard) {
			switch what {
			case destroyed:
				m.Crash()
				m.heldDown++
			case wiped:
				r.swapDisk(m, disk.NewMem(), r.spell())
			case missing:
				r.stop(m, true, away)
			}
		}
	}
}

// lockAFew lets only some certifiers lock the next rounds, and nobody see their votes.
func (r *run) lockAFew(d time.Duration) {
	lockers := r.some(1+r.Rand().IntN(5), r.certifiers())
	r.injected("rounds-locked-by-a-few", lockers)
	r.disrupt(d+time.Second, func(p *simloop.Packet) {
		_, commit := p.Message.(*ballot.Commit)
		_, vote := p.Message.(*ballot.LockVote)
		p.Drop = vote || commit && !has(lockers, p.To)
	})
}

// hideCertificates keeps the next rounds' announcements from everyone.
func (r *run) hideCertificates(d time.Duration) {
	r.injected("certificates-unannounced")
	r.disrupt(d+time.Second, func(p *simloop.Packet) { _, p.Drop = unwrap(p.Message).(*wire.Certified) })
}

// holdRoundsInFlight leaves the next rounds prepared until the lost shards have long been silent.
func (r *run) holdRoundsInFlight(d time.Duration) {
	r.injected("rounds-held-in-flight")
	r.disrupt(d+r.silence()+3*time.Second, func(p *simloop.Packet) { _, p.Drop = p.Message.(*ballot.Commit) })
}

// replaceReplicas publishes the roster of a restart. The old replicas stay as they are, up or down,
// and never hear of it. Nor do some others, for a while.
func (r *run) replaceReplicas(shards []uint16) {
	old := r.Roster
	r.spreadDuringStorm(old)
	for _, shard := range shards {
		for _, former := range r.replicas(shard) {
			m := r.succeed(former, old)
			if r.Chance(0.2) {
				r.injected("new-replica-on-the-old-disk", m)
				m.Disk, m.rotten = former.Disk.Clone(), former.rotten
			}
			r.holdDown(m, r.spell())
			if !r.storm.over && r.Chance(0.3) {
				r.arm(m)
			}
		}
	}
	r.keepOutcasts()
}

// succeed gives a replica's name to a new machine. The former one keeps its last roster.
func (r *run) succeed(former *machine, old *roster.Roster) *machine {
	r.loot.retired = append(r.loot.retired, retiredKey{former.id, former.Key})
	r.machines = slices.DeleteFunc(slices.Clone(r.machines), func(m *machine) bool { return m == former })
	r.former = append(r.former, former)
	former.outcast = old
	r.Rekey(former.Name)

	m := r.addMachine(former.id)
	m.leaves, m.loss = former.leaves, &loss{entry: r.logOf(former.id.Shard).last, round: r.rounds.number() + 2}
	return m
}

func (r *run) spreadDuringStorm(old *roster.Roster) {
	if !r.storm.over {
		r.spread(old, nil)
		r.arm(oneOf(r.Rand(), r.certifiers()...))
	}
}

// keepOutcasts holds the replicas of a replaced log to their last roster, whatever a fault's end gives them.
func (r *run) keepOutcasts() {
	for _, m := range r.former {
		m.Roster = m.outcast
	}
}

// replayRestart has the operator say again what it said in an earlier restart, or run that again.
func (r *run) replayRestart() {
	o := r.operator
	switch {
	case len(o.said) == 0 || !o.Up():
	case o.stage == idle && r.Chance(0.3):
		r.injected("restart-run-again")
		o.stage, o.Disk = enacting, disk.NewMem()
		o.Restart()
	default:
		r.injected("restart-replayed")
		for _, message := range o.said {
			for _, c := range r.Roster.Certifiers() {
				o.life.Loop.Send(c.Name, message)
			}
		}
	}
}
