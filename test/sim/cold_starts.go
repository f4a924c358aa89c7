package sim

import (
	"math"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/certifier"
	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/ops/rollback"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// coldStartLimit is how long a quorum start may take to certify, once it has all that it needs.
const coldStartLimit = 25 * time.Second

// guarded is what a machine needs to run behind the rollback guard.
type guarded struct {
	folder   *disk.Mem
	approves bool // a quorum start
	copied   bool // its stamp does not fit

	program    int                  // how many it has left
	continuity *rollback.Continuity // from the last of those
}

// behindTheGuard reports whether the run's theme is one in which the nodes have the rollback guard.
func (r *run) behindTheGuard() bool {
	return storyOf(r.result.Seed).guarded || slices.ContainsFunc([]uint64{ColdStarts, LoneLocks, ResumedSeats, Switches, FalseSwitches, Doubts}, r.inTheme)
}

func (m *machine) openGate(env loop.Env) (loop.Handler, error) {
	if m.guard.folder == nil {
		m.guard.folder = disk.NewMem()
	}
	cfg := rollback.Config{
		Folder: m.guard.folder, OpenBucket: m.run.openBucket, Continuity: m.guard.continuity,
		Stored: func() (wire.Latest, error) { return rollback.StoredByReplica(env, m.run.Genesis) },
		Start:  func(s certifier.Standing) (rollback.Logic, error) { return m.startLogic(env, s) },
	}
	m.guard.continuity = nil
	if m.certifies() {
		cfg.Stored = func() (wire.Latest, error) { return certifier.StoredLatest(env) }
		cfg.Incarnation = func() (roster.Incarnation, bool) { return certifier.StoredIncarnation(env) }
		cfg.Lock, cfg.QuorumStart = certifier.StoredLock(env), func() bool { return m.guard.approves }
		cfg.Copied, cfg.Proven = m.guard.copied, func() { m.guard.copied = false }
	}
	return rollback.Open(env, cfg)
}

// urgeOn is a liar's answer to a node that waits. It denies every round, and says all that could end the wait.
func urgeOn(m *rollback.Request) *rollback.Answer {
	return &rollback.Answer{
		Nonce: m.Nonce, Proven: true, Live: true, Running: true, QuorumStart: true,
		ArchiveRead: true, ArchiveEnd: new(uint64), Locked: math.MaxUint64,
		Lock: &ballot.Prepared{Ballot: proof.Ballot{Term: math.MaxUint64}, Endorsement: new(ballot.Endorsement)},
	}
}

// planColdStart is the theme ColdStarts. Every node loses power, and one site of four stays dead.
func (p *plan) planColdStart(seed uint64) {
	p.mode, p.replicas, p.stormTime = either(seed%3 == 0, pair, rolling), 3, 60*time.Second
	p.certifyDelay = min(p.certifyDelay, 1500*time.Millisecond)
	p.story = func(r *run) {
		r.later(r.between(8*time.Second, 10*time.Second), func() {
			old := map[*machine]*disk.Mem{}
			for _, m := range r.certifiers() {
				old[m] = m.Disk.Clone()
			}
			r.later(r.between(time.Second, 6*time.Second), func() { r.startCold(old) })
		})
	}
}

// startCold requires that no honest seat signs unless five that look intact approve, and the archive is up.
// With no liars, rounds must then resume. Two seats may be on old disks in the liars' place.
func (r *run) startCold(old map[*machine]*disk.Mem) {
	site := oneOf(r.Rand(), r.Roster.Sites()...)
	for _, m := range r.machines {
		r.stop(m, true, either(r.siteOf(m.Node) == site, r.plan.stormTime, r.between(0, 3*time.Second)))
	}
	r.raise(r.plan.stormTime, &r.storm.widespread)
	seats := slices.DeleteFunc(r.certifiers(), func(m *machine) bool { return r.siteOf(m.Node) == site })
	for _, m := range r.some(oneOf(r.Rand(), 0, 3, 4, 5, 7, 7, 7, 7), seats) {
		m.guard.approves = true
	}
	for _, m := range r.some(either(r.plan.mode == rolling, r.Rand().IntN(3), 0), seats) {
		r.swapDisk(m, old[m], 0)
		m.guard.copied = r.Chance(0.3)
		r.injected(either(m.guard.copied, "cold-start-on-a-copy", "cold-start-on-a-snapshot"), m)
	}
	approving := slices.DeleteFunc(seats, func(m *machine) bool { return m.lie == honest && (!m.guard.approves || m.guard.copied) })
	onQuorum, outage := len(approving) >= quorum, oneOf(r.Rand(), 0, 0, 18*time.Second)
	r.injected(either(onQuorum, "cold-start-on-a-quorum", "cold-start-for-every-node"), site, approving, outage)
	r.archive.SetDown(true)
	r.lasting(outage, func() { r.archive.SetDown(false) })

	r.meddle(either(onQuorum, outage, r.plan.stormTime), func(p *simloop.Packet) {
		if speaksForSeat(p.Message) && !r.lies(p.From) {
			r.failf("started-too-soon", "%s sends %T, though site %s is silent", p.From.Name, p.Message, site)
		}
	})
	if before := r.rounds.number(); onQuorum && r.plan.mode == rolling {
		r.later(outage+coldStartLimit, func() {
			if r.rounds.issued <= before+1 {
				r.failf("cold-start-held", "five seats and the archive have not gone on from round %d", before)
			}
			r.saw("quorum-starts")
		})
	}
}
