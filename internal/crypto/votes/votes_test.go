package votes

import (
	"fmt"
	"testing"

	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/proof"
)

func TestRoundsHaveTheSameVerdictsTogetherAsAlone(t *testing.T) {
	c := chaintest.New("net", proof.EmptyRoots(), 0)
	for range Batch {
		c.Idle()
	}
	rounds, verifier := c.Rounds, proof.NewVerifier(c.Network)
	rounds[3].Certificate.Votes[4].Signature[0]++
	rounds[9].Certificate.Votes = rounds[9].Certificate.Votes[1:]
	rounds[20].Certificate.Votes[3] = rounds[20].Certificate.Votes[2]
	rounds[21].Certificate = rounds[22].Certificate
	rounds[40].Header.Epoch++
	refused := 0
	for i, got := range Verify(verifier, rounds) {
		if _, want := verifier.VerifyVotes(rounds[i].Checkpoint()); fmt.Sprint(got) != fmt.Sprint(want) {
			t.Errorf("round %d gave %v, want %v", i, got, want)
		}
		if got != nil {
			refused++
		}
	}
	if refused != 5 {
		t.Errorf("%d rounds were refused, want 5", refused)
	}
}
