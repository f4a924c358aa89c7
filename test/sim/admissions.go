package sim

import (
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/consensus/rosters"
	"keelstone.example/keelstone/internal/sys/disk"
)

const (
	// LastWords is a shard that dies while it reaches only two seats. Three others are then wiped in turn: each must soon be intact.
	LastWords = 177 * themeSeeds
	// OldAdmissions is two liars who have an honest seat's old request for admission, and propose it whenever they lead
	// a ballot: that seat must keep its place, and the operator's changes must count.
	OldAdmissions = 178 * themeSeeds
)

// rejoinLimit is how long a wiped seat may take to be intact beside a dead shard.
const rejoinLimit = 7 * time.Second

func init() {
	addStory(LastWords, story{plan: (*plan).planLastWords})
	addStory(OldAdmissions, story{plan: (*plan).planOldAdmissions})
}

func (p *plan) planLastWords(uint64) {
	p.mode, p.shards, p.replicas, p.certifyDelay, p.stormTime = rolling, 2, 3, 0, 10*time.Second+3*rejoinLimit
	p.story = func(r *run) { r.later(r.between(3*time.Second, 5*time.Second), r.leaveLastWords) }
}

func (r *run) leaveLastWords() {
	seats, replicas, d := r.some(roster.Seats, r.certifiers()), r.replicas(1), r.between(time.Second, 4*time.Second)
	r.injected("shard-dies-beside-two-seats", seats[:2], d)
	r.raise(r.plan.stormTime, &r.storm.widespread)
	r.meddle(d+time.Second, func(p *simloop.Packet) { p.Drop = has(replicas, p.From) && has(seats[2:], p.To) })
	if leader := r.leader(1); leader != nil && r.Chance(0.5) { // so that the last word is a claim
		r.stop(leader, false, r.plan.stormTime)
	}
	r.later(d, func() {
		for _, m := range replicas {
			r.stop(m, false, r.plan.stormTime)
		}
		r.later(time.Second, func() { r.wipeInTurn(seats[2:5]) })
	})
}

func (r *run) wipeInTurn(seats []*machine) {
	if len(seats) == 0 {
		return
	}
	m := seats[0]
	r.swapDisk(m, disk.NewMem(), 0)
	m.doubt = new(doubt)
	r.later(rejoinLimit, func() {
		if !m.Intact() {
			r.failf("rejoin-unfinished", "%s is not intact after %v", m, rejoinLimit)
		}
		r.wipeInTurn(seats[1:])
	})
}

func (p *plan) planOldAdmissions(uint64) {
	p.planSound(30*time.Second, (*run).proposeOldAdmission)
	p.mode = pair
}

func (r *run) proposeOldAdmission() {
	for _, m := range r.machinesWhere(func(m *machine) bool { return r.lies(m.Node) && m.lie == honest }) {
		m.lie = twin // so that nothing is owed of it
	}
	sound := r.honestSeats()[0]
	old := roster.NewAdmission(r.Network.ID, sound.View.Entry(), sound.id.Index, roster.Number{1}, sound.Key)
	r.injected("admission-kept", sound)
	r.meddle(r.plan.stormTime, func(p *simloop.Packet) {
		m, reports := p.Message.(*rosters.Report)
		switch {
		case !reports:
		case r.lies(p.From) && m.Proposal != nil:
			report, proposal := *m, *m.Proposal
			report.Proposal, proposal.Requests, p.Message = &proposal, []roster.Request{old}, &report
			r.saw("old-admissions-proposed")
		case p.From.View.Entry().Seats[sound.id.Index].Number == old.Admission.Number:
			r.failf("seat-shut-out", "%s is replaced by a process that is long gone", sound)
		}
	})
	r.changeBesideLiars()
}
