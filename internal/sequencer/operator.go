package sequencer

import (
	"slices"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/crypto/chain"
)

// The operator sequences when most holders seem lost, so it can have no majority of them. It still keeps the record:
//
//   - Where an Unsure seat is needed to make five, it reads every replica outside the lost shards, and writes to every holder there.
//   - Otherwise one holder is enough. Only a rival that needs an Unsure seat could get past five sure ones, and it must hear that holder.
//
// So being called in by liars, while the record survives, forks nothing.

// Operator is the host of a recovery's sequencer.
type Operator interface {
	History
	// Consider is shown a round that a holder has, and that nobody has verified.
	Consider(chain.Round)
	// Lost reports whether a shard awaits its restart, and Up whether it may have a leader.
	Lost(shard uint16) bool
	Up(shard uint16) bool
	// LeavesLost reports an uncertified round that must not be built on, because nobody could supply its leaves.
	LeavesLost(chain.Block) bool
}

// StartForOperator starts a sequencer that needs no lease, in a term above any that the seats have promised.
func StartForOperator(env loop.Env, o Operator, term uint64) *Sequencer {
	s := start(env, o, nil, term, Config{})
	s.operator = o
	return s
}

// Awaited names the silent holders, if too few have answered for the ballot to go on.
func (s *Sequencer) Awaited() []string {
	switch a := s.attempt; {
	case a != nil && a.unread:
		return s.unheard()
	case a != nil && len(a.unwritten) > 0:
		return slices.DeleteFunc(s.everyone(a.holders), a.hasSynced(a.serial))
	}
	return s.lease.awaited
}

// lost reports whether the operator has given up a holder's shard.
func (s *Sequencer) lost(name string) bool {
	n, _ := s.env.Roster().Node(name)
	return s.operator != nil && (n.Role != roster.Aggregator || s.operator.Lost(n.Shard))
}

// possibleHolders names every replica, but for those of splits that have not happened and can have had no candidate.
func (s *Sequencer) possibleHolders() []string {
	nodes := s.env.Roster()
	eligible := nodes.CandidateShards()
	return names(slices.DeleteFunc(nodes.Aggregators(), func(n roster.Node) bool {
		_, born := s.latest.Cut.Of(n.Shard)
		return !born && !slices.Contains(eligible, n.Shard)
	}))
}

// someSurvivor stands in for a majority of a set. If no shard of the set is up, a recovery must do without.
func (s *Sequencer) someSurvivor(set []string, has func(name string) bool) bool {
	survivors := slices.DeleteFunc(slices.Clone(set), s.lost)
	return slices.ContainsFunc(survivors, has) || !slices.ContainsFunc(survivors, func(name string) bool {
		n, _ := s.env.Roster().Node(name)
		return s.operator.Up(n.Shard)
	})
}

// cannotRebuild reports whether a lock or a record holds an uncertified round whose leaves are lost.
func (s *Sequencer) cannotRebuild(p *ballot.Prepared) bool {
	if s.operator == nil || p == nil {
		return false
	}
	blocks, _ := p.Above(s.latest.Header)
	return slices.ContainsFunc(blocks, s.operator.LeavesLost)
}
