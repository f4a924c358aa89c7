package client

import (
	"testing"

	"keelstone.example/keelstone/proof"
	"keelstone.example/keelstone/test/known"
	"keelstone.example/keelstone/test/puppet"
)

func TestOpenAProofWithFiveVotesOutlastsOneReplacement(t *testing.T) {
	known.Skip(t)
	history := puppet.NewHistory("bob").Wait(1).Replace(1)
	five := history.Rounds[1].Checkpoint()
	if _, err := proof.NewVerifier(history.Network).Verify(five); err != nil {
		t.Errorf("with %d votes: %v", len(five.Votes), err)
	}
}
