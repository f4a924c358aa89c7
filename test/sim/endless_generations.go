package sim

import (
	"fmt"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/consensus/rosters"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// EndlessGenerations is two liars who ask to be admitted again and again, with or without a wipe, while the operator makes changes.
// Rounds must go on, each change must count, and neither liar may begin more generations than its pace allows.
const EndlessGenerations = 111 * themeSeeds

const (
	// changeLimit is how long a roster may take beside them. A height whose first two leaders are silent takes 2.5 s.
	changeLimit = 12 * time.Second
	// pacedAdmissions is how many a seat may have at once. It gets one more each minute.
	pacedAdmissions = 3
)

func init() { addStory(EndlessGenerations, story{plan: (*plan).planEndlessGenerations}) }

func (p *plan) planEndlessGenerations(uint64) {
	p.planSound(30*time.Second, (*run).askForGenerations)
	p.mode = pair
}

func (r *run) askForGenerations() {
	for _, m := range r.machinesWhere(func(m *machine) bool { return r.lies(m.Node) }) {
		r.injected("liar-asks-for-generations", m)
		if m.lie == honest {
			m.lie = twin // so that nothing is owed of it
		}
		r.keepAsking(m, oneOf(r.Rand(), 20*time.Millisecond, 300*time.Millisecond, 3*time.Second))
	}
	r.requireRounds(3 * time.Second)
	r.later(r.between(0, 3*time.Second), r.changeBesideLiars)
	r.later(r.plan.stormTime-r.Elapsed()-time.Millisecond, r.checkPace)
}

func (r *run) keepAsking(m *machine, gap time.Duration) {
	switch {
	case !m.Up() || m.View.Height() == 0:
	case gap >= time.Second || r.Chance(0.02):
		r.swapDisk(m, disk.NewMem(), 0)
	default:
		var number roster.Number
		copy(number[:], r.newKey())
		request := roster.NewAdmission(r.Network.ID, m.View.Entry(), m.id.Index, number, m.Key)
		loop.Broadcast(m.Env, r.Roster.Certifiers(), &rosters.Report{
			Height: m.View.Height(), Counts: m.View.Counts(), Roster: m.View.Entry().Roster,
			Backs: either(r.Chance(0.5), nil, []proof.Hash{request.ID()}), Request: &request,
		})
	}
	r.later(r.between(0, 2*gap), func() { r.keepAsking(m, gap) })
}

func (r *run) changeBesideLiars() {
	r.Roster = r.Roster.Next()
	r.Roster.Nodes[0].Admin = fmt.Sprint("admin:", r.Roster.Version)
	version := r.Roster.Version
	r.later(changeLimit, func() {
		if r.counted().Roster.Version < version {
			r.failf("change-stopped", "roster %d does not count after %v", version, changeLimit)
		}
	})
	r.once(r.publisher.settled, func() { r.later(r.between(0, 4*time.Second), r.changeBesideLiars) })
}

func (r *run) checkPace() {
	var admitted [roster.Seats]int
	for i, v := range r.publisher.counted[1:] {
		for seat, h := range v.Entry().Seats {
			if h.Since != r.publisher.counted[i].Entry().Seats[seat].Since {
				r.saw("admissions")
				if admitted[seat]++; admitted[seat] > pacedAdmissions+int(r.Elapsed()/time.Minute) {
					r.failf("unpaced", "seat %d has begun %d generations in %v", seat, admitted[seat], r.Elapsed())
				}
			}
		}
	}
}
