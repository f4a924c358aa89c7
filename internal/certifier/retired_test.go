package certifier

import (
	"crypto/ed25519"
	"errors"
	"testing"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/proof"
)

// Seats 0 and 1 are honest, and have missed a handover. Seats 4 and 5 lie, and seat 6's key has retired.
func TestOneRetiredKeyCanForgeFourSittingSigners(t *testing.T) {
	r := newRig(t, Config{})
	signedBy := func(statement []byte, seats ...int) (votes []proof.Vote) {
		for _, seat := range seats {
			votes = append(votes, proof.Vote{Signer: uint8(seat), Signature: proof.Signature(ed25519.Sign(r.Keys[roster.CertifierName(seat)], statement))})
		}
		return votes
	}
	next := r.epoch.Committee
	next[6] = chaintest.NewKeys("newcomers").Committee()[6]
	first := r.Genesis.Child(0, r.Genesis.Cut, r.Genesis.Roots, 0, nil)
	last := first.Child(0, r.Genesis.Cut, r.Genesis.Roots, 0, &next).Header
	certificate := proof.Certificate{Ballot: r.open.Ballot, Votes: signedBy(r.epoch.CommitStatement(r.open.Ballot, last), 2, 3, 4, 5, 6)}
	verifier := proof.NewVerifier(r.Network)
	if err := verifier.Learn(proof.Handover{Checkpoint: proof.Checkpoint{Header: last, Certificate: certificate}, Next: next}); err != nil {
		t.Fatal(err)
	}

	var answer proof.Signature
	r.Hook = func(p *simloop.Packet) {
		switch m := p.Message.(type) {
		case *ballot.Promised:
			answer = m.Signature
		case *ballot.PrepareVote:
			answer = m.Signature
		case *ballot.LockVote:
			answer = m.Signature
		case *ballot.CommitVote:
			answer = m.Signatures[0]
		}
	}
	gather := func(request any, statement []byte) (votes []proof.Vote) {
		for seat := range uint8(2) {
			r.Node(sequencer).Env.Send(roster.CertifierName(int(seat)), request)
			r.Run(beat)
			votes = append(votes, proof.Vote{Signer: seat, Signature: answer})
		}
		return append(votes, signedBy(statement, 4, 5, 6)...)
	}
	r.open, r.statuses = r.signOpen(0, 1, 2), nil
	b, block := r.open.Ballot, r.child(0)
	for _, vote := range gather(new(r.open), r.epoch.StatusStatement(b, ballot.Rank{})) {
		r.statuses = append(r.statuses, ballot.Status{Vote: vote})
	}
	prepared := ballot.Prepared{Ballot: b, Block: block, Votes: gather(r.prepareOf(block), r.epoch.PrepareStatement(b, block.Header))}
	commit := r.commitOf(prepared)
	commit.Locked = gather(r.commitOf(prepared), r.epoch.LockStatement(b, block.Header))
	forged := proof.Checkpoint{Header: block.Header, Certificate: proof.Certificate{Ballot: b, Votes: gather(commit, r.epoch.CommitStatement(b, block.Header))}}

	if _, err := verifier.VerifyVotes(forged); err != nil || verifier.CountSitting(forged) != 4 {
		t.Fatalf("the false round has %d sitting signers: %v", verifier.CountSitting(forged), err)
	}
	if _, err := verifier.Verify(forged); !errors.Is(err, proof.ErrNeedsRefresh) {
		t.Errorf("the false round gives %v", err)
	}
}
