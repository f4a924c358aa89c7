// Package split moves the top of a shard's range to a new shard while both serve.
// It takes four stages, and each can be repeated after a crash.
//
//  1. The roster names the new shard. Once the splits before it have happened, its
//     replicas copy their range, and then follow the rounds by fetching their leaves.
//  2. Once most of them keep up, have room and are known to the seats, the old shard logs
//     a split entry, and admits nothing more for that range.
//  3. The round whose cut passes that entry holds all that was accepted before
//     it, and names the new shard, whose own log takes over from there.
//  4. Once most new replicas have that round on disk, the old shard releases the
//     range. Until then it is ceded, and each old replica keeps it.
//
// A split can be called off until that round is prepared. The round that passes the entry then leaves the range whole.
package split

import (
	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/rounds"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/shard/flow"
	"keelstone.example/keelstone/internal/shard/load/fetch"
	"keelstone.example/keelstone/proof"
)

// Config is what a Splitter stands on.
type Config struct {
	Shard    uint16
	Genesis  chain.Block
	Rounds   *rounds.Keeper
	Ledger   Ledger
	Fetcher  *fetch.Fetcher
	Children *Children
	// Full reports whether this replica has no room for spends or, if it leads, whether its shard has none.
	Full func() bool
	// Due says that it is time for the shard's leader to log a split.
	Due func(wire.Split)
	// SkipTo replaces the ledger with a copy at a later round, if that is
	// quicker than applying the rounds between, and reports whether it does.
	SkipTo func(proof.Header) bool
	// Unarchived reports whether the archive still needs the leaves of a round.
	Unarchived func(round uint64) bool
}

// Splitter does one ledger's part in splits, as the old shard or the new.
type Splitter struct {
	env    loop.Env
	cfg    Config
	ledger Ledger
	ceded  cededRanges

	inherited stretch // fetched, and not applied yet
}

// New returns the splitter of a ledger.
func New(env loop.Env, cfg Config) *Splitter {
	return &Splitter{env: env, cfg: cfg, ledger: cfg.Ledger}
}

// Tick takes each split as far as it can go.
func (s *Splitter) Tick() {
	for _, split := range s.env.Roster().Splits {
		switch s.cfg.Shard {
		case split.Shard:
			s.report(split)
		case split.Parent:
			s.review(split)
		}
	}
	s.cfg.Children.store()
	s.KeepCeded()
}

// UnderWay reports whether it is the turn of the split that makes a shard.
func (s *Splitter) UnderWay(shard uint16) bool {
	nodes, cut := s.env.Roster(), s.cfg.Rounds.Latest().Cut
	_, born := cut.Of(shard)
	_, waits := nodes.AwaitsTurn(shard, cut)
	return !born && !waits
}

// Settled reports whether this replica's disk has all the leaves that its log
// cannot give again: those that the shard inherited, and those that it ceded.
func (s *Splitter) Settled() bool {
	return s.ledger.Loaded() && s.inheritanceIsDurable() && s.ceded.whole
}

func (s *Splitter) inheritanceIsDurable() bool { return s.ledger.Placement().In(s.ledger.Durable()) }

// report tells the old shard how far this new replica is. The rounds that it
// inherited are in no log of its own, so it flushes them as soon as it is born.
func (s *Splitter) report(split roster.Split) {
	if !s.ledger.Loaded() {
		return
	}
	if s.ledger.Born() && !s.inheritanceIsDurable() {
		s.ledger.FlushAll()
	}
	loop.Broadcast(s.env, s.env.Roster().Replicas(split.Parent), &wire.SplitProgress{Round: s.ledger.Round(), Settled: s.Settled(), Full: s.cfg.Full()})
}

// review acts on the reports of a new shard's replicas.
func (s *Splitter) review(split roster.Split) {
	children := s.cfg.Children
	settled := func(p wire.SplitProgress) bool { return p.Settled }
	lag := rounds.MaxLag(s.env.Network) + uint64(flow.Tick/s.env.Network.RoundLength) // a report is up to a tick old
	// Full replicas get the range only from a shard that is full too. Its states are frozen
	// already, and the split frees the other half, or a disk that both shards share.
	able := func(p wire.SplitProgress) bool { return p.Round+lag >= s.ledger.Round() && (!p.Full || s.cfg.Full()) }
	switch {
	case children.most(split.Shard, settled):
		children.Release(split.Shard)
	case s.UnderWay(split.Shard) && children.most(split.Shard, able):
		s.cfg.Due(wire.Split{Shard: split.Shard, First: split.First})
	}
}
