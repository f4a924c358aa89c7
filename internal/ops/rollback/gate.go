package rollback

import (
	"cmp"
	"fmt"
	"sync/atomic"
	"time"

	"keelstone.example/keelstone/internal/certifier"
	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/consensus/fence"
	"keelstone.example/keelstone/internal/consensus/rosters"
	"keelstone.example/keelstone/internal/consensus/trust"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/store/bucket"
	"keelstone.example/keelstone/internal/sys/disk"
)

const (
	tickEvery = 100 * time.Millisecond
	// remindEvery is how often a node that is held back logs why.
	remindEvery = 10 * time.Second
)

// Logic is a certifier, a replica, or the Memory of a gateway or checker.
type Logic interface {
	loop.Handler
	Status() wire.Status
	// Latest returns its newest certified round.
	Latest() wire.Latest
	// Learn gives it a later round, whose handovers have been judged. Only a replica is given a thin one.
	Learn(*wire.Latest) error
}

// Config is what a Gate needs of its node.
type Config struct {
	// Folder is the node's own, which outlives its data.
	Folder disk.FS
	// Copied says that a certifier's data is not in the files that the node wrote it to.
	Copied bool
	// MayBeNew says that Folder is lost with the data, so that empty data may be a new node's or a wiped one's.
	MayBeNew bool
	// Proven, if set, is called once the data is no mere copy, and again whenever the node is found to be live.
	Proven func()
	// Stored reads the newest round in the node's data, before the logic has opened that. With an
	// error that is certifier.ErrLost or a shortfall, it returns what is left.
	Stored func() (wire.Latest, error)
	// Lock is the lock in a certifier's data, if it has one.
	Lock *ballot.Prepared
	// Start starts the logic. Only a certifier needs the Standing.
	Start func(certifier.Standing) (Logic, error)
	// Incarnation reads the one in a certifier's data, if it can.
	Incarnation func() (_ roster.Incarnation, known bool)
	// QuorumStart, if set, reports whether a certifier's operator has approved `--cold-start quorum`. Five such
	// seats on intact data, and the archive, then restart a network unattended while a machine or a site stays dead.
	//
	// It is off by default because it opens one more way to spend twice: three or more seats lie or are on
	// snapshots, and the archive lacks a certified round, and every node that has that round is silent. Even a
	// sound archive may lack the last second. Turn it on where no certifier's disk is ever snapshotted.
	// See journal/starting-on-a-quorum.md.
	QuorumStart func() bool
	// Wakings, if set, counts the times that the process has been suspended for long.
	Wakings func() uint64
	// Continuity, if set, is from the process that was this node until a moment ago.
	Continuity *Continuity
	// NotRebooted says that an earlier program of this node was live, however long ago, and its machine has run ever since.
	NotRebooted bool
	// OpenBucket, if set, stands in for bucket.Open.
	OpenBucket func(place string) (bucket.Bucket, error)
}

// Gate stands between a node's messages and its logic. Its methods run on the loop.
type Gate struct {
	env  loop.Env
	cfg  Config
	role roster.Role

	standing  standing
	emptied   bool      // see Answer
	shortfall shortfall // of its stored rounds, until it is live
	nextRead  time.Duration
	poll      *poll // set while the node waits
	logic     Logic // set once it has started
	leaders   *poll // set while a certifier that has started waits for the candidates
	wakings   uint64
	lately    atomic.Pointer[wire.Latest]

	word      word
	watch     *watch
	archive   *archiveReader  // nil unless this is a replica
	waiter    *rosters.Waiter // nil unless this is a certifier
	witnessed witnessed
	fork      *Fork // the evidence that has stopped this certifier

	// pastCount is set once a certifier has found the network to be new, or has seen it certify a round.
	pastCount bool
	// founding is set once it has found the network to be new from every node's answer, with no word from its operator.
	founding bool

	// live is set once the node has seen the network certify a round since its start.
	live bool
	// inherited is set if its predecessor had: see Continuity.
	inherited  bool
	continuity atomic.Pointer[Continuity]
	// readyAt is the round at which the logic was first seen ready.
	readyAt     *uint64
	askedToVote bool

	// An honest peer repeats itself each tick at most. A liar must not fill the link, or the loop with signatures.
	answers, checks *loop.Spacer
	nextReminder    time.Duration
}

// Open starts to ask for the newest round, and calls cfg.Start once the node may run.
func Open(env loop.Env, cfg Config) (*Gate, error) {
	self, _ := env.Roster().Node(env.Name)
	g := newGate(env, cfg, self.Role)
	err := g.loadStanding()
	if err != nil {
		return nil, err
	}
	if g.standing == proven {
		// Data from an earlier release has no has-run file yet. A full disk must not stop the start.
		if err := MarkHasRun(cfg.Folder); err != nil {
			env.Log.Warn("cannot record that this node has run", "error", err)
		}
	}
	if g.fork, err = loadFork(env.FS); err != nil {
		return nil, err
	}
	if g.witnessed, err = loadWitnessed(env.FS); err != nil {
		return nil, err
	}
	stored, err := g.readStored()
	if err != nil {
		return nil, err
	}
	g.watch = newWatch(env, g.role, stored)
	if g.role == roster.Aggregator {
		g.archive = &archiveReader{env: env, open: cfg.OpenBucket, found: g.takeArchived}
	}
	if g.role == roster.Certifier {
		g.waiter = rosters.NewWaiter(env, g.incarnation)
	}
	awakeAt := env.Now()
	g.inherited = g.inherits(cfg.Continuity)
	g.noteContinuity(awakeAt)
	g.beginPoll()
	return g, nil
}

// beginPoll forgets what the node has heard, and makes it wait.
func (g *Gate) beginPoll() {
	g.poll = newPoll(g.env, g.role, g.watch.newest)
	g.poll.ownLock = g.cfg.Lock.Rank().Round
	g.poll.level = g.inherited // its peers are starting too, so its first questions may be lost
	if g.archive != nil {
		g.archive.forget(g.watch.newest)
	}
	g.word = newWord(g.env, g.poll.nonce)
	g.askOperator()
	g.poll.ask()
}

func newGate(env loop.Env, cfg Config, role roster.Role) *Gate {
	g := &Gate{
		env: env, cfg: cfg, role: role, nextReminder: env.Elapsed() + 2*time.Second,
		answers: loop.NewSpacer(tickEvery), checks: loop.NewSpacer(tickEvery),
	}
	loop.Every(env, tickEvery, g.tick)
	return g
}

// Logic returns the node's logic, or nil until that has started.
func (g *Gate) Logic() loop.Handler { return g.logic }

// Held says what keeps the node from doing its work, and what to do about it. It is empty if nothing here does.
func (g *Gate) Held() string {
	switch {
	case g.fork != nil:
		return g.fork.explain()
	case g.poll != nil || g.short() || g.doubt() != "":
		reason, _ := g.question()
		return reason
	}
	behind := cmp.Or(g.behindWitnessed(), g.watch.behind())
	if replica, ok := g.logic.(interface{ OutOfRoom() bool }); behind != "" && ok && replica.OutOfRoom() {
		return "this replica's disk is full, so it cannot store the next round: free some room, and it goes on by itself"
	}
	return behind
}

// Handle implements loop.Handler.
func (g *Gate) Handle(from roster.Node, m any) {
	g.noticeWaking()
	if shown, is := m.(*wire.Certified); is && g.poll != nil && from.Role == roster.Operator { // the archive's newest, if no replica is left
		known := later(g.watch.newest, g.poll.shown[aStranger]) // it shows each handover's round first
		g.TakeFromStranger(wire.Latest{Round: shown.Round, Handovers: known.Handovers})
	}
	if report, is := m.(*rosters.Report); is && g.waitsOutsideTheChain() {
		g.waiter.Hear(from, report)
	}
	switch m := m.(type) {
	case *Request:
		g.answer(from, m)
	case *Answer:
		g.takeAnswer(from, m)
	case *Recall:
		if g.role == roster.Aggregator && g.logic != nil && g.answers.Take(from.Name, g.env.Elapsed()) {
			g.logic.Handle(from, &wire.RoundsRequest{From: m.Round, Count: 1})
		}
	case *wire.Witnessed:
		g.takeWitnessed(from, m)
	case *Fork:
		g.takeFork(from, m)
	default:
		if _, hungUp := m.(*wire.Disconnected); g.logic != nil && (hungUp || g.hears(from) || g.hearsTheChain(m)) {
			g.pass(from, m)
		} else if _, asked := m.(*fence.TailRequest); asked && g.role == roster.Aggregator && !g.emptied {
			g.env.Send(from.Name, &fence.Unopened{}) // or a certifier's operator would give its log up
		}
	}
}

// hears reports whether the logic may have a node's messages. A certifier that is short of intact seats needs
// its peers'. It must not tell a replica or gateway that its round is the newest, or they would serve from it.
func (g *Gate) hears(from roster.Node) bool {
	return from.Role == roster.Operator || g.poll == nil && (from.Role == roster.Certifier || !g.short())
}

// pass gives the logic a message, unless that would lead it off the chain that it knows.
func (g *Gate) pass(from roster.Node, m any) {
	if _, polled := m.(*wire.Poll); polled && !g.mayConfirm() {
		return
	}
	header, asksForVote := votedOn(m)
	rounds := wire.RoundsIn(m)
	if !asksForVote && rounds == nil {
		g.logic.Handle(from, m)
		return
	}
	// The next tick would see a new round too, but the node may be stopped first.
	g.follow()
	if asksForVote && (g.fork != nil || g.poll != nil || g.short() || !g.mayLead(from) || !g.watch.mayVoteFor(header) || !g.followsWitnessed(header)) {
		return
	}
	if latest, ok := m.(*wire.Latest); ok {
		g.watch.noteCommittee(from, latest.Round.Header.Round)
	}
	if !g.watch.compare(from, rounds) {
		return
	}
	if asksForVote && g.founding && !g.Intact() {
		// Its data has all that it ever signed. If that waited for the first round, a power
		// cut just then could leave a round on some replica, and no intact seat.
		g.prove()
	}
	g.logic.Handle(from, m)
	g.askedToVote = g.askedToVote || asksForVote
	if g.role == roster.Certifier && !g.askedToVote {
		g.readyAt = nil // a round from before the stop, which a peer had stored
	}
	g.follow()
	g.lately.Store(new(g.watch.newest))
}

// mayConfirm reports whether a certifier may answer a poll, in which it signs that it knows of no later
// round than its logic has. It may not while it knows of one, or has yet to hear those who may.
func (g *Gate) mayConfirm() bool {
	g.follow()
	g.judgeWitnessed()
	shownLater := g.watch.floor.Round > g.watch.newest.Round.Header.Round && !g.watch.outOfOffice(g.watch.floor)
	return g.fork == nil && g.poll == nil && g.leaders == nil && !g.short() && !shownLater && !g.lacksWitnessed()
}

// whole reports whether the node's data has followed the network, and can all be read.
func (g *Gate) whole() bool { return g.standing == proven && g.shortfall.error == nil }

func (g *Gate) answer(to roster.Node, m *Request) {
	if !g.answers.Take(to.Name, g.env.Elapsed()) {
		return
	}
	g.follow()
	answer := &Answer{Nonce: m.Nonce, Latest: g.watch.newest, Proven: g.whole(), Live: g.keptRunning(), QuorumStart: g.ApprovesQuorumStart()}
	answer.Unreadable, answer.Reached = g.shortfall.unreadable, g.shortfall.reached
	answer.Emptied, answer.Chain = g.awaitsOwnDisk(), g.laterEntry(to, m)
	answer.Unchained = g.unchainedVersion()
	answer.MayBeNew = answer.Emptied && g.cfg.MayBeNew
	answer.Locked, answer.Running = g.cfg.Lock.Rank().Round, g.poll == nil
	answer.LockedNow, answer.Lock = g.lock().Rank().Round, g.lockFor(to, m)
	answer.InDoubt = g.doubt() != ""
	if g.archive != nil {
		found := g.archive.current()
		answer.Latest, answer.ArchiveRead = later(answer.Latest, found.newest), found.whole && !found.begun && found.reach <= found.newest.Round.Header.Round
		if found.whole {
			answer.ArchiveEnd = &found.reach
		}
		// A replica that running peers let in has not read it, and they may have stopped before it saw a round.
		g.archive.wanted = g.archive.wanted || !g.keptRunning() && to.Role == roster.Certifier
	}
	if memory, ok := g.logic.(*Memory); ok {
		memory.describe(answer)
	}
	if answer.Latest.Round.Header.Round <= m.Round {
		answer.Latest.Round.Roots = nil // most of its size
	}
	g.env.Send(to.Name, answer)
}

func (g *Gate) takeAnswer(from roster.Node, m *Answer) {
	if g.installsFirst(from, m) {
		return
	}
	if g.poll != nil {
		g.poll.take(from, m)
		g.startIfFree()
		return
	}
	if g.leaders != nil {
		g.leaders.take(from, m)
		g.trustLeadersIfFree()
	}
	if g.role == roster.Checker {
		g.pass(from, &m.Latest)
		return
	}
	g.follow()
	isLater := g.watch.isNews(m.Latest.Round)
	if g.role != roster.Certifier || !g.watch.compare(from, wire.RoundsIn(m)) || !isLater {
		return
	}
	judge := g.judgeFor(from)
	if judge == nil {
		return
	}
	judge.Hear(from, 0, m.Latest.Handovers)
	if judge.Round(m.Latest.Round) == nil {
		g.learn(from.Name, wire.Latest{Round: m.Latest.Round, Handovers: judge.Handovers()})
	}
}

// judgeFor returns a judge of what one peer shows, or nil if that must wait. Only a certifier
// that has caught up with four others knows which committee is in office.
func (g *Gate) judgeFor(from roster.Node) *trust.Judge {
	if g.logic == nil || !g.caughtUp() || !g.checks.Take(from.Name, g.env.Elapsed()) {
		return nil
	}
	judge := trust.ForNode(g.env)
	if judge.Adopt(g.logic.Latest().Handovers) != nil {
		return nil
	}
	return judge
}

func (g *Gate) learn(holder string, shown wire.Latest) {
	g.env.Log.Info("shown a later round than this node had",
		"by", holder, "round", shown.Round.Header.Round, "had", g.watch.newest.Round.Header.Round)
	if shown.Round.Thin() {
		g.watch.floor = shown.Round.Header
		if g.role == roster.Certifier {
			return
		}
	}
	if err := g.logic.Learn(&shown); err != nil {
		g.env.Fail(fmt.Errorf("take round %d from %s: %w", shown.Round.Header.Round, holder, err))
	}
	g.readyAt = nil // this is no sign that rounds are going on
	g.follow()
}

// takeArchived takes the outcome of a read of the archive, whose newest round the certifiers may not know.
func (g *Gate) takeArchived(newest wire.Latest, early chain.Round) {
	g.watch.doubt(wire.Latest{Round: early})
	g.watch.doubt(newest)
	if newest.Round.Header.Round > 0 {
		g.watch.compare(roster.Node{Name: theArchive}, wire.RoundsIn(&newest))
	}
	if g.poll != nil {
		g.poll.takeArchived(newest)
		g.startIfFree()
	}
}

func (g *Gate) tick() {
	awakeAt := g.env.Now()
	g.noticeWaking()
	if g.poll != nil {
		g.keepWaiting()
	} else if g.short() || g.doubt() != "" || g.word.asking() {
		g.word.look()
		g.askOperator()
	}
	if g.waitsOutsideTheChain() {
		g.waiter.Tick()
	}
	if g.leaders != nil {
		g.leaders.ask()
	}
	if g.archive != nil {
		g.archive.tick(g.poll != nil, g.standing == restored && g.mayBeFirstStart())
		if g.live && g.env.Roster().IsCandidate(g.env.Name) {
			g.archive.lookAgain(g.watch.newest)
		}
	}
	g.follow()
	g.lately.Store(new(g.watch.newest))
	g.noteContinuity(awakeAt)
	g.watch.tick()
	g.spreadFork()
	g.keepWitnessed()
	if g.env.Elapsed() < g.nextReminder {
		return
	}
	if reason := g.Held(); reason != "" {
		g.nextReminder = g.env.Elapsed() + remindEvery
		g.env.Log.Warn(reason)
	}
}

// follow keeps up with the logic's newest round, and takes the node for live once it is ready and sees its round rise.
// That proves a replica's data. A certifier says itself when its data is intact.
func (g *Gate) follow() {
	if g.logic == nil {
		return
	}
	g.watch.advance(g.logic.Latest())
	if g.live {
		g.watch.applied = g.watch.newest.Round.Header.Round // a status is too slow to make for each message
		return
	}
	status := g.logic.Status()
	g.watch.applied = status.Round
	if !g.caughtUp() || g.poll != nil || g.short() {
		return
	}
	if g.readyAt == nil {
		g.readyAt = &status.Round
	}
	if status.Round > *g.readyAt && (g.role != roster.Certifier || g.Intact()) && g.prove() {
		g.live, g.pastCount, g.leaders = true, true, nil
	}
}

// caughtUp is the logic's readiness, but a certifier's does not wait for the replicas, which may be waiting for it.
func (g *Gate) caughtUp() bool {
	if seat, ok := g.logic.(interface{ CaughtUp() bool }); ok {
		return seat.CaughtUp()
	}
	return g.logic.Status().Ready
}

// prove records that the data is the network's present state, and reports whether it could.
func (g *Gate) prove() bool {
	if err := markProven(g.env.FS, g.cfg.Folder); err != nil {
		g.env.Log.Error("cannot record that this node has caught up; trying again", "error", err)
		return false
	}
	g.standing, g.emptied, g.shortfall = proven, false, shortfall{}
	if g.cfg.Proven != nil {
		g.cfg.Proven()
	}
	return true
}
