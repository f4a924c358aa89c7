package sim

import (
	"fmt"
	"slices"
	"syscall"
	"time"

	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/consensus/fence"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

const (
	maxBackups = 3  // of each machine
	maxFlips   = 16 // in one block of a certifier's files, which parity corrects
	// relearnTime is how long a certifier that lost state counts as faulty once
	// it is ready. It is longer than any message is held back.
	relearnTime = 7 * time.Second
)

// loss is what a machine must do before it no longer counts as having lost state.
type loss struct {
	entry proof.Position // a replica must sync the log up to here
	round uint64         // and this round must be certified
	since time.Duration  // when it was last seen not ready
}

func (r *run) takeBackups() {
	if r.storm.over {
		return
	}
	for _, m := range r.machines {
		if r.mayLose(m) && r.Chance(0.25) {
			m.backups = append(m.backups, m.Disk.Clone())
			if len(m.backups) > maxBackups {
				m.backups = slices.Delete(m.backups, 1, 2)
			}
		}
	}
}

// mayLose reports whether the fault model lets a machine lose state now. A
// marked entry is on a majority, so a minority of a shard may be without it.
func (r *run) mayLose(m *machine) bool {
	p := &r.plan
	others := func(group []*machine) (n int) {
		for _, o := range group {
			if o != m && (o.loss != nil || o.rotten) {
				n++
			}
		}
		return n
	}
	switch {
	case !m.certifies():
		return (p.mode != third || r.inTheme(RestoredSeats) || r.inTheme(ForgottenRecords) || r.inTheme(ChangingCandidates)) && others(r.replicas(m.id.Shard)) < p.minority(m.id.Shard)
	case p.mode == rolling:
		return others(r.certifiers()) < proof.CommitteeSize-quorum
	}
	return p.suspects.Has(m.id.Index) || p.mode == third && m.id.Index == p.restored
}

// anyThatMayLose returns nil if none of the group may.
func (r *run) anyThatMayLose(group []*machine) *machine {
	group = slices.DeleteFunc(slices.Clone(group), func(m *machine) bool { return !r.mayLose(m) })
	if len(group) > 0 {
		return oneOf(r.Rand(), group...)
	}
	return nil
}

// swapDisk stops a machine for d and gives it another disk.
func (r *run) swapDisk(m *machine, with *disk.Mem, d time.Duration) {
	r.stop(m, r.Chance(0.5), d)
	m.Disk, m.conduct, m.word, m.loss = with, conduct{}, nil, &loss{round: r.rounds.number() + 2}
	if r.plan.mode == third && m.certifies() && m.id.Index == r.plan.restored {
		m.doubt = new(doubt) // it knows that it was restored, but beside two liars it may miss any lock or mark
	}
	if !m.certifies() {
		log := r.logOf(m.id.Shard)
		m.loss.entry = log.last
		delete(log.synced, m)
	}
}

// loseDisk brings a machine back on an old disk or an empty one.
func (r *run) loseDisk(m *machine, d time.Duration) {
	role := either(m.certifies(), "certifier", "replica")
	if len(m.backups) == 0 || r.Chance(0.35) {
		r.injected(role+"-on-empty-disk", m, d)
		r.swapDisk(m, disk.NewMem(), d)
		return
	}
	r.injected(role+"-on-old-disk", m, d)
	r.swapDisk(m, oneOf(r.Rand(), m.backups...).Clone(), d)
}

func (r *run) noteRecovery(m *machine) {
	l := m.loss
	switch {
	case l == nil:
	case !m.ready():
		l.since = r.Elapsed()
	case r.rounds.issued < l.round:
	case m.certifies() && r.Elapsed()-l.since > relearnTime,
		!m.certifies() && m.life.status.Round >= l.round && (r.logOf(m.id.Shard).synced[m].Compare(l.entry) > 0 || m.life.status.Leader):
		r.notef("%s has made up for its lost disk", m)
		m.loss = nil
	}
}

func (r *run) loseReplicaDisk() {
	if m := r.anyThatMayLose(r.replicas(r.anyShard())); m != nil {
		r.loseDisk(m, r.spell())
	}
}

func (r *run) loseCertifierDisk() {
	group := r.certifiers()
	if r.plan.mode == third {
		group = group[r.plan.restored:][:1]
	}
	if m := r.anyThatMayLose(group); m != nil {
		r.loseDisk(m, r.spell())
	}
}

// loseDiskOfOtherHolder leaves spends on a bare majority of a shard. It then
// takes the leader away, and the other holders' disks. Those that remain are a
// majority that has never seen the spends. The leader's marks may be on their way still.
func (r *run) loseDiskOfOtherHolder() {
	shard := r.anyShard()
	leader := r.leader(shard)
	if leader == nil || r.plan.replicas == 1 {
		return
	}
	followers := r.some(r.plan.replicas, slices.DeleteFunc(r.replicas(shard), func(m *machine) bool { return m == leader }))
	holders, rest := followers[:len(followers)/2], followers[len(followers)/2:]
	alone, lateMarks := r.between(300*time.Millisecond, 2*time.Second), r.Chance(0.5)
	r.cutOff(alone, rest...)
	if lateMarks {
		r.later(max(alone-2*r.plan.sendGap, 0), func() {
			delay := r.between(300*time.Millisecond, 1500*time.Millisecond)
			r.disrupt(2*time.Second, func(p *simloop.Packet) {
				if _, note := p.Message.(*fence.Note); note && p.From == leader.Node {
					p.Delay += delay
				}
			})
		})
	}
	r.later(alone, func() {
		r.injected("only-other-holder-unreachable", leader)
		if d := r.between(time.Second, 5*time.Second); lateMarks || r.Chance(0.3) {
			r.disrupt(d, func(p *simloop.Packet) {
				p.Drop = p.From == leader.Node && has(followers, p.To) || p.To == leader.Node && has(followers, p.From)
			})
		} else {
			r.stop(leader, true, d)
		}
		for _, m := range holders {
			if r.mayLose(m) {
				r.loseDisk(m, 0)
			}
		}
	})
}

// hideCommit has a round committed by the liars and three honest certifiers,
// and lets nobody see the votes. It then restores one of the three, takes the
// other two away and stops the sequencer. No certifier in reach has the lock.
func (r *run) hideCommit() {
	others := r.honestSeats()
	lockers, rest, restored := others[:2], others[2:], r.certifiers()[r.plan.restored]
	d := 2*r.plan.roundLength + r.spell()/4
	r.disrupt(d, func(p *simloop.Packet) {
		_, commit := p.Message.(*ballot.Commit)
		_, vote := p.Message.(*ballot.CommitVote)
		p.Drop = vote || commit && has(rest, p.To)
	})
	r.later(d, func() {
		r.injected("commit-known-to-nobody-in-reach", lockers)
		r.cutOff(r.between(2*time.Second, 6*time.Second), lockers...)
		if r.mayLose(restored) {
			r.loseDisk(restored, 0)
		}
		if leader := r.sequencer(); leader != nil {
			r.stop(leader, r.Chance(0.5), r.spell())
		}
	})
}

// loseAllButOneDisk leaves one copy of a shard, once a follower has synced all that was sent.
func (r *run) loseAllButOneDisk() {
	shard := r.anyShard()
	log, replicas := r.logOf(shard), r.replicas(shard)
	i := slices.IndexFunc(replicas, func(m *machine) bool {
		return m.ready() && m.loss == nil && !m.rotten && log.synced[m] == log.last
	})
	if i < 0 || len(replicas) == 1 || r.plan.mode == third || int(shard) >= r.plan.shards {
		return
	}
	r.injected("all-but-one-replica-lost", replicas[i])
	for _, m := range slices.Delete(replicas, i, i+1) {
		r.loseDisk(m, r.spell())
	}
}

// flipBits damages a disk. Nothing scrubs, so the damage may lie unread, and the
// machine counts as having lost state for the rest of the run.
func (r *run) flipBits() {
	m := r.anyThatMayLose(oneOf(r.Rand(), r.replicas(r.anyShard()), r.replicas(r.anyShard()), r.certifiers()))
	if m == nil || len(m.Disk.Files()) == 0 || m.loss != nil && !m.certifies() {
		return
	}
	var names []string
	files := m.Disk.Files()
	if r.Chance(0.5) { // several records of one file
		files = []string{oneOf(r.Rand(), files...)}
	}
	for range oneOf(r.Rand(), 1, 3, 10) {
		if name := oneOf(r.Rand(), files...); m.Disk.FlipRandomBit(name, r.Rand()) {
			names = append(names, name)
		}
	}
	r.injected("flipped-bits", m, names)
	m.rotten = true
	if r.Chance(0.5) {
		r.stop(m, r.Chance(0.5), r.spell())
	}
}

// flipCertifierBits flips a bit near the start of each page of a certifier's
// files, where their records begin, and restarts it. Any certifier may be hit:
// it loses nothing, and so is not one of the faulty.
func (r *run) flipCertifierBits() {
	m := oneOf(r.Rand(), r.certifiers()...)
	r.injected("flipped-bits-in-every-copy", m)
	r.stop(m, r.Chance(0.5), r.spell())
	m.flips++
	if m.flips > maxFlips {
		return
	}
	for _, name := range m.Disk.Files() {
		for page := int64(0); m.Disk.FlipBit(name, 8*page*disk.Align+r.Rand().Int64N(8*100)) == nil; page++ {
		}
	}
}

// spoilSectors makes one sector unreadable in some of a machine's files. As with flipped
// bits, a replica then counts as having lost state, and a certifier must lose nothing.
func (r *run) spoilSectors() {
	m := oneOf(r.Rand(), r.certifiers()...)
	if r.Chance(0.7) {
		m = r.anyThatMayLose(r.replicas(r.anyShard()))
	}
	if m == nil || m.loss != nil {
		return
	}
	before := len(m.spoiled)
	for _, name := range m.Disk.Files() {
		if !slices.Contains(m.spoiled, name) && r.Chance(0.4) && m.Disk.SpoilRandomSector(name, r.Rand()) {
			m.spoiled = append(m.spoiled, name)
		}
	}
	r.injected("unreadable-sectors", m, m.spoiled[before:])
	m.rotten = m.rotten || !m.certifies()
	if r.Chance(0.5) {
		r.stop(m, r.Chance(0.5), r.spell())
	}
}

// failForLackOfRoom is a quota or a thinly provisioned volume: the disk reports
// free space, and yet a change may fail. A whole shard may share the volume.
func (r *run) failForLackOfRoom() {
	group, d := oneOf(r.Rand(), []*machine{r.victim()}, r.replicas(r.anyShard())), r.spell()
	r.notef("changes to the disks of %v find no room for %v", group, d)
	for _, m := range group {
		r.raise(d, &m.noRoom, &m.troubles)
	}
}

// lacksRoom is failForLackOfRoom's part of the disk's hook. It spares writes, which may
// come from several goroutines at once, and which fillDisk fails.
func (m *machine) lacksRoom(op disk.Op) error {
	if m.noRoom == 0 || !op.Mutates() || op == disk.OpWrite || !m.run.Chance(0.3) {
		return nil
	}
	m.run.injected("no-room-at-a-"+string(op), m)
	m.life.badSync = m.life.badSync || op == disk.OpSync
	return fmt.Errorf("%w: %w", disk.ErrInjected, oneOf(m.run.Rand(), syscall.ENOSPC, syscall.EDQUOT))
}

func (r *run) fillDisk() {
	group, d := oneOf(r.Rand(), []*machine{r.victim()}, []*machine{r.victim()}, r.replicas(r.anyShard())), 2*r.spell()
	if leader := r.leader(r.anyShard()); leader != nil && r.Chance(0.3) { // for longer than a deadline
		group, d = []*machine{leader}, 11*r.plan.roundLength
	}
	r.fillDisksOf(group, d)
}

func (r *run) fillDisksOf(group []*machine, d time.Duration) {
	r.injected("full-disk", group, d)
	for _, m := range group {
		r.raise(d, &m.full, &m.troubles)
		m.Disk.SetFull(true)
		r.lasting(d, func() { m.Disk.SetFull(m.full > 0) })
	}
}

func (r *run) failSyncs() {
	m, d := r.victim(), r.spell()
	r.notef("syncs of %s fail for %v", m, d)
	r.raise(d, &m.badSyncs, &m.troubles)
}
