// Package ledger is a shard's tree as a function of its log and the certified
// rounds. Both go in, and applied rounds come out, to subscribers.
//
// One function, build, turns a stretch of the log into an overlay, whether the
// round is speculative, just certified or replayed after a restart. Dropping
// an overlay therefore re-queues its spends without copying any: they are
// still in the log. Proofs come only from a [View], which exists only for a
// round whose certificate was verified and whose roots were reached.
//
// A Ledger is one loading of the tree. Nothing in it is ever repaired in place:
// to recover from anything, the replica retires it and loads another.
// Only the replica and package load, which do that, hold the whole of it. Every other
// part declares the methods that it needs, as an interface named Ledger.
package ledger

import (
	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/consensus/rounds"
	"keelstone.example/keelstone/internal/consensus/shardlog"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/shard/flow"
	"keelstone.example/keelstone/internal/store/leafstore"
	"keelstone.example/keelstone/internal/store/outline"
	"keelstone.example/keelstone/internal/store/tree"
	"keelstone.example/keelstone/proof"
)

// Config is what a Ledger stands on.
type Config struct {
	Shard      uint16
	Log        *shardlog.Log
	Rounds     *rounds.Keeper
	MemoryCap  int64          // bytes for the whole process; 0 for none
	MinOutline int64          // the size of the least tree whose outline is kept; 0 for the default
	Early      *outline.Early // may be nil
	Host       Host
	Repairer   Repairer
}

// Host is the replica, as far as its ledger must know it.
type Host interface {
	// Urgency says how much waits for the next round to be applied.
	Urgency() Urgency
	// Idle says that every stored round is applied and no overlay is being
	// built, so that the host may build one.
	Idle()
	// Inherit gets the leaves of the next round, by subtree, while another shard's log still has them.
	Inherit(next chain.Round, done func(leaves [][]proof.Leaf))
}

// Urgency says how much waits for a ledger. With less of it, the ledger spares
// the disk and the processor.
type Urgency int

// The urgencies.
const (
	Relaxed  Urgency = iota // it only keeps a copy
	Awaited                 // spends will be taken once it has read the whole log
	Critical                // clients wait for each round's proofs
)

// state is where a ledger is in its life.
type state int

const (
	loading state = iota
	loaded
	damaged // it proves nothing more, and is about to be retired
	retired
)

// Ledger is one loading of the shard's tree. It lives on the loop.
type Ledger struct {
	env     loop.Env
	cfg     Config
	state   state
	opened  bool // Open has ended, and set the next three
	store   *leafstore.Store
	tree    *tree.Tree
	outline *outline.Outline // every fold goes through it

	preloaded [proof.Subtrees]proof.Hash // the headers of the rounds at which Preload has built them

	// These change together, when a certified round is applied.
	view    View
	applied chain.Round

	tail     tail
	checked  uint64      // the tail's forged spends are known up to this index
	proposed []*Entry    // by this replica, and not marked yet
	overlays []*Overlay  // for the rounds after applied, each on the one before
	next     chain.Round // the certified round to apply next, once read
	building bool        // a job is forking the tree, reading next or checking signatures

	subscribers  []func(Applied)
	caughtUpPoll int // the poll whose newest round it has applied; 0 if none
	room         flow.Room
	hints        hints
	upkeep       upkeep
	jobs         jobs
}

// View is one certified round, for a job to prove from.
type View struct {
	Snapshot   *tree.Snapshot // nil if the ledger is not loaded
	Checkpoint *proof.Checkpoint
	Span       Span // the shard's range and log position in that round
	// Unchecked says that the round is thin, so that no proof would reach its root.
	Unchecked bool
}

// New returns a ledger with no tree yet. See Open, Load and Begin.
func New(env loop.Env, cfg Config) *Ledger { return &Ledger{env: env, cfg: cfg} }

// Loaded reports whether the ledger has a sound tree.
func (l *Ledger) Loaded() bool { return l.state == loaded }

// Retired reports whether Retire has been called.
func (l *Ledger) Retired() bool { return l.state == retired }

// View returns the newest applied round, to prove from.
func (l *Ledger) View() View { return l.view }

// Applied returns the newest applied round.
func (l *Ledger) Applied() chain.Round { return l.applied }

// Round returns the number of the newest applied round.
func (l *Ledger) Round() uint64 { return l.applied.Header.Round }

// Span returns the shard's range and log position in the newest applied round.
func (l *Ledger) Span() Span { return l.view.Span }

// Store returns the leaves on disk. Use it only in the ledger's jobs, or for what its memory knows.
func (l *Ledger) Store() *leafstore.Store { return l.store }

func (l *Ledger) setApplied(snapshot *tree.Snapshot, round chain.Round, span Span) {
	l.view = View{Snapshot: snapshot, Checkpoint: new(round.Checkpoint()), Span: span, Unchecked: round.Roots.Root() != round.Header.Root}
	l.applied = round
}

// Release frees the tree's memory. No job may be running.
func (l *Ledger) Release() {
	if l.tree != nil {
		l.tree.Close()
	}
}

// Leads reports whether spends wait for this replica's work.
func (l *Ledger) Leads() bool { return l.cfg.Host.Urgency() != Relaxed }

// Newest returns the header of the newest stored round, applied or not.
func (l *Ledger) Newest() proof.Header { return l.cfg.Rounds.Latest().Header }
