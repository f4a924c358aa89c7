package certifier

import (
	"testing"

	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/proof"
)

// replaceSeat gives seat 6 a new key, and has certifier 0 promise a ballot of the generation which that begins.
func (r *rig) replaceSeat() {
	r.Rekey("certifier-6")
	r.openBallot(2)
}

// `certifier replace --cancel` waits for the rounds in flight. A sequencer that had
// a handover prepared beyond them could have it certified after that had succeeded.
func TestAHandoverGetsNoVoteBeyondTheRoundsInFlight(t *testing.T) {
	r := newRig(t, Config{Approved: func(uint32, proof.Committee) bool { return true }})
	r.replaceSeat()
	r.advance()
	first := r.certified()
	for range ballot.MaxAncestors {
		r.advance()
	}
	next, parent := r.Roster.Committee(), r.base.Block
	m := r.prepareOf(parent.Child(parent.Header.Time, parent.Cut, parent.Roots, 0, &next))
	m.Proposal.Next = &next
	r.send(sequencer, m)
	wantNo[ballot.PrepareVote](r)
	wantNo[ballot.Refusal](r) // an honest sequencer may just be ahead of this certifier

	r.send(sequencer, first, m)
	r.wantVote(m.Proposal.Block)
}
