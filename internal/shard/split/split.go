// Package split moves the top of a shard's range to a new shard while both serve.
// It takes four stages, and each can be repeated after a crash.
//
//  1. The roster names the new shard. Its replicas copy their range, and then
//     follow each round by fetching its leaves.
//  2. Once most of them keep up, the old shard logs a split entry, and admits
//     nothing more for that range.
//  3. The round whose cut passes that entry holds all that was accepted before
//     it, and names the new shard, whose own log takes over from there.
//  4. Once most new replicas have that round on disk, the old shard releases the
//     range. Until then it is ceded, and each old replica keeps it.
package split

import (
	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/rounds"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/shard/fetch"
	"keelstone.example/keelstone/internal/shard/ledger"
	"keelstone.example/keelstone/proof"
)

// Config is what a Splitter stands on.
type Config struct {
	Shard    uint16
	Genesis  chain.Block
	Rounds   *rounds.Keeper
	Ledger   *ledger.Ledger
	Fetcher  *fetch.Fetcher
	Children *Children
	// Due says that it is time for the shard's leader to log a split.
	Due func(wire.Split)
}

// Splitter does one ledger's part in splits, as the old shard or the new.
type Splitter struct {
	env    loop.Env
	cfg    Config
	ledger *ledger.Ledger
	ceded  cededRanges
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
	loop.Broadcast(s.env, s.env.Roster().Replicas(split.Parent), &wire.SplitProgress{Round: s.ledger.Round(), Settled: s.Settled()})
}

// review acts on the reports of a new shard's replicas.
func (s *Splitter) review(split roster.Split) {
	children := s.cfg.Children
	settled := func(p wire.SplitProgress) bool { return p.Settled }
	keepingUp := func(p wire.SplitProgress) bool { return p.Round+rounds.MaxLag >= s.ledger.Round() }
	switch {
	case children.most(split.Shard, settled):
		children.Release(split.Shard)
	case children.most(split.Shard, keepingUp):
		s.cfg.Due(wire.Split{Shard: split.Shard, First: split.First})
	}
}

// Inherit fetches the leaves that the next round adds to a shard that is not born yet.
func (s *Splitter) Inherit(next chain.Round, done func(leaves [][]proof.Leaf)) {
	found := make([][]proof.Leaf, proof.Subtrees)
	var wants []*fetch.Want
	for subtree := range s.ledger.Span().Subtrees {
		if next.Roots[subtree] == s.ledger.Applied().Roots[subtree] {
			continue
		}
		take := func(leaves []proof.Leaf, _ bool) error {
			found[subtree] = append(found[subtree], leaves...)
			return nil
		}
		wants = append(wants, &fetch.Want{Subtree: subtree, From: next.Header.Round, To: next.Header.Round, Take: take})
	}
	s.cfg.Fetcher.Fetch(s.ledger.Span(), wants, func(err error) {
		if err != nil {
			s.env.Fail(err)
			return
		}
		done(found)
	})
}
