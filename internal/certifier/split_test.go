package certifier

import (
	"testing"

	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/proof"
)

// splitOff asks for a split of shard 1, and returns the child of the base that makes it.
func (r *rig) splitOff() chain.Block {
	r.Split(1, 192)
	kept := shard1At(1, r.base.Block.Cut[1].Index+1)
	kept.Last = 191
	return r.withCut(kept, proof.ShardCut{Shard: 2, First: 192, Last: 255})
}

func TestASplitThatIsCalledOffGetsNoVote(t *testing.T) {
	r := newRig(t, Config{})
	block := r.splitOff()
	r.Roster = r.Roster.Next()
	r.Roster.Cancelled = []uint16{2}
	r.prepare(block)
	r.wantRefusal("called off")
}

func TestASplitGetsNoVoteBeyondTheRoundsInFlight(t *testing.T) {
	r := newRig(t, Config{})
	r.advance()
	first := r.certified()
	for range ballot.MaxAncestors {
		r.advance()
	}
	m := r.prepareOf(r.splitOff())
	r.send(sequencer, m)
	wantNo[ballot.PrepareVote](r)
	wantNo[ballot.Refusal](r)

	r.send(sequencer, first, m)
	r.wantVote(m.Proposal.Block)
}
