package sim

import (
	"time"

	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/sys/disk"
)

const (
	// Rejoins is honest seats that lose their data and know it, beside two liars and at times a sequencer that lies too.
	// None of them is one of the two faults, so every promise must hold.
	Rejoins = 122 * themeSeeds
	// ForgottenLocks is a seat that locks a round beside two liars, is wiped, and rejoins before two more get the request. Those two
	// and the sequencer are then cut off: no round that the sequencer could certify may get a rival.
	ForgottenLocks = 123 * themeSeeds
)

func init() {
	addStory(Rejoins, story{plan: (*plan).planRejoins, assents: true})
	addStory(ForgottenLocks, story{plan: (*plan).planForgottenLock, assents: true})
}

func (p *plan) planRejoins(seed uint64) {
	p.mode, p.replicas = []mode{pair, pair, twoFaced, rolling}[seed%4], max(p.replicas, 3)
	wipes := map[*machine]int{}
	wipe := func(r *run) { r.wipeHonestSeat(wipes) }
	menu := []func(*run){wipe, wipe, wipe, (*run).reorderMessages, (*run).isolateCertifier}
	if p.mode != twoFaced {
		menu = append(menu, (*run).halfFinish, (*run).handOver, (*run).stopOne, (*run).loseReplicaDisk, (*run).moveReplica, (*run).freezeSequencer)
	}
	p.story = func(r *run) {
		if p.mode == twoFaced {
			r.later(r.between(2*time.Second, 6*time.Second), r.betray)
		}
		var next func()
		next = func() {
			r.later(r.between(0, 2*p.faultGap), next)
			oneOf(r.Rand(), menu...)(r)
		}
		r.later(r.between(time.Second, 4*time.Second), next)
		r.every(time.Second, r.apart(r.takeBackups))
	}
}

// wipeHonestSeat leaves five seats that can brief it, if the liars will. It takes none so often that its admissions are paced.
func (r *run) wipeHonestSeat(wipes map[*machine]int) {
	away := r.machinesWhere(func(m *machine) bool { return m.doubt != nil })
	sound := r.machinesWhere(func(m *machine) bool {
		return m.certifies() && !r.lies(m.Node) && m.doubt == nil && wipes[m] < pacedAdmissions-1
	})
	if len(sound) == 0 || len(away) >= either(r.plan.mode == rolling, 2, 1) {
		return
	}
	m := oneOf(r.Rand(), sound...)
	wipes[m]++
	r.loseDisk(m, r.between(0, time.Second))
	m.doubt = new(doubt)
}

func (p *plan) planForgottenLock(uint64) {
	p.mode, p.replicas, p.certifyDelay, p.certifyTimeout, p.stormTime = third, 3, 0, 0, 18*time.Second
	p.story = func(r *run) {
		for _, liar := range r.machinesWhere(func(m *machine) bool { return r.lies(m.Node) }) {
			liar.lie = signsAnything
		}
		r.later(r.between(4*time.Second, 5*time.Second), func() { r.once(func() bool { return r.sequencer() != nil }, r.forgetLock) })
	}
}

func (r *run) forgetLock() {
	seats, wiped, sequencer := r.honestSeats(), r.certifiers()[r.plan.restored], r.sequencer()
	r.injected("lock-forgotten", sequencer, wiped)
	var late []func()
	locked, rejoined := false, false
	deliver := r.meddle(r.plan.stormTime, func(p *simloop.Packet) {
		switch m := p.Message.(type) {
		case *ballot.LockVote:
			locked = locked || p.From == wiped.Node && late != nil
		case *ballot.Commit:
			if to := p.To; has(seats, to) && m.Locked == nil && !rejoined {
				if p.Drop = true; has(seats[:2], to) && !locked {
					late = append(late, func() { sequencer.Env.Send(to.Name, m) })
				}
			}
		case *ballot.Prepare, *ballot.Open:
			p.Drop = locked
		}
	})
	r.once(func() bool { return locked }, func() {
		r.swapDisk(wiped, disk.NewMem(), 0)
		r.once(wiped.Intact, func() {
			rejoined = true
			for _, send := range late {
				send()
			}
			r.later(100*time.Millisecond, func() {
				deliver()
				r.cutOff(6*time.Second, seats[0], seats[1])
				r.removeRecords(r.candidates())
			})
		})
	})
}

// awaitPacedSeats lets the minute pass that a seat must wait for its fourth admission in a row.
func (r *run) awaitPacedSeats() {
	for _, m := range r.machinesWhere(func(m *machine) bool { return m.doubt != nil }) {
		admissions := map[uint64]bool{}
		for _, v := range r.publisher.counted {
			admissions[v.Entry().Seats[m.id.Index].Since] = true
		}
		if len(admissions) > pacedAdmissions {
			r.RunUntil(time.Minute, m.Intact)
		}
	}
}
