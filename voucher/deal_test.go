package voucher

import (
	"testing"

	"keelstone.example/keelstone/proof"
)

// Each of two legs is bound to the deal or elsewhere in any round, and is seen as of any round, or not at all.
func TestNoTwoViewsOfADealDisagree(t *testing.T) {
	const rounds = 5
	d := &deal{last: 3, legs: []leg{{id: proof.Hash{1}}, {id: proof.Hash{2}}}}
	type view struct {
		counts bool
		answer proof.Answer
	}
	var views []view
	for _, payload := range []proof.Hash{d.payload(), {}} {
		for bound := uint64(1); bound <= rounds+1; bound++ {
			for seen := range uint64(rounds + 1) {
				v := view{payload == d.payload() && bound <= 3, proof.Answer{AsOf: seen}}
				if seen >= bound {
					v.answer = proof.Answer{Spent: true, Payload: payload, Round: bound, AsOf: seen}
				}
				views = append(views, v)
			}
		}
	}
	for _, a := range views {
		for _, b := range views {
			truth := map[bool]decision{true: committed, false: aborted}[a.counts && b.counts]
			got := d.decide(facts{d.legs[0].id: a.answer, d.legs[1].id: b.answer})
			if got != truth && (got != undecided || min(a.answer.AsOf, b.answer.AsOf) >= 3) {
				t.Fatalf("%+v and %+v give the decision %d", a, b, got)
			}
		}
	}
}
