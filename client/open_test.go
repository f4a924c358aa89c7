package client

import (
	"flag"
	"testing"

	"keelstone.example/keelstone/proof"
	"keelstone.example/keelstone/test/puppet"
)

var open = flag.Bool("open", false, "also run the tests of the known issues, which are expected to fail")

func skipUnlessOpen(t *testing.T) {
	if !*open {
		t.Skip("a known issue; -open runs it")
	}
}

func TestOpenAProofWithFiveVotesOutlastsOneReplacement(t *testing.T) {
	skipUnlessOpen(t)
	history := puppet.NewHistory("bob").Wait(1).Replace(1)
	five := history.Rounds[1].Checkpoint()
	if _, err := proof.NewVerifier(history.Network).Verify(five); err != nil {
		t.Errorf("with %d votes: %v", len(five.Votes), err)
	}
}
