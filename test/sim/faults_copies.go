package sim

import (
	"maps"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/certifier"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/consensus/fence"
	"keelstone.example/keelstone/internal/consensus/rosters"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// doubt is a certifier's while it knows its data for a copy, which is until it has rejoined.
// Whatever it signs meanwhile must show the lock and the marks that five seats had when it went back.
type doubt struct {
	lock  ballot.Rank
	marks map[uint16]proof.Position

	stuckFor time.Duration // on end since the storm: see resumeThreeSeats
}

// resumeAfter is time enough for a seat to rejoin by itself, if its peers let it.
const resumeAfter = 3 * time.Second

// Intact implements certifier.Standing.
func (m *machine) Intact() bool { return m.doubt == nil }

// Excused implements certifier.Standing. At most three seats are in doubt at once: see resumeThreeSeats.
func (m *machine) Excused() bool { return m.doubt != nil && m.word != nil }

// Waived implements certifier.Standing.
func (m *machine) Waived() []string { return m.word }

// MarkIntact implements certifier.Standing.
func (m *machine) MarkIntact() bool {
	m.run.notef("%s has intact data again", m)
	m.run.saw(either(m.Excused(), "resumes", "rejoins"))
	if !m.Excused() { // its conduct must now show all that
		m.conduct.lock, m.conduct.marks = m.doubt.lock, maps.Clone(m.doubt.marks)
	}
	m.doubt = nil
	return true
}

// MarkDoubtful implements certifier.Standing.
func (m *machine) MarkDoubtful() bool {
	m.doubt, m.word = new(doubt), nil
	return true
}

// resumeThreeSeats gives the operator's word to one seat in doubt, once it has long waited for two
// or more others that are in doubt too or lie, and for no sound node that has yet to do its part. Nothing else can end that wait. Call it at each poll.
func (r *run) resumeThreeSeats() {
	if slices.ContainsFunc(r.machines, (*machine).Excused) {
		return
	}
	// A seat that no entry admits waits for all six. If both liars keep their votes back, the other four can do no more than back its request.
	unvoted := len(r.machinesWhere(func(m *machine) bool { return m.certifies() && m.replayer.holdsBack(new(rosters.Report)) })) == 2
	isSound := func(name string) bool {
		return !slices.ContainsFunc(r.certifiers(), func(m *machine) bool {
			return m.Name == name && (m.doubt != nil || m.lie != honest || unvoted && m.Up() && m.life.backsAnEntry)
		})
	}
	for _, m := range r.machinesWhere(func(m *machine) bool { return m.doubt != nil && m.Up() }) {
		seat, started := m.life.node.(*certifier.Certifier)
		if !started {
			continue
		}
		awaited := seat.Awaited()
		denied := seat.Tally().Merged == proof.CommitteeSize && len(awaited) == 2
		ignored := r.plan.replayers.Len() == 2 && len(awaited) >= 2 // two replayers may admit nobody
		if !denied && !ignored || slices.ContainsFunc(awaited, isSound) {
			m.doubt.stuckFor = 0
		} else if m.doubt.stuckFor += pollEvery; m.doubt.stuckFor > resumeAfter {
			r.notef("%s is resumed", m)
			m.word = awaited
			return
		}
	}
}

// putBackCopies lets two seats miss some locks and marks. Three of the five that have them then go back: two
// or three to copies, and perhaps one to a snapshot, which looks intact. The other two are cut off, and the
// leaders stop. So five seats are in reach, none has those locks and marks, and at most three look intact.
func (r *run) putBackCopies() {
	seats := r.some(proof.CommitteeSize, r.certifiers())
	if r.storm.copying || slices.ContainsFunc(seats, func(m *machine) bool { return m.loss != nil || m.doubt != nil }) {
		return
	}
	behind, holders, back := seats[:2], seats[2:4], seats[4:]
	var copies []*disk.Mem
	for _, m := range back {
		copies = append(copies, either(r.Chance(0.3), disk.NewMem(), m.Disk.Clone()))
	}
	missing := r.plan.certifyDelay + r.plan.roundLength + r.between(0, 2*time.Second)
	r.storm.copying = true
	r.cutOff(missing, behind...)
	r.later(missing, func() {
		r.storm.copying = false
		away, hidden := r.between(2*time.Second, 6*time.Second), r.Chance(0.6)
		r.injected(either(hidden, "two-copies-and-a-snapshot", "three-copies"), back, away)
		r.disrupt(away, func(p *simloop.Packet) { p.Drop = has(holders, p.From) != has(holders, p.To) })
		known := r.knownToFive()
		for i, m := range back {
			r.swapDisk(m, copies[i], r.between(0, 500*time.Millisecond))
			if i > 0 || !hidden {
				m.doubt = new(known)
			}
		}
		for _, shard := range r.Roster.Shards() {
			if leader := r.leader(shard); leader != nil {
				r.stop(leader, r.Chance(0.5), r.between(0, away))
			}
		}
	})
}

// knownToFive returns the highest lock, and each shard's highest mark, that five seats have confirmed.
func (r *run) knownToFive() doubt {
	known := doubt{marks: map[uint16]proof.Position{}}
	var locks []ballot.Rank
	marks := map[uint16][]proof.Position{}
	for _, m := range r.certifiers() {
		locks = append(locks, m.conduct.lock)
		for _, shard := range r.Roster.Shards() {
			marks[shard] = append(marks[shard], m.conduct.marks[shard])
		}
	}
	known.lock = slices.SortedFunc(slices.Values(locks), ballot.Rank.Compare)[proof.CommitteeSize-quorum]
	for shard, noted := range marks {
		known.marks[shard] = slices.SortedFunc(slices.Values(noted), proof.Position.Compare)[proof.CommitteeSize-quorum]
	}
	return known
}

// checkDoubt takes what a certifier sends.
func (r *run) checkDoubt(m *machine, message any) {
	if m.doubt == nil {
		return
	}
	switch message := message.(type) {
	case *ballot.Promised:
		if message.Lock.Rank().Compare(m.doubt.lock) < 0 {
			r.failf("copy-goes-on", "%s, on a copy, shows lock %v; five seats had %v", m, message.Lock.Rank(), m.doubt.lock)
		}
	case *fence.Granted:
		if shard := message.Claim.Shard; message.Mark.Position().Compare(m.doubt.marks[shard]) < 0 {
			r.failf("copy-goes-on", "%s, on a copy, shows mark %v of shard %d; five seats had %v", m, message.Mark.Position(), shard, m.doubt.marks[shard])
		}
	}
}
