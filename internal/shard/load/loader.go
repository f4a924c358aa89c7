// Package load gives a replica a sound ledger. Starting, catching up from far
// behind, repairing damage and replacing a lost shard are all one path (stages.go): bring
// the store to one certified round, then rebuild the tree and compare every root with the
// certificate's.
//
// The round is the one on the replica's own disk, or the genesis, if the log can carry on
// from there. What the store lacks of it comes from a list of sources (sources.go).
package load

import (
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/consensus/rounds"
	"keelstone.example/keelstone/internal/consensus/shardlog"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/shard/ledger"
	"keelstone.example/keelstone/internal/shard/load/fetch"
	"keelstone.example/keelstone/internal/shard/meters"
	"keelstone.example/keelstone/internal/store/archive"
	"keelstone.example/keelstone/internal/store/genesis"
	"keelstone.example/keelstone/internal/store/leafstore"
	"keelstone.example/keelstone/proof"
)

const (
	giveUpAfter  = 8 * fetch.MaxWants // misses in a row
	stalledAfter = 8 * time.Second
	minSkip      = 64 // rounds; fewer are applied sooner than a tree is loaded
	// A skip hashes the whole tree twice. It does about so many leaves in the time
	// that applying one takes, and an empty round takes as long as applying so many.
	hashedPerApplied, roundLeaves = 10, 1000
)

// Target is a ledger to load, with what loading it takes.
type Target struct {
	Ledger *ledger.Ledger
	Peers  *fetch.Fetcher
	// Ceded calls done with what the store lacks, at a round, of the ranges that
	// the shard must keep for others.
	Ceded func(round chain.Round, done func([]*fetch.Want, error))
}

// Host is the replica, as far as a Loader must know it.
type Host interface {
	// Unloading says that the ledger is about to be retired, and Unloaded that it has been.
	Unloading()
	Unloaded()
	// NewTarget puts a new, empty ledger in place of the retired one.
	NewTarget() Target
	// Loaded says that the ledger is in service.
	Loaded()
}

// Config is what a Loader stands on.
type Config struct {
	Shard   uint16
	Log     *shardlog.Log
	Rounds  *rounds.Keeper
	Genesis genesis.Source // nil if a source must supply round 0
	Store   leafstore.Options
	Open    archive.Opener
	Host    Host
}

// Loader loads one ledger after another, for as long as the process runs. It
// implements ledger.Repairer.
type Loader struct {
	env    loop.Env
	cfg    Config
	target Target

	// What the next loading must take into account.
	distrusted []uint8 // subtrees to set aside and get again
	reread     bool    // those that are set aside may have failed to read only for a while
	minIndex   uint64  // the tree must be at a cut no lower than this
	minRound   uint64  // and at a round no lower than this
	peerLacks  uint64  // after a copy stalled: the peers have only the rounds before this
	skipTo     uint64  // the round to copy, though the disk is whole at an earlier one

	everDistrusted [proof.Subtrees]bool
	relapsed       bool // one of those is distrusted again

	replayAside bool // the log can bring the subtrees that are set aside from the genesis to where they were
	retry       asideRetry

	skipping  bool // the loading under way is a skip
	skipBegan time.Duration
	skipTook  time.Duration // of the last one that ended
}

// New returns a loader that has loaded nothing yet.
func New(env loop.Env, cfg Config) *Loader { return &Loader{env: env, cfg: cfg} }

// Start loads the first ledger.
func (r *Loader) Start() {
	r.target = r.cfg.Host.NewTarget()
	r.Reload("starting")
}

// Reload implements ledger.Repairer.
func (r *Loader) Reload(why string) {
	old := r.target.Ledger
	if old.Retired() {
		return
	}
	r.env.Log.Info("loading the tree", "why", why)
	r.cfg.Host.Unloading()
	old.Retire(func() {
		r.target = r.cfg.Host.NewTarget()
		r.open(old)
	})
	r.cfg.Host.Unloaded()
}

// ReloadPast implements ledger.Repairer.
func (r *Loader) ReloadPast(round uint64, why string) {
	r.minRound = round
	r.Reload(why)
}

// SkipTo loads a copy at a later round in place of the present ledger, if that
// is far enough ahead, and reports whether it does.
//
// Rounds go on during a skip. So the next must gain twice the time that the
// last one took, or a replica that loads slowly would never do anything else.
func (r *Loader) SkipTo(goal proof.Header) bool {
	applied := r.target.Ledger.Applied().Header
	gain, missed := goal.Round-applied.Round, goal.Leaves-applied.Leaves
	if gain < minSkip || (missed+gain*roundLeaves)*hashedPerApplied < goal.Leaves || time.Duration(gain)*r.env.Network.RoundLength < 2*r.skipTook {
		return false
	}
	r.skipTo, r.skipping, r.skipBegan = goal.Round, true, r.env.Elapsed()
	r.Reload("a copy is quicker than the rounds that it has missed")
	return true
}

// AwaitsTurn reports whether the replica copies nothing yet, as another split comes before its shard's, and which.
func (r *Loader) AwaitsTurn() (earlier roster.Split, waits bool) {
	nodes := r.env.Roster()
	self, _ := nodes.Node(r.env.Name)
	return nodes.AwaitsTurn(self.Shard, r.cfg.Rounds.Latest().Cut)
}

// Distrust implements ledger.Repairer.
func (r *Loader) Distrust(subtree uint8) {
	if !slices.Contains(r.distrusted, subtree) {
		meters.Repairs.Inc()
		r.relapsed, r.everDistrusted[subtree] = r.relapsed || r.everDistrusted[subtree], true
		r.distrusted = append(r.distrusted, subtree)
	}
}

// LogBehind takes the log's word that no peer can supply the entries up to need.
func (r *Loader) LogBehind(need proof.Position) {
	l := r.target.Ledger
	r.minIndex = max(r.minIndex, need.Index)
	if !l.Loaded() { // the loading under way will see it
		return
	}
	durable := l.SpanIn(l.Durable())
	if durable.Index >= need.Index {
		r.cfg.Log.Restore(durable.Position)
		return
	}
	r.Reload("the leader's log no longer reaches back to ours")
}

// Tick gives up on a fetch that cannot end.
func (r *Loader) Tick() {
	l, p := r.target.Ledger, r.target.Peers.Progress()
	if p == nil {
		return
	}
	// A round from before a split is given up only once a peer is past that split
	// and nobody supplies the range that it took. Any sooner, and all the replicas
	// might wait for a round that none has reached.
	splitSince := l.SpanIn(r.cfg.Rounds.Latest()).Last < p.Span.Last
	if p.Gone && p.Misses >= giveUpAfter && splitSince {
		r.ReloadPast(r.cfg.Rounds.Number(), "the shard was split while leaves were being copied")
		return
	}
	r.retryAside(p)
	// The round may be one that no peer can reach without this replica, whose
	// own disk, or an earlier round and its own log, may serve after all. The longer
	// a subtree has been coming, the longer it is worth waiting for the rest.
	if !l.Loaded() && p.Misses > 0 && r.env.Elapsed()-p.PageAt > stalledAfter+p.AtStake/4 {
		r.minIndex, r.minRound, r.peerLacks, r.reread = 0, 0, p.PeerLacks, true
		r.Reload("no peer has supplied leaves for a while")
	}
}
