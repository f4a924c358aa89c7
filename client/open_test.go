package client

import (
	"errors"
	"testing"

	"keelstone.example/keelstone/proof"
	"keelstone.example/keelstone/test/known"
	"keelstone.example/keelstone/test/puppet"
)

func TestOpenAProofWithFiveVotesOutlastsOneReplacement(t *testing.T) {
	history := puppet.NewHistory("bob").Wait(1).Replace(1)
	five := history.Rounds[1].Checkpoint()
	_, err := proof.NewVerifier(history.Network).Verify(five)
	known.Check(t, err == nil, "with %d votes: %v", len(five.Votes), err)
	if err != nil && (!errors.Is(err, proof.ErrNeedsRefresh) || errors.Is(err, proof.ErrInvalid)) {
		t.Errorf("a true proof is called false: %v", err)
	}
}
