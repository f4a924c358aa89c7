package sequencer

import (
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/proof"
)

// Seats 0 and 1 alone are asked to commit a round, and the next sequencer certifies another in its place.
// Later two liars and the key of a seat that was replaced sign the first, for a client that missed the handover.
func TestARetiredKeyCompletesNoAbandonedRoundForAnOldNetworkFile(t *testing.T) {
	n := newNet(t, 50, 1, Config{})
	n.wantRounds(2, 2*time.Second)
	n.Run(100 * ms)
	var signed []proof.Vote // all that seats 0 and 1 have given for it
	n.hook = func(p *simloop.Packet) {
		switch m := p.Message.(type) {
		case *Write: // a lying sequencer records nothing
			p.Drop = true
		case *ballot.Commit:
			p.Drop = p.To != n.certifier(0) && p.To != n.certifier(1)
		case *ballot.LockVote:
			signed = append(signed, proof.Vote{Signer: uint8(slices.Index([]*simloop.Node{n.certifier(0), n.certifier(1)}, p.From)), Signature: m.Signature})
		case *ballot.CommitVote:
			signed = append(signed, proof.Vote{Signer: uint8(slices.Index([]*simloop.Node{n.certifier(0), n.certifier(1)}, p.From)), Signature: m.Signatures[0]})
		}
	}
	commit := untilSent[ballot.Commit](n)
	n.Run(50 * ms)
	n.hook, n.lag = nil, func() int { return 0 }
	n.Isolate(n.certifier(0).Name, n.certifier(1).Name)
	n.elect()
	n.wantRounds(2, 3*time.Second)
	abandoned := proof.Checkpoint{Header: commit.Prepared.Block.Header, Certificate: proof.Certificate{Ballot: commit.Open.Ballot}}
	if len(signed) != 2 || n.rounds[3].Header == abandoned.Header {
		t.Fatalf("the script is wrong: %d votes, and round 3 is the same: %v", len(signed), n.rounds[3].Header == abandoned.Header)
	}

	slices.SortFunc(signed, func(a, b proof.Vote) int { return int(a.Signer) - int(b.Signer) })
	abandoned.Votes = signed
	for _, seat := range []int{4, 5, 6} {
		signature := ed25519.Sign(n.certifier(seat).Key, proof.CommitMessage(n.Network.ID, 0, abandoned.Ballot, abandoned.Hash()))
		abandoned.Votes = append(abandoned.Votes, proof.Vote{Signer: uint8(seat), Signature: proof.Signature(signature)})
	}
	if _, err := proof.NewVerifier(n.Network).Verify(abandoned); err == nil {
		t.Fatal("the abandoned round verifies")
	}
}

func TestARoundHasSevenVotesUnlessASeatIsOverATenthOfASecondLate(t *testing.T) {
	n := newNet(t, 51, 1, Config{})
	var late time.Duration
	n.hook = func(p *simloop.Packet) {
		if _, vote := p.Message.(*ballot.CommitVote); vote && p.From == n.certifier(6) {
			p.Delay = late
		}
	}
	n.wantRounds(2, 2*time.Second)
	for _, c := range []struct {
		late, within time.Duration
		votes        int
	}{
		{0, 50 * ms, 7}, {60 * ms, 110 * ms, 7},
		{300 * ms, 150 * ms, 6}, {300 * ms, 50 * ms, 6}, // it is waited for once
		{60 * ms, 50 * ms, 6}, {60 * ms, 110 * ms, 7}, // and again when it has been in time
	} {
		late = c.late
		n.wantRounds(1, 2*time.Second)
		if votes, took := len(n.latest().Certificate.Votes), n.wait(n.round()); votes != c.votes || took > c.within {
			t.Fatalf("with a seat %v late, round %d has %d votes after %v", late, n.round(), votes, took)
		}
	}
}

// Three waits of 1.5 s are over the timeout, and two are not.
func TestARoundThatFiveHaveLockedHasLongerToFinish(t *testing.T) {
	n := newNet(t, 52, 1, Config{})
	n.wantRounds(1, time.Second)
	n.hook = func(p *simloop.Packet) {
		switch p.Message.(type) {
		case *ballot.PrepareVote, *ballot.LockVote, *ballot.CommitVote:
			p.Delay = 1500 * ms
		}
	}
	n.wantRounds(6, 14*time.Second)
	if attempt := n.sequencer.ballot.Attempt; attempt != 1 {
		t.Fatalf("in attempt %d", attempt)
	}
}
