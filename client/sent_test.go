package client

import (
	"testing"

	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/proof"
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

// Each case ends another request for the state while a spend of it stands accepted.
func TestAnotherRequestsResultDoesNotLetAnAcceptedSpendBeRefused(t *testing.T) {
	id, mine, rival := proof.Hash{1}, proof.Hash{2}, proof.Hash{3}
	spendTo := func(payload proof.Hash) request {
		return request{id: id, spend: proof.SignedSpend{Payload: payload}}
	}
	for name, c := range map[string]struct {
		other   request
		result  Result
		settled bool
		want    Outcome
	}{
		"a cancellation loses to it":  {spendTo(rival), Result{Outcome: Conflict, Payload: mine}, true, Unknown},
		"a cancellation beats it":     {spendTo(rival), Result{Outcome: Certified, Payload: rival}, true, Refused},
		"an earlier try has expired":  {spendTo(mine), Result{Outcome: Expired, AsOfRound: 11}, false, Unknown},
		"a lookup shows it certified": {request{id: id, lookup: true}, Result{Outcome: Spent, Payload: mine}, true, Unknown},
		"a lookup shows it unspent":   {request{id: id, lookup: true}, Result{Outcome: Unspent}, false, Unknown},
	} {
		var sent sentSpends
		sent.begin(&c.other)
		first, again, last := spendTo(mine), spendTo(mine), Result{Outcome: Refused}
		first.maybeLogged, first.deadline = true, 21
		sent.begin(&first)
		sent.end(&first, &Result{Outcome: Accepted})
		sent.end(&c.other, &c.result)
		sent.begin(&again)
		sent.end(&again, &last)
		if settled := !sent.isUnsettled(id); last.Outcome != c.want || settled != c.settled {
			t.Errorf("%s: sent again it is %v, and settled is %v", name, last.Outcome, settled)
		}
	}
}
