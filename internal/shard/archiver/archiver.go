// Package archiver keeps the network's archive up to date with one replica's shard.
//
// It stands beside the rounds, and no round waits for it: the seats keep what it
// lacks, until most of the shard's replicas tell them that it has that. Its source is the
// shard's log, which it holds back from trimming until the archive has it. So
// writing the newest round and catching up after an outage are the same work.
//
// The work is in lanes, each with at most one job running. Four write:
//
//	leaves   the shard's leaves and their spends
//	rounds   the certified rounds, on the candidates for sequencer
//	bases    a new copy of each subtree, once it has grown
//	packs    a copy of each thousand rounds' small runs of leaves, in one object
//
// A store may lose or damage what it has acknowledged, so nothing counts until it
// has been read back. The other lanes do that, and write again whatever is wrong:
//
//	fresh          each run at once, and then its rounds count as archived
//	settled        each run a minute later, and then the log may be trimmed
//	tree sweep     the bases and the runs after them, over and over
//	rounds sweep   every round, over and over, on the candidates
//
// Three more list the signed spends of all runs, read them, and look for gaps. They can only report a loss.
// One packs and deletes a folder's old runs, and the last looks when the archive was pruned.
//
// Every replica runs them, since any may be the last whose log can mend a
// hole. The archive itself says how far it has come. See pen for who writes.
package archiver

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/rounds"
	"keelstone.example/keelstone/internal/consensus/shardlog"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/shard/ledger"
	"keelstone.example/keelstone/internal/shard/meters"
	"keelstone.example/keelstone/internal/store/archive"
	"keelstone.example/keelstone/internal/store/leafstore"
)

// After a failure a lane rests for a time that doubles between these.
const minRest, maxRest = 250 * time.Millisecond, 4 * time.Second

// Config is what an Archiver stands on.
type Config struct {
	Shard  uint16
	Index  int // of this replica
	Log    *shardlog.Log
	Rounds *rounds.Keeper
	Open   archive.Opener
}

// Archiver lives on the loop, for as long as the process.
type Archiver struct {
	env                 loop.Env
	cfg                 Config
	ledger              Ledger
	leading, sequencing bool
	rank                int      // see view
	session             *session // nil if the roster names no archive
	formers             []*site  // that it has been moved from since this process began, the latest last

	// newest is the last round to archive. It trails the applied one for a
	// moment, so that a round's proofs go out before its archiving takes a core.
	newest   chain.Round
	newestAt time.Duration

	nextReceipt time.Duration
}

// site is a place that a roster has named.
type site struct {
	place   string
	archive atomic.Pointer[archive.Archive] // once it has been opened
}

// session is the writing of one place.
type session struct {
	*site
	counts   counts
	keptFrom keptFrom
	justRead atomic.Pointer[archive.Stored] // by a follower's pen, until the fresh check takes it

	began       uint64        // the newest round that the replica knew of then
	replayingAt time.Duration // when it had last not applied that round

	runs, rounds, bases, packs lane
	spendsSweep, spendsRead    lane
	folders, pruned            lane
	gaps, unloaded             lane
	*checks
	peers map[int]wire.Archived // what the other replicas know
	told  uint64                // the wire.Archived.Settled that they were last told
}

// checks is the lanes that read the archive back, and so all that is known of its soundness.
type checks struct {
	fresh, settled, treeSweep, roundsSweep lane
	cause                                  string // the hole that made them start again, if one did
}

func newChecks(now time.Duration, cause string) *checks {
	return &checks{
		fresh:       lane{name: "fresh", workedAt: now, worker: &freshCheck{leaves: cursor{durable: true}, rounds: cursor{ofRounds: true, durable: true}}},
		settled:     lane{name: "settled", workedAt: now, worker: &settledCheck{cursor{withSpends: true}}},
		treeSweep:   lane{name: "tree sweep", worker: new(treeSweep)},
		roundsSweep: lane{name: "rounds sweep", worker: new(roundsSweep)},
		cause:       cause,
	}
}

// needsBase returns the round that every base must have reached, as far as any lane knows.
func (s *session) needsBase() uint64 {
	return max(s.runs.needsBase, s.fresh.needsBase, s.settled.needsBase)
}

// mayHaveGaps reports whether the chain lacks any round since the shard's birth.
func (s *session) mayHaveGaps() bool { return s.needsBase() > s.runs.birth }

// lane is one kind of work, and how it has gone lately.
type lane struct {
	name     string
	worker   worker // which only the lane's job touches
	running  bool
	began    time.Duration // the job that is running
	failure  error         // of the last job
	readyAt  time.Duration
	workedAt time.Duration // when a job last succeeded
	rest     time.Duration // after the last failure; zero after a success
	progress
}

// worker does a bounded piece of a lane's work, in a job. If it fails, only the hole in its progress counts.
type worker interface {
	work(ctx context.Context, v view) (progress, error)
}

// progress is what a job has learned.
type progress struct {
	known       bool          // the archive has answered
	round       uint64        // the archive needs nothing more of this lane up to here
	logIndex    uint64        // nor the log's entries up to here
	gapEnd      uint64        // see wire.Archived
	last, birth uint64        // of a writer: see written
	needsBase   uint64        // see archive.Link
	baseless    int           // subtrees that cannot be restored for want of a base
	ofRounds    bool          // see wire.Archived
	whole       bool          // a sweep has found nothing wrong that it has not mended
	hole        string        // what is being mended
	fewFiles    bool          // see wire.Archived
	more        bool          // another job would have work
	pause       time.Duration // or will, after so long
}

// written is how far a chain goes, for all that its writer knows.
type written struct {
	birth uint64 // its first run starts after this round
	last  uint64 // its last run ends with this one
	round uint64 // and any rounds from there to here need no run
}

// view is what a job knows of its replica.
type view struct {
	Config
	formers             []*site
	env                 loop.Env
	archive             *archive.Archive
	counts              *counts
	keptFrom            *keptFrom
	justRead            *atomic.Pointer[archive.Stored]
	now                 time.Duration
	leading, sequencing bool
	ownTerm             uint64      // that this process leads, or zero
	rank                int         // its place among the candidates for sequencer, from 1, or 0 if it is none
	failing             bool        // its writing is
	round               chain.Round // applied, and of a shard that is born
	roundAt             time.Duration
	// store is read outside the ledger's jobs, since a reload must not wait for an
	// upload. Once a reload has closed it, reads fail and the job is tried again.
	store          *leafstore.Store
	needsBase      uint64
	leaves, rounds written
	cost           *cost
}

// New returns an archiver, which holds the log from now on if the roster names an archive.
func New(env loop.Env, cfg Config) *Archiver {
	a := &Archiver{env: env, cfg: cfg}
	a.followRoster()
	return a
}

// Follow gives the archiver the ledger that has replaced the last.
func (a *Archiver) Follow(l Ledger) {
	a.ledger, a.newest = l, chain.Round{}
	l.Subscribe(func(applied ledger.Applied) {
		if a.session != nil {
			a.session.counts.set(applied.Round.Header.Round, len(applied.Leaves))
		}
		if l.View().Unchecked { // its roots are the replica's own, and prove nothing of its leaves
			return
		}
		l.After(a.env.Network.RoundLength/8, func() {
			if applied.Round.Header.Round > a.newest.Header.Round { // timers that are due together fire in any order
				a.newest, a.newestAt = applied.Round, a.env.Elapsed()
			}
			a.advance()
		})
	})
}

// Tick starts whatever is due, and publishes the metrics.
func (a *Archiver) Tick(leading, sequencing bool) {
	a.leading, a.sequencing = leading, sequencing
	a.followRoster()
	if a.ledger.Loaded() && a.newest.Cut == nil && !a.ledger.View().Unchecked {
		a.newest = a.ledger.Applied()
	}
	a.readBeforeLoading()
	a.advance()
	a.tell()
	a.sendReceipt()
	a.measure()
}

func (a *Archiver) followRoster() {
	a.rank = 1 + slices.IndexFunc(a.env.Roster().Candidates(), func(n roster.Node) bool { return n.Name == a.env.Name })
	place := a.env.Roster().Archive
	switch {
	case place == "":
		a.session, a.formers = nil, nil
	case a.session == nil || a.session.place != place:
		a.env.Log.Info("archiving", "place", place)
		if a.session != nil {
			others := slices.DeleteFunc(slices.Clone(a.formers), func(s *site) bool { return s.place == place })
			a.formers = append(others, a.session.site)
		}
		a.session = &session{
			site:        &site{place: place},
			began:       a.cfg.Rounds.Number(),
			replayingAt: a.env.Elapsed(),
			runs:        lane{name: "leaves", worker: new(runWriter)},
			rounds:      lane{name: "rounds", worker: new(roundWriter)},
			bases:       lane{name: "bases", worker: new(baseWriter)},
			packs:       lane{name: "packs", worker: new(packWriter)},
			spendsSweep: lane{name: "spends sweep", worker: new(spendsSweep)},
			spendsRead:  lane{name: "spends read", worker: new(spendsRead)},
			gaps:        lane{name: "gaps", worker: new(gapCheck)},
			folders:     lane{name: "folders", worker: new(folderPruner)},
			pruned:      lane{name: "last prune", worker: pruneWatch{}},
			unloaded:    lane{name: "before loading"},
			checks:      newChecks(a.env.Elapsed(), ""),
			peers:       map[int]wire.Archived{},
		}
	}
	a.holdLog()
}

// holdLog keeps the log that has not been read back for the last time. A replica
// that cannot use the archive goes by its peers, or it alone would fill its disk.
// It does not if they have left a gap that its own log can fill.
func (a *Archiver) holdLog() {
	s := a.session
	if s == nil {
		a.cfg.Log.Release()
		return
	}
	index := max(s.settled.logIndex, s.unloaded.logIndex)
	if a.outOfTouch(&s.settled) {
		for _, told := range s.peers {
			if told.GapEnd <= max(s.settled.logIndex, a.cfg.Log.First()-1) {
				index = max(index, told.Settled)
			}
		}
	}
	a.cfg.Log.Hold(index)
}

func (a *Archiver) outOfTouch(l *lane) bool { return a.env.Elapsed()-l.workedAt > settleAfter }

// tell lets the shard's other replicas know how far this one has read the archive back.
func (a *Archiver) tell() {
	if s := a.session; s != nil && s.told != s.settled.logIndex {
		s.told = s.settled.logIndex
		loop.Broadcast(a.env, roster.Except(a.env.Roster().Replicas(a.cfg.Shard), a.env.Name), new(a.Status()))
	}
}

// Hear takes what another replica of the shard knows of the archive.
func (a *Archiver) Hear(from roster.Node, m *wire.Archived) {
	if a.session != nil && from.Shard == a.cfg.Shard && m.Place == a.session.place {
		a.session.peers[from.Index] = *m
	}
}

func (a *Archiver) advance() {
	s := a.session
	if s == nil {
		return
	}
	if a.newest.Header.Round < s.began {
		s.replayingAt = a.env.Elapsed()
	}
	a.start(s, &s.runs)
	if s.archive.Load() == nil { // one lane is enough to open it, and to say why it cannot
		return
	}
	if a.rank > 0 {
		a.start(s, &s.rounds)
	}
	if !s.runs.known || a.rank > 0 && !s.rounds.known {
		return
	}
	for _, l := range a.checkLanes() {
		a.start(s, l)
	}
	a.start(s, &s.spendsSweep)
	if s.mayHaveGaps() {
		a.start(s, &s.gaps)
	}
	if a.newest.Header.Round > packAfter {
		a.start(s, &s.folders)
	}
	a.start(s, &s.pruned)
	if s.treeSweep.whole {
		a.start(s, &s.spendsRead)
		a.start(s, &s.bases)
		a.start(s, &s.packs)
	}
}

func (a *Archiver) checkLanes() []*lane {
	c := a.session.checks
	if a.rank > 0 {
		return []*lane{&c.fresh, &c.settled, &c.treeSweep, &c.roundsSweep}
	}
	return []*lane{&c.fresh, &c.settled, &c.treeSweep}
}

// start runs a lane's next job, unless it is running or resting.
func (a *Archiver) start(s *session, l *lane) {
	hasRound := a.ledger.Loaded() && a.ledger.Placement().In(a.newest)
	if !hasRound || l.running || a.env.Elapsed() < l.readyAt {
		return
	}
	v := view{
		Config: a.cfg, env: a.env, formers: a.formers, counts: &s.counts, keptFrom: &s.keptFrom, justRead: &s.justRead, now: a.env.Elapsed(), leading: a.leading,
		sequencing: a.sequencing, ownTerm: a.cfg.Log.Claim().Term, rank: a.rank, failing: s.runs.rest > 0 || s.rounds.rest > 0, roundAt: a.newestAt,
		round: a.newest, store: a.ledger.Store(), needsBase: s.needsBase(), cost: new(cost),
		leaves: written{s.runs.birth, s.runs.last, s.runs.round}, rounds: written{0, s.rounds.last, s.rounds.round},
	}
	checks, loaded := s.checks, a.ledger
	l.running, l.began = true, v.now
	var p progress
	var err error
	a.env.Go(func() {
		ctx := context.Background() // the bucket bounds each call
		v.archive, err = s.open(ctx, v)
		if err == nil {
			p, err = l.worker.work(ctx, v)
		}
	}, func() {
		l.running, l.failure = false, err
		if s != a.session || checks != s.checks {
			return
		}
		if errors.Is(err, errWentBack) {
			s.checks = newChecks(a.env.Elapsed(), v.report(err))
			a.holdLog()
			return
		}
		if err != nil {
			if loaded.Loaded() { // or else it has been replaced, and its store closed
				loaded.NoteDamage(err)
			}
			l.hole = cmp.Or(p.hole, l.hole)
			a.failed(l, err)
			return
		}
		if l.rest > 0 {
			a.env.Log.Info("the archive works again", "lane", l.name)
		}
		l.progress, l.rest, l.readyAt, l.workedAt = p, 0, a.env.Elapsed()+p.pause, a.env.Elapsed()
		if a.sound() {
			s.cause = ""
		}
		newRound := a.newest.Header.Round > v.round.Header.Round
		switch {
		case p.pause > 0:
			a.env.After(p.pause, a.advance)
		case p.more || newRound:
			a.start(s, l)
		}
	})
}

// open runs in a job. Only the operator starts an archive, so a replica that sees
// another folder at the same path fails, and does not keep an archive of its own.
func (s *site) open(ctx context.Context, v view) (*archive.Archive, error) {
	if opened := s.archive.Load(); opened != nil {
		return opened, nil
	}
	_, opened, err := v.Open.At(ctx, s.place, v.env.Network.ID)
	s.archive.Store(opened)
	return opened, err
}

func (a *Archiver) failed(l *lane, err error) {
	meters.ArchiveErrors.Inc()
	if l.rest < maxRest { // and then it is quiet until it works again
		a.env.Log.Warn("cannot archive; trying again", "lane", l.name, "error", err)
	}
	l.rest = min(max(2*l.rest, minRest), maxRest)
	l.readyAt = a.env.Elapsed() + l.rest
}

// errBeyondReach means that this replica no longer has what a round's run is made from.
var errBeyondReach = errors.New("this replica's log no longer reaches back to that round")
