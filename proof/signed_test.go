package proof_test

import (
	"bytes"
	"crypto"
	"math/rand/v2"
	"testing"

	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/proof"
)

func TestEverySchemeWithAndWithoutALastRound(t *testing.T) {
	network := chaintest.Hash("network")
	for _, c := range []struct {
		key       crypto.Signer
		lastRound uint64
		size      int
	}{
		{chaintest.Key(1), 0, proof.SpendSize}, {chaintest.Key(1), 77, proof.MaxSpendSize},
		{chaintest.P256Key(1), 0, proof.MaxSpendSize}, {chaintest.P256Key(2), 77, proof.MaxSpendSize},
	} {
		spend, err := proof.Sign(network, c.key, proof.Hash{1}, proof.Hash{2}, c.lastRound)
		must(t, err)
		must(t, spend.Verify(network))
		refused(t, "another network", spend.Verify(proof.Hash{}))
		encoded := spend.Append(nil)
		if parsed, err := proof.ParseSignedSpend(encoded); err != nil || parsed != spend || len(encoded) != c.size {
			t.Fatalf("%x parses as %+v, %v", encoded, parsed, err)
		}
		alterations(rand.New(rand.NewPCG(1, 5)), encoded, func(altered []byte) {
			parsed, err := proof.ParseSignedSpend(altered)
			if err == nil {
				err = parsed.Verify(network)
			}
			refused(t, "an altered spend", err)
		})
		spend.LastRound = 77 - c.lastRound
		refused(t, "a last round added or removed", spend.Verify(network))

		var owner proof.Owner
		must(t, owner.UnmarshalText([]byte("0x"+spend.Owner.String())))
		if owner != spend.Owner {
			t.Errorf("owner %v reads back as %v", spend.Owner, owner)
		}
	}
}

func TestAnEd25519SpendWithNoLastRoundIsOfTheFirstVersion(t *testing.T) {
	first := proof.SignSpend(proof.Hash{9}, chaintest.Key(1), proof.Hash{1}, proof.Hash{2})
	spend, err := proof.Sign(proof.Hash{9}, chaintest.Key(1), proof.Hash{1}, proof.Hash{2}, 0)
	must(t, err)
	if !bytes.Equal(spend.Append(nil), first[:]) || spend != first.Signed() {
		t.Errorf("got %x, want %x", spend.Append(nil), first[:])
	}
}

func TestASpendIsDeadOnlyIfUnspentFromItsLastRoundOn(t *testing.T) {
	spend := proof.SignedSpend{Owner: proof.Owner{1}, LastRound: 20}
	endless, id := proof.SignedSpend{Owner: spend.Owner}, spend.StateID()
	if !spend.Dead(proof.Answer{ID: id, AsOf: 20}) || !spend.Dead(proof.Answer{ID: id, AsOf: 21}) {
		t.Error("it outlives its last round")
	}
	for _, a := range []proof.Answer{{ID: id, AsOf: 19}, {ID: id, AsOf: 21, Spent: true, Round: 20}, {AsOf: 21}} {
		if spend.Dead(a) {
			t.Errorf("%+v shows it dead", a)
		}
	}
	if endless.Dead(proof.Answer{ID: id, AsOf: 21}) {
		t.Error("a spend with no last round is dead")
	}
}
