package proof_test

import (
	"errors"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/proof"
)

func TestADateThatTellsNoAgeShowsNoStateUnspent(t *testing.T) {
	c, id := chaintest.New("dates", proof.EmptyRoots(), 0), chaintest.Hash("unspent")
	v, genesis, stateProof := proof.NewVerifier(c.Network), c.Latest(), chaintest.NewTree(proof.Standard, nil).Prove(id)
	for name, test := range map[string]struct {
		dated, now, maxAge time.Duration // the first two are from the genesis's date
		want               error
	}{
		"the genesis's date, an hour early":    {0, -time.Hour, 0, proof.ErrStale},
		"the genesis's date, when it has come": {0, time.Second, 0, proof.ErrStale},
		"the genesis's date, at any age":       {0, -time.Hour, proof.AnyAge, nil},
		"a date of its own":                    {time.Millisecond, time.Second, 0, nil},
		"as far ahead as is allowed":           {35 * time.Second, 0, 0, nil},
		"further ahead":                        {35*time.Second + time.Millisecond, 0, 0, proof.ErrStale},
		"ahead of a short maximum age":         {7 * time.Second, 0, time.Second, proof.ErrStale},
	} {
		block := genesis.Child(chaintest.GenesisTime.Add(test.dated).UnixMilli(), genesis.Cut, genesis.Roots, 0, nil)
		checkpoint, fresh := c.Keys.Sign(block.Header), proof.Freshness{MaxAge: test.maxAge, Now: chaintest.GenesisTime.Add(test.now)}
		round, err := v.Verify(checkpoint)
		must(t, err)
		_, state := round.State(id, stateProof, fresh)
		_, file := v.VerifyFile(v.StateFile(checkpoint, id, stateProof, nil), fresh)
		_, bundle := v.VerifyBundle(v.Bundle(checkpoint, []proof.ProvedState{{ID: id, Proof: stateProof}}), fresh)
		if !errors.Is(state, test.want) || !errors.Is(file, test.want) || !errors.Is(bundle, test.want) {
			t.Errorf("%s: a proof gives %v, a file %v and a bundle %v, want %v", name, state, file, bundle, test.want)
		}
	}
}
