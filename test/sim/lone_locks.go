package sim

import (
	"slices"
	"time"

	"keelstone.example/keelstone/internal/certifier"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/sequencer"
	"keelstone.example/keelstone/internal/sys/disk"
)

// planLoneLock is the theme LoneLocks. A round is locked, every node loses power, and six seats
// go back to just before. No record has the round, and the seventh seat shows it only to the cold start's poll.
func (p *plan) planLoneLock(seed uint64) {
	p.planColdStart(seed)
	p.stormTime = 20*time.Second + coldStartLimit
	p.story = func(r *run) { r.later(r.between(6*time.Second, 10*time.Second), r.snapshotBeforeALock) }
}

func (r *run) snapshotBeforeALock() {
	holder := oneOf(r.Rand(), r.machinesWhere(func(m *machine) bool { return m.certifies() && m.lie == honest })...)
	old := map[*machine]*disk.Mem{}
	var round uint64
	var takenAt time.Duration
	end := r.meddle(r.plan.stormTime, func(p *simloop.Packet) {
		_, p.Drop = p.Message.(*sequencer.Write)
		if m, ok := p.Message.(*ballot.Commit); ok && round == 0 && m.Prepared.Block.Header.Round > r.rounds.number() {
			round, takenAt = m.Prepared.Block.Header.Round, r.Elapsed()
			for _, seat := range r.certifiers() {
				old[seat] = seat.Disk.Clone()
			}
		}
	})
	r.raise(r.plan.stormTime, &r.storm.widespread)
	r.once(func() bool {
		return round > 0 && round <= r.rounds.number() && r.rounds.number() <= holder.conduct.lock.Round
	}, func() {
		end()
		r.spends.forgotten = slices.DeleteFunc(slices.Clone(r.spends.open), func(a acceptance) bool { return r.spends.accepted[a] < takenAt })
		r.startBesideALoneLock(holder, old)
	})
}

func (r *run) startBesideALoneLock(holder *machine, old map[*machine]*disk.Mem) {
	r.injected("lone-lock", holder, holder.conduct.lock)
	author := r.machinesWhere(func(m *machine) bool { return m == r.sequencer() }) // its own copy of the record has the round
	for _, m := range r.machines {
		r.stop(m, true, r.between(0, 3*time.Second))
		if m.certifies() && m != holder {
			r.swapDisk(m, old[m], 0)
		}
	}
	relapses := map[*simloop.Node]*machine{}
	for _, m := range r.some(r.Rand().IntN(4), r.certifiers()) {
		relapses[m.Node] = m
	}
	r.meddle(r.plan.stormTime, func(p *simloop.Packet) {
		switch p.Message.(type) {
		case *ballot.Open:
			p.Drop = p.To == holder.Node
		case *certifier.Knowledge:
			p.Drop = p.From == holder.Node
		case *sequencer.Found:
			p.Drop = has(author, p.From)
		case *certifier.Inquiry: // its poll has just ended
			if m := relapses[p.From]; m != nil {
				delete(relapses, p.From)
				r.later(r.between(0, 20*time.Millisecond), func() { r.stop(m, true, 0) })
			}
		}
	})
	if before := r.rounds.number(); r.plan.mode == rolling {
		r.later(coldStartLimit, func() {
			if r.saw("starts-beside-a-lone-lock"); r.rounds.issued <= before {
				r.failf("cold-start-held", "six seats have not gone on from round %d", before)
			}
		})
	}
}

// once runs f as soon as due holds, unless the storm is over by then.
func (r *run) once(due func() bool, f func()) {
	if due() {
		f()
		return
	}
	r.later(pollEvery, func() { r.once(due, f) })
}
