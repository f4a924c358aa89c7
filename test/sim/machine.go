package sim

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"keelstone.example/keelstone/internal/certifier"
	"keelstone.example/keelstone/internal/certifier/check"
	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/fence"
	"keelstone.example/keelstone/internal/consensus/rosters"
	"keelstone.example/keelstone/internal/ops/rollback"
	"keelstone.example/keelstone/internal/sequencer"
	"keelstone.example/keelstone/internal/shard"
	"keelstone.example/keelstone/internal/shard/flow"
	"keelstone.example/keelstone/internal/store/genesis"
	"keelstone.example/keelstone/internal/store/leafstore"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// superviseEvery is how often stopped nodes are restarted and health is noted.
const superviseEvery = 50 * time.Millisecond

// machine is a certifier or a replica, with the faults that it suffers.
type machine struct {
	*simloop.Node
	run    *run
	id     roster.Node
	leaves genesis.Source
	life   *life
	opened []*shard.Replica // one for each start

	lie      lie  // of a certifier
	soloist  bool // a twin that leads with no peers and no real claims
	face     face // a soloist's log
	heldDown int  // faults that keep it from restarting
	troubles int  // other faults that may keep it from working
	outdated int  // faults under which it cannot take the roster
	slowJobs int
	slowLoad int          // faults under which a job on its leaves does not end
	leafOps  atomic.Int64 // ever
	full     int
	badSyncs int
	noRoom   int // faults under which any change may find no room, a sync included
	syncs    int // ever
	fuse     *fuse

	backups []*disk.Mem
	loss    *loss // until it has made up for what its disk lost
	doubt   *doubt
	word    []string // what its operator has told it to go on without, since it last lost its data
	closed  bool     // its learner is about to take its place
	rotten  bool     // it may hold damage that nothing has read yet
	flips   int      // times that every page of a certifier has had a bit flipped
	spoiled []string // files that have had an unreadable sector
	misread bool     // its reads have failed for a while
	conduct conduct
	moves   moves
	guard   guarded

	replayer *replayer      // if it is one
	outcast  *roster.Roster // its last, once its shard has been restarted without it
}

// life is one run of a machine's process. It stands between the node and the
// world, and shows the checks all that goes in and out.
type life struct {
	loop.Loop
	m         *machine
	node      loop.Handler
	status    wire.Status
	floor     uint64                   // a round that every honest certifier knew when it started
	owed      map[uint64]time.Duration // when it accepted each tag that it has not answered
	attesters attesters
	born      time.Duration
	started   bool
	outlived  bool // see watchedAgent
	badSync   bool // one has failed

	backsAnEntry bool // by its last report to its peers

	notedBefore map[uint16]proof.Position // see watchedAgent
	firstMark   firstMark
}

func (r *run) addMachine(id roster.Node) *machine {
	m := &machine{run: r, id: id}
	m.Node = r.AddStopped(id.Name, m.boot)
	r.giveAgent(m)
	r.machines = append(r.machines, m)
	return m
}

func (m *machine) String() string { return m.Name }

func (m *machine) certifies() bool { return m.id.Role == roster.Certifier }

func (m *machine) ready() bool { return m.Up() && m.life.status.Ready }

func (m *machine) boot(env loop.Env) (loop.Handler, error) {
	l := &life{Loop: env.Loop, m: m, born: m.run.Elapsed(), owed: map[uint64]time.Duration{}, attesters: attesters{}}
	m.life, env.Loop, env.Log = l, l, slog.New(damageWatch{env.Log.Handler(), m})
	l.watchAgent(&env)
	env.Install = m.run.publisher.installer(m.Node, env)
	m.Disk.SetHook(m.onDisk)
	m.Disk.SetFull(m.full > 0)
	m.run.noteStart(l)
	var err error
	if m.run.behindTheGuard() {
		l.node, err = m.openGate(env)
	} else {
		l.node, err = m.startLogic(env, m)
	}
	l.started = err == nil
	return l, err
}

func (m *machine) startLogic(env loop.Env, standing certifier.Standing) (rollback.Logic, error) {
	if m.certifies() {
		return certifier.Start(env, certifier.Config{
			Rosters:  rosters.Config{Approves: m.approves(), JudgesStep: m.judgesSteps()},
			Standing: standing, Tenure: m.tenure(), Checkers: m.approvedCheckers, Check: check.Config{Workers: 2},
		})
	}
	p := &m.run.plan
	replica, err := shard.Start(env, shard.Config{
		Genesis: m.run.Genesis, Leaves: m.leaves, Store: p.store, MinOutline: p.minOutline, Log: p.log, Flow: flow.Limits{MaxRate: p.maxRate, MinStep: p.minStep},
		OpenBucket: m.run.openBucket,
		Outdated:   func() string { return either(m.outdated > 0, "it cannot take the roster", "") },
		Sequencer:  sequencer.Config{CertifyDelay: p.certifyDelay, Timeout: p.certifyTimeout, FailAttempt: m.run.attemptFails},
	})
	if err == nil {
		m.opened = append(m.opened, replica)
	}
	return replica, err
}

func (r *run) release() {
	for _, m := range slices.Concat(r.machines, r.former) {
		for _, replica := range m.opened {
			replica.Release()
		}
	}
}

func (l *life) over() bool { return l.m.life != l || !l.m.Up() }

// Handle implements loop.Handler.
func (l *life) Handle(from roster.Node, message any) {
	switch m := message.(type) {
	case *wire.Submit:
		l.m.run.spends.delivered(m)
	case *wire.Lookup:
		l.m.run.spends.reach(m.Tags)
	case *wire.Attestation:
		l.attesters.note(from.Seat(), m, l.m.run.offers.madeUp)
	case *fence.Noted:
		l.firstMark.heard(from.Index, m)
	case *rollback.Request:
		if l.m.lie != honest {
			l.Send(from.Name, urgeOn(m))
			return
		}
	}
	l.m.run.noteReceived(l.m, message)
	l.m.run.spares.noteHeard(l, from, message)
	if l.m.replayer != nil {
		l.m.replayer.hear(message)
	}
	if l.m.lie == honest || !l.tellLie(from, message) {
		l.node.Handle(from, message)
	}
}

// Send implements loop.Loop.
func (l *life) Send(to string, message any) {
	m := l.m
	if m.fuse != nil && !l.over() {
		m.fuse.onSend(message)
	}
	if l.over() || m.soloist && l.fakeFence(to, message) {
		return
	}
	if m.run.plan.messages {
		m.run.notef("%s -> %s %s", m.Name, to, describe(message))
	}
	m.run.observe(l, to, message)
	if m.replayer == nil || !m.replayer.intercept(to, message) {
		l.Loop.Send(to, message)
	}
}

// Go implements loop.Loop.
func (l *life) Go(work, done func()) {
	if s := l.m.run.ails(l.m.Node); s.job+s.sync > 0 {
		l.goSick(s, work, done)
		return
	}
	if l.m.slowLoad > 0 {
		l.goHoldingLeaves(work, done)
		return
	}
	if r := l.m.run; l.m.slowJobs > 0 && r.Chance(0.3) {
		l.After(r.between(0, 600*time.Millisecond), func() { l.Loop.Go(work, done) })
		return
	}
	l.Loop.Go(work, done)
}

// onDisk is the disk's hook. Reads may come from several goroutines at once.
func (m *machine) onDisk(op disk.Op, name string) error {
	if strings.HasPrefix(name, "leaves") {
		m.leafOps.Add(1)
	}
	if m.fuse != nil && m.Up() && op.Mutates() {
		m.fuse.onDisk()
	}
	if !m.Up() { // it died in the middle of this callback
		return disk.ErrInjected
	}
	if op == disk.OpSync {
		m.syncs++
	}
	if m.badSyncs > 0 && (op == disk.OpSync || op == disk.OpSyncDir) && m.run.Chance(0.5) {
		m.run.injected("failed-sync", m)
		m.life.badSync = true
		return oneOf(m.run.Rand(), disk.ErrInjected, disk.ErrAfterEffect)
	}
	return m.lacksRoom(op)
}

// supervise restarts what is down, as a service manager would. A node may stop
// by itself only for an I/O error, or because it cannot start on a full disk.
func (r *run) supervise() {
	for _, m := range r.machines {
		if err := m.Err; err != nil {
			m.Err = nil
			r.notef("%s stopped: %v", m, err)
			injected := strings.Contains(err.Error(), disk.ErrInjected.Error()) // a failed sync hides its cause from errors.Is
			injected = injected || errors.Is(err, leafstore.ErrFailed) && m.life.badSync || m.stoppedForAFailedRead(err)
			if !injected && (m.life.started || !errors.Is(err, disk.ErrFull)) && r.plan.mode != twoFaced {
				r.failf("node-stopped", "%s: %v", m, err)
			}
			r.holdDown(m, r.between(0, time.Second))
		}
		if !m.Up() && m.heldDown == 0 {
			m.Restart()
		}
		r.noteRecovery(m)
	}
	r.superviseCheckers()
	r.noteHealth()
	r.spends.noteOutages()
}

func (r *run) machinesWhere(keep func(*machine) bool) (found []*machine) {
	for _, m := range r.machines {
		if keep(m) {
			found = append(found, m)
		}
	}
	return found
}

func (r *run) certifiers() []*machine { return r.machinesWhere((*machine).certifies) }

func (r *run) replicas(shard uint16) []*machine {
	return r.machinesWhere(func(m *machine) bool { return !m.certifies() && m.id.Shard == shard })
}

// leader returns the replica that says it leads the highest term, or nil.
func (r *run) leader(shard uint16) (best *machine) {
	for _, m := range r.replicas(shard) {
		if m.Up() && m.life.status.Leader && (best == nil || m.life.status.Term > best.life.status.Term) {
			best = m
		}
	}
	return best
}

// sequencer returns a replica that says it is the sequencer, or nil.
func (r *run) sequencer() *machine {
	for _, m := range r.machines {
		if m.Up() && m.life.status.Sequencer {
			return m
		}
	}
	return nil
}

func (r *run) candidates() []*machine {
	return r.machinesWhere(func(m *machine) bool { return r.Roster.IsCandidate(m.Name) })
}

func describe(message any) string {
	const most = 260
	text := fmt.Sprintf("%T %+v", message, message)
	return text[:min(len(text), most)]
}
