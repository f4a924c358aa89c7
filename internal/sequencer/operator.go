package sequencer

import (
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/crypto/chain"
)

// Operator is the host of a recovery's sequencer, which runs when the lost shards seem to leave the holders no quorum.
// Safety does not rest on that verdict: it keeps the record with those that are left.
type Operator interface {
	History
	// Consider is shown a round that a holder has, and that nobody has verified.
	Consider(chain.Round)
	// Lost reports whether a shard's replicas have been given up.
	Lost(shard uint16) bool
	// LeavesLost reports an uncertified round that must not be built on, because nobody could supply its leaves.
	LeavesLost(chain.Block) bool
}

// StartForOperator starts a sequencer that needs no lease, in a term above any that the seats have promised.
func StartForOperator(env loop.Env, o Operator, term uint64) *Sequencer {
	s := start(env, o, nil, term, Config{})
	s.operator = o
	return s
}

// maxOperatorTimeout is ample for a ballot whose every call takes as long as the transport allows.
const maxOperatorTimeout = time.Minute

// allowOperatorLonger doubles the timeout of an operator's sequencer. Its messages go one call at a
// time, perhaps from far away, and unlike a candidate's it has no nearer node to yield to.
func (s *Sequencer) allowOperatorLonger() {
	if s.operator != nil {
		s.cfg.Timeout = min(2*s.cfg.Timeout, maxOperatorTimeout)
	}
}

// cannotRebuild reports whether a lock or a record holds an uncertified round whose leaves are lost.
func (s *Sequencer) cannotRebuild(p *ballot.Prepared) bool {
	if s.operator == nil || p == nil {
		return false
	}
	blocks, _ := p.Above(s.latest.Header)
	return slices.ContainsFunc(blocks, s.operator.LeavesLost)
}
