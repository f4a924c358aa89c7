package vectors

import (
	"bytes"
	"crypto/sha512"
	"encoding/hex"
	"math/big"
	"slices"
	"testing"

	"filippo.io/edwards25519"

	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/proof"
)

type spendCase struct {
	verdict
	Spend   proof.HexBytes `json:"spend"`
	Seed    proof.HexBytes `json:"private_seed,omitzero"` // signing with it gives exactly this spend
	StateID proof.Hash     `json:"state_id,omitzero"`
	Message proof.HexBytes `json:"message,omitzero"`
}

func TestSpends(t *testing.T) {
	run(t, "spends.json", spendCases(), func(t *testing.T, _ *proof.Verifier, c spendCase) error {
		spend, err := proof.ParseSpend(c.Spend)
		if err != nil {
			return err
		}
		if c.Valid && spend.StateID() != c.StateID {
			t.Errorf("the state ID is %s", spend.StateID())
		}
		return spend.Verify(world().Network.ID)
	})
}

func spendCases() []spendCase {
	network, key := world().Network.ID, chaintest.Key("alice")
	valid := func(name string, s proof.Spend) spendCase {
		return spendCase{verdict{Name: name, Valid: true}, s[:], nil, s.StateID(), proof.AppendSpendMessage(nil, network, s.StateID(), s.Payload())}
	}
	invalid := func(name string, b []byte) spendCase { return spendCase{verdict: verdict{Name: name}, Spend: b} }
	good := aliceSpend(network)
	ordinary := valid("ordinary", good)
	ordinary.Seed = key.Seed()
	foreign := aliceSpend(chaintest.Hash("another network"))

	a, r, zero := scalar([]byte("a")), scalar([]byte("r")), edwards25519.NewScalar()
	owner, nonce := new(edwards25519.Point).ScalarBaseMult(a), new(edwards25519.Point).ScalarBaseMult(r)
	orderEight := unhex("c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a")
	torsion, _ := new(edwards25519.Point).SetBytes(orderEight)
	mixed := func(p *edwards25519.Point) []byte { return new(edwards25519.Point).Add(p, torsion).Bytes() }
	identity := edwards25519.NewIdentityPoint().Bytes()
	identityAboveP := unhex("eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f")
	identityNegative := unhex("0100000000000000000000000000000000000000000000000000000000000080")
	offCurve := unhex("0200000000000000000000000000000000000000000000000000000000000000")
	bad := func(name string, s proof.Spend) spendCase { return invalid(name, s[:]) }

	return []spendCase{
		ordinary,
		valid("owner has a small-order part", sign(mixed(owner), a, nonce.Bytes(), r)),
		valid("R has a small-order part", sign(owner.Bytes(), a, mixed(nonce), r)),
		valid("R has order eight", sign(owner.Bytes(), a, orderEight, zero)),
		valid("R has y above p", sign(owner.Bytes(), a, identityAboveP, zero)),
		valid("R has x = 0 with the sign bit set", sign(owner.Bytes(), a, identityNegative, zero)),
		bad("owner is the identity", sign(identity, zero, nonce.Bytes(), r)),
		bad("owner is the identity with y above p", sign(identityAboveP, zero, nonce.Bytes(), r)),
		bad("owner has order eight", sign(orderEight, zero, nonce.Bytes(), r)),
		bad("owner is not on the curve", sign(offCurve, zero, nonce.Bytes(), r)),
		bad("R is not on the curve", sign(owner.Bytes(), a, offCurve, zero)),
		bad("S is not reduced", addOrder(good)),
		bad("for another network", foreign),
		invalid("unknown version", changed(good[:], 0)),
		invalid("unknown scheme", changed(good[:], 1)),
		invalid("another source", changed(good[:], proof.SpendSourceOffset)),
		invalid("another payload", changed(good[:], proof.SpendPayloadOffset)),
		invalid("cut short", good[:proof.SpendSize-1]),
		invalid("a byte left over", longer(good[:])),
	}
}

func aliceSpend(network proof.Hash) proof.Spend {
	return proof.SignSpend(network, chaintest.Key("alice"), chaintest.Hash("voucher"), chaintest.Hash("to bob"))
}

// sign computes S = r + k*a, whatever points the two encodings stand for.
func sign(owner []byte, a *edwards25519.Scalar, nonce []byte, r *edwards25519.Scalar) proof.Spend {
	source, payload := chaintest.Hash("voucher"), chaintest.Hash("to bob")
	id := proof.StateID(proof.PublicKey(owner), source)
	k := scalar(proof.AppendSpendMessage(slices.Concat(nonce, owner), world().Network.ID, id, payload))
	signature := slices.Concat(nonce, k.MultiplyAdd(k, a, r).Bytes())
	return proof.NewSpend(proof.PublicKey(owner), source, payload, proof.Signature(signature))
}

func scalar(b []byte) *edwards25519.Scalar {
	wide := sha512.Sum512(b)
	s, _ := edwards25519.NewScalar().SetUniformBytes(wide[:])
	return s
}

// addOrder adds the group's order to S, which leaves the equation true.
func addOrder(spend proof.Spend) proof.Spend {
	order, _ := new(big.Int).SetString("7237005577332262213973186563042994240857116359379907606001950938285454250989", 10)
	s := bytes.Clone(spend[proof.SpendSize-32:])
	slices.Reverse(s)
	order.Add(order, new(big.Int).SetBytes(s)).FillBytes(s)
	slices.Reverse(s)
	copy(spend[proof.SpendSize-32:], s)
	return spend
}

func unhex(s string) []byte {
	b, _ := hex.DecodeString(s)
	return b
}
