// Package shard is one replica of a shard. It only wires the parts together and
// routes messages to them. The parts have three lifetimes:
//
//	the process    the log, cosign, the certified rounds, load, backfill, the calendar, routes, health, the candidate to sequence
//	one loading    ledger, and with it prove, fetch and split
//	one term       admit, propose and flow
//
// Everything runs on the node's loop, and slow work in its jobs.
package shard

import (
	"fmt"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/passes"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/rounds"
	"keelstone.example/keelstone/internal/consensus/shardlog"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/sequencer"
	"keelstone.example/keelstone/internal/shard/answer"
	"keelstone.example/keelstone/internal/shard/archiver"
	"keelstone.example/keelstone/internal/shard/backfill"
	"keelstone.example/keelstone/internal/shard/cosign"
	"keelstone.example/keelstone/internal/shard/flow"
	"keelstone.example/keelstone/internal/shard/forecast"
	"keelstone.example/keelstone/internal/shard/lead"
	"keelstone.example/keelstone/internal/shard/learner"
	"keelstone.example/keelstone/internal/shard/load"
	"keelstone.example/keelstone/internal/shard/meters"
	"keelstone.example/keelstone/internal/shard/propose"
	"keelstone.example/keelstone/internal/shard/split"
	"keelstone.example/keelstone/internal/store/bucket"
	"keelstone.example/keelstone/internal/store/genesis"
	"keelstone.example/keelstone/internal/store/leafstore"
	"keelstone.example/keelstone/internal/store/outline"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// Config is a replica's settings. Zero values are the defaults.
type Config struct {
	Genesis chain.Block
	Leaves  genesis.Source // the genesis leaves; nil for a shard born of a split

	// Sequencer is for whenever this replica is the sequencer.
	Sequencer sequencer.Config

	// OpenBucket, if set, stands in for bucket.Open.
	OpenBucket func(place string) (bucket.Bucket, error)

	MemoryCap int64 // bytes for the whole process; 0 for none
	// MachineMemory is the bytes of its machine or container, or 0 if unknown.
	MachineMemory int64
	// Strained, if set, reports that the process is close to its cap just now,
	// whatever the replica's own estimate says.
	Strained func() bool
	// Outdated, if set, says why the node cannot take the roster that the network uses, if that is so.
	Outdated func() string
	// Switching, if set, reports that another program is about to take over, and Early is the tree that this one loaded meanwhile.
	Switching func() bool
	Early     *outline.Early

	Flow       flow.Limits
	Store      leafstore.Options
	MinOutline int64           // see ledger.Config
	Log        shardlog.Config // Shard, Awaited, Vetter and Committee are filled in
}

// Replica is one aggregator. Its methods run on the loop.
type Replica struct {
	env   loop.Env
	cfg   Config
	shard uint16

	log        *shardlog.Log
	rounds     *rounds.Keeper
	loader     *load.Loader
	backfill   *backfill.Reader
	forecaster *forecast.Forecaster
	children   *split.Children
	archiver   *archiver.Archiver
	cosigner   *cosign.Signer
	outlet     *answer.Outlet
	relay      *relay
	candidate  *sequencer.Candidate
	accepted   acceptedSpends
	calendar   propose.Calendar
	routes     *propose.Routes
	gauges     flow.Gauges
	reach      lead.Reach
	lead       lead.Policy

	hindrance  string // why it could not serve as leader, at the last pulse
	forgeries  forgeries
	announced  announcement
	copyBooked time.Duration // the pages that learners have asked for take until then

	strainedSince time.Duration // memory has been short, with nothing in flight; 0 if it is not

	roundsCaughtUp bool // it has stored the committee's newest round at some time since its start

	loading

	// A replica follows, or is elected and still reading its log, or has a term.
	elected uint64 // the term in which the log says that we lead; 0 if we do not
	term    *term  // set once an elected replica has read the whole log
	leaving bool   // the process is shutting down, and must not lead again

	mustReach proof.Position // a certified cut, which a log that leads must hold: see Learn
	shown     uint64         // the number of that round, below which the replica must not sequence
}

// Start opens the replica's data and starts to catch up.
func Start(env loop.Env, cfg Config) (*Replica, error) {
	self, ok := env.Roster().Node(env.Name)
	if !ok {
		return nil, fmt.Errorf("%s is not in the roster", env.Name)
	}
	_, founding := cfg.Genesis.Cut.Of(self.Shard)
	cfg.Log.Shard, cfg.Log.Awaited = self.Shard, !founding
	env.FS = disk.Guard(env.FS, env.Log)
	r := &Replica{env: env, cfg: cfg, shard: self.Shard, outlet: answer.NewOutlet(env), relay: &relay{Env: env, shard: self.Shard}}
	r.accepted.Table = passes.New(rememberedSpends)
	r.env.Loop, r.routes = r.relay, propose.NewRoutes(env)

	var err error
	r.rounds, err = rounds.Open(env, rounds.Config{Genesis: cfg.Genesis, TickEvery: flow.Tick, Changed: r.roundsCame, Damaged: meters.Repairs.Inc})
	if err != nil {
		return nil, fmt.Errorf("open the certified rounds: %w", err)
	}
	if cfg.Early != nil {
		r.inheritTraffic()
	}
	r.children, err = split.OpenChildren(env)
	if err != nil {
		return nil, err
	}
	cfg.Log.Vetter, cfg.Log.Committee = logHost{r}, r.rounds.Judge().Committee
	env.Log.Info("opening the log")
	r.log, err = shardlog.Open(env, cfg.Log, logHost{r})
	if err != nil {
		return nil, fmt.Errorf("open the log: %w", err)
	}
	r.cosigner = cosign.NewSigner(env, r.log, func() cosign.Ledger { return r.ledger })
	r.archiver = archiver.New(env, archiver.Config{Shard: r.shard, Index: self.Index, Log: r.log, Rounds: r.rounds, Open: cfg.OpenBucket})
	r.backfill = backfill.New(env, backfill.Config{Shard: r.shard, Rounds: r.rounds, Open: cfg.OpenBucket})
	r.loader = load.New(env, load.Config{
		Shard: r.shard, Log: r.log, Rounds: r.rounds, Genesis: cfg.Leaves, Store: cfg.Store, Open: cfg.OpenBucket, Host: loadHost{r},
	})
	r.candidate = sequencer.NewCandidate(env, candidateHost{r}, cfg.Sequencer)
	r.forecaster = r.newForecaster()
	r.loader.Start()
	loop.Every(env, flow.Tick, r.tick)
	loop.Every(env, lead.PulseEvery, r.pulse)
	return r, nil
}

// Handle implements loop.Handler.
func (r *Replica) Handle(from roster.Node, m any) {
	r.relay.passOn(from, m, r.log.Leader())
	r.route(from, m)
}

// route gives a message to the part that it is for. One that only a leader takes
// is dropped by a follower, except that spends are sent back.
func (r *Replica) route(from roster.Node, m any) {
	taken := r.log.Handle(from, m) || r.candidate.Handle(from, m) || r.takeHealth(from, m)
	if !taken && r.term != nil {
		taken = r.term.handle(from, m)
	}
	if taken {
		return
	}
	switch m := m.(type) {
	case *wire.Agenda:
		known := from.Name == r.calendar.Sequencer()
		taken := (known || r.env.Roster().IsCandidate(from.Name)) && r.calendar.Take(from, m, r.env.Elapsed())
		if taken && !known {
			r.gauges.ForgetSequencer()
		}
		if taken && r.term != nil {
			r.term.proposer.AgendaCame()
		}
		if taken {
			propose.OfferFalsely(r.env, from.Name, m, r.ledger)
		}
	case *cosign.Request:
		r.cosigner.Take(from, m)
	case *wire.Forgery:
		r.checkForgery(from, m)
	case *wire.Submit:
		r.outlet.AgainAll(from, m.Tags)
	case *wire.Lookup:
		r.prover.Lookup(from, m)
	case *wire.Poll:
		answer := &wire.PollAnswer{Poll: *m, Round: max(r.rounds.Number(), r.rounds.HeardOf())}
		if r.term != nil {
			answer.ToCutOff = r.term.admitter.ToCutOff()
		}
		r.env.Send(from.Name, answer)
	case *wire.Inquiry:
		r.answerInquiry(from, m)
	case *wire.LeavesRequest:
		r.serveLeaves(from, m)
	case *wire.MarkQuery:
		learner.Answer(r.env, r.log, from, m, r.holding)
	case *wire.AuditRequest:
		r.prover.ServeAudit(from, m)
	case *wire.Buckets:
		r.ledger.TakeHint(from, m)
	case *wire.Leaves:
		r.children.Release(m.Released...)
		r.fetcher.TakePage(m)
	case *wire.Recent:
		r.backfill.TakeRecent(from, m)
	case *wire.SplitProgress:
		r.children.Report(from, m)
	case *wire.Archived:
		r.archiver.Hear(from, m)
	case *wire.Relay:
		r.takeRelay(from, m)
	default:
		r.rounds.Handle(from, m)
	}
}

// advance has the ledger look again at the log and the certified rounds.
func (r *Replica) advance() { r.ledger.Advance() }

func (r *Replica) roundsCame() {
	r.backfill.Advance()
	r.advance()
}

func (r *Replica) tick() {
	r.rounds.Tick()
	r.roundsCaughtUp = r.roundsCaughtUp || r.rounds.Polled() && r.rounds.Number() >= r.rounds.HeardOf()
	r.backfill.Advance()
	if r.ledger.Loaded() {
		r.log.SetEligible(r.eligible())
		r.seekCertified()
	}
	r.ledger.MeasureRoom()
	r.forecaster.Tick()
	r.loader.Tick()
	r.fetcher.Tick()
	r.prover.Tick()
	r.splitter.Tick()
	r.archiver.Tick(r.term != nil, r.candidate.Sequencing())
	if r.term != nil {
		r.term.tick()
	}
	r.ledger.KeepFlushed(r.cfg.Switching != nil && r.cfg.Switching())
	r.ledger.Maintain()
	r.advance()
	r.announce()
}

// Release frees the tree's memory. The loop must have stopped, with no job
// running. A process that is about to exit need not call it.
func (r *Replica) Release() { r.ledger.Release() }

// Applied returns the newest applied round and the shard's range in it. ok is
// false while the tree is loading.
func (r *Replica) Applied() (header proof.Header, span proof.ShardCut, ok bool) {
	return r.ledger.Applied().Header, proof.ShardCut(r.ledger.Span()), r.ledger.Loaded()
}

// Export reads one page of leaves for a backup. See prove.Prover.Export.
func (r *Replica) Export(start proof.Hash, round uint64, done func(leaves []proof.Leaf, next proof.Hash, err error)) bool {
	return r.prover.Export(start, round, done)
}
