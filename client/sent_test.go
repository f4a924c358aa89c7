package client

import (
	"testing"

	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
)

func TestNoUnsettledSpendIsRefusedHoweverManyThereAre(t *testing.T) {
	var sent sentSpends
	end := func(i int, outcome Outcome) Outcome {
		r, result := request{id: chaintest.Hash(i), maybeLogged: outcome != Refused}, Result{Outcome: outcome}
		sent.begin(&r)
		sent.end(&r, &result)
		return result.Outcome
	}
	const many = 3 * sentParts * keptInPart
	for i := range many {
		end(i, Unknown)
		end(-1-i, Certified)
	}
	for i := range many {
		if outcome := end(i, Refused); outcome != Unknown {
			t.Fatalf("spend %d was unknown, and then %v", i, outcome)
		}
	}
	refused := 0
	for i := range 1000 {
		if end(many+i, Refused) == Refused {
			refused++
		}
	}
	if refused < 900 {
		t.Errorf("only %d of 1,000 new spends were reported refused", refused)
	}
	for i := range sent {
		if part := &sent[i]; len(part.underWay) > 0 || len(part.unsettled) > keptInPart || len(part.certified) > keptInPart {
			t.Fatalf("part %d holds %d, %d and %d spends", i, len(part.underWay), len(part.unsettled), len(part.certified))
		}
	}
}
