// Package archiver keeps the network's archive up to date with one replica's shard.
//
// It stands beside the rounds, and nothing waits for it. Its source is the
// shard's log, which it holds back from trimming until the archive has it. So
// writing the newest round and catching up after an outage are the same work.
//
// There are three lanes, each with at most one job running:
//
//	runs     the shard's leaves and their spends
//	rounds   the certified rounds, in shard 0 only
//	bases    a copy of each subtree, now and then
//
// Every replica runs them, and no message passes between replicas: the archive
// itself says how far it has come. See pen for who writes.
package archiver

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/rounds"
	"keelstone.example/keelstone/internal/consensus/shardlog"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/shard/ledger"
	"keelstone.example/keelstone/internal/shard/meters"
	"keelstone.example/keelstone/internal/store/archive"
	"keelstone.example/keelstone/internal/store/bucket"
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
	// Open turns the roster's place into a bucket. The default is bucket.Open.
	Open func(place string) (bucket.Bucket, error)
}

// Archiver lives on the loop, for as long as the process.
type Archiver struct {
	env     loop.Env
	cfg     Config
	ledger  *ledger.Ledger
	leading bool
	session *session // nil if the roster names no archive

	// settled is the newest round to archive. It trails the applied one for a
	// moment, so that a round's proofs go out before its archiving takes a core.
	settled chain.Round
}

// session is the writing of one place.
type session struct {
	place   string
	archive atomic.Pointer[archive.Archive] // once it has been opened
	counts  counts

	runs, rounds, bases lane
}

// lane is one kind of work, and how it has gone lately.
type lane struct {
	name    string
	worker  worker // which only the lane's job touches
	running bool
	readyAt time.Duration
	rest    time.Duration // after the last failure; zero after a success
	progress
}

// worker does a bounded piece of a lane's work, in a job.
type worker interface {
	work(ctx context.Context, v view) (progress, error)
}

// progress is what a job has learned.
type progress struct {
	known     bool          // the archive has answered
	round     uint64        // the archive needs nothing more of this lane up to here
	logIndex  uint64        // nor the log's entries up to here
	needsBase uint64        // see archive.Link
	baseless  int           // subtrees that cannot be restored for want of a base
	more      bool          // another job would have work
	pause     time.Duration // or will, after so long
}

// view is what a job knows of its replica.
type view struct {
	Config
	env     loop.Env
	archive *archive.Archive
	counts  *counts
	now     time.Duration
	leading bool
	round   chain.Round // applied, and of a shard that is born
	// store is read outside the ledger's jobs, since a reload must not wait for an
	// upload. Once a reload has closed it, reads fail and the job is tried again.
	store     *leafstore.Store
	needsBase uint64
}

// New returns an archiver, which holds the log from now on if the roster names an archive.
func New(env loop.Env, cfg Config) *Archiver {
	if cfg.Open == nil {
		cfg.Open = bucket.Open
	}
	a := &Archiver{env: env, cfg: cfg}
	a.followRoster()
	return a
}

// Follow gives the archiver the ledger that has replaced the last.
func (a *Archiver) Follow(l *ledger.Ledger) {
	a.ledger, a.settled = l, chain.Round{}
	l.Subscribe(func(applied ledger.Applied) {
		if a.session != nil {
			a.session.counts.set(applied.Round.Header.Round, len(applied.Leaves))
		}
		l.After(a.env.Network.RoundLength/8, func() {
			a.settled = applied.Round
			a.advance()
		})
	})
}

// Tick starts whatever is due, and publishes the metrics.
func (a *Archiver) Tick(leading bool) {
	a.leading = leading
	a.followRoster()
	if a.ledger.Loaded() && a.settled.Cut == nil {
		a.settled = a.ledger.Applied()
	}
	a.advance()
	a.measure()
}

func (a *Archiver) followRoster() {
	place := a.env.Roster().Archive
	switch {
	case place == "":
		a.session = nil
		a.cfg.Log.Release()
	case a.session == nil || a.session.place != place:
		a.env.Log.Info("archiving", "place", place)
		a.session = &session{
			place:  place,
			runs:   lane{name: "leaves", worker: new(runWriter)},
			rounds: lane{name: "rounds", worker: new(roundWriter)},
			bases:  lane{name: "bases", worker: new(baseWriter)},
		}
		a.cfg.Log.Hold(0)
	}
}

func (a *Archiver) advance() {
	s := a.session
	if s == nil {
		return
	}
	a.start(s, &s.runs)
	if s.archive.Load() == nil { // one lane is enough to open it, and to say why it cannot
		return
	}
	if a.cfg.Shard == 0 {
		a.start(s, &s.rounds)
	}
	if s.runs.known {
		a.start(s, &s.bases)
	}
}

// start runs a lane's next job, unless it is running or resting.
func (a *Archiver) start(s *session, l *lane) {
	hasRound := a.ledger.Loaded() && a.ledger.Placement().In(a.settled)
	if !hasRound || l.running || a.env.Elapsed() < l.readyAt {
		return
	}
	v := view{
		Config: a.cfg, env: a.env, counts: &s.counts, now: a.env.Elapsed(), leading: a.leading,
		round: a.settled, store: a.ledger.Store(), needsBase: s.runs.needsBase,
	}
	l.running = true
	var p progress
	var err error
	a.env.Go(func() {
		ctx := context.Background() // the bucket bounds each call
		v.archive, err = s.open(ctx, v)
		if err == nil {
			p, err = l.worker.work(ctx, v)
		}
	}, func() {
		l.running = false
		if s != a.session {
			return
		}
		if err != nil {
			a.failed(l, err)
			return
		}
		if l.rest > 0 {
			a.env.Log.Info("the archive works again", "lane", l.name)
		}
		l.progress, l.rest, l.readyAt = p, 0, a.env.Elapsed()+p.pause
		a.cfg.Log.Hold(s.runs.logIndex)
		newRound := a.settled.Header.Round > v.round.Header.Round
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
func (s *session) open(ctx context.Context, v view) (*archive.Archive, error) {
	if opened := s.archive.Load(); opened != nil {
		return opened, nil
	}
	b, err := v.Open(s.place)
	if err != nil {
		return nil, err
	}
	opened, err := archive.Open(ctx, b, v.env.Network.ID)
	s.archive.Store(opened)
	return opened, err
}

func (a *Archiver) failed(l *lane, err error) {
	a.cfg.Rounds.NoteDamage(err)
	meters.ArchiveErrors.Inc()
	if l.rest < maxRest { // and then it is quiet until it works again
		a.env.Log.Warn("cannot archive; trying again", "lane", l.name, "error", err)
	}
	l.rest = min(max(2*l.rest, minRest), maxRest)
	l.readyAt = a.env.Elapsed() + l.rest
}

// Lacks reports whether there is an archive that may yet need the shard's leaves of a round.
func (a *Archiver) Lacks(round uint64) bool { return a.session != nil && a.session.runs.round < round }

// Status says how far this replica knows its shard to be archived.
func (a *Archiver) Status() wire.Archived {
	s := a.session
	if s == nil {
		return wire.Archived{}
	}
	basesCounted := s.bases.known && s.bases.needsBase == s.runs.needsBase // since the last gap
	status := wire.Archived{Round: s.runs.round, Based: basesCounted && s.bases.baseless == 0}
	if a.cfg.Shard == 0 {
		status.Round = min(status.Round, s.rounds.round)
	}
	return status
}

func (a *Archiver) measure() {
	var missing, lag, baseless float64
	switch {
	case a.session == nil && a.env.Network.CA != "": // only a network on many machines has its own authority
		missing = 1
	case a.session != nil && a.ledger.Loaded() && a.ledger.Born():
		behind := a.ledger.Round() - min(a.Status().Round, a.ledger.Round())
		lag = float64(behind) * a.env.Network.RoundLength.Seconds()
		baseless = float64(a.session.bases.baseless)
	}
	meters.ArchiveMissing.Set(missing)
	meters.ArchiveLag.Set(lag)
	meters.ArchiveBaseless.Set(baseless)
}

// errBeyondReach means that this replica no longer has what a round's run is made from.
var errBeyondReach = errors.New("this replica's log no longer reaches back to that round")
