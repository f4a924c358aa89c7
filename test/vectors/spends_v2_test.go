package vectors

import (
	"bytes"
	"crypto/ed25519"
	"crypto/elliptic"
	"encoding/json"
	"math/big"
	"slices"
	"testing"

	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/proof"
)

type spendV2Case struct {
	spendCase
	LastRound uint64 `json:"last_round,omitzero"`
	// Ordinary is plain ECDSA's other signature, whose R has an odd y. Normalizing it gives the spend's.
	Ordinary proof.HexBytes `json:"ordinary_signature,omitzero"`
}

func TestSpendsOfTheSecondVersion(t *testing.T) {
	network := world().Network.ID
	run(t, "spends_v2.json", spendV2Cases(), func(t *testing.T, _ *proof.Verifier, c spendV2Case) error {
		spend, err := proof.ParseSignedSpend(c.Spend)
		if err != nil {
			return err
		}
		if c.Valid && (spend.StateID() != c.StateID || spend.LastRound != c.LastRound || !bytes.Equal(spend.Message(network), c.Message)) {
			t.Errorf("it is read as %+v", spend)
		}
		return spend.Verify(network)
	})
}

// p256Spend is by the first of some owners whose key starts with prefix.
func p256Spend(network proof.Hash, prefix byte, lastRound uint64) proof.SignedSpend {
	for i := 0; ; i++ {
		s := chaintest.Sign(network, chaintest.P256Key("phone", i), chaintest.Hash("voucher"), chaintest.Hash("to bob"), lastRound)
		if s.Owner[0] == prefix {
			return s
		}
	}
}

func spendV2Cases() []spendV2Case {
	network, alice, order := world().Network.ID, chaintest.Key("alice"), elliptic.P256().Params().N
	negated := func(s proof.SignedSpend) proof.SignedSpend {
		new(big.Int).Sub(order, new(big.Int).SetBytes(s.Signature[32:])).FillBytes(s.Signature[32:])
		return s
	}
	valid := func(name string, s proof.SignedSpend) spendV2Case {
		c := spendV2Case{spendCase{verdict{Name: name, Valid: true}, s.Append(nil), alice.Seed(), s.StateID(), s.Message(network)}, s.LastRound, nil}
		if _, ok := s.Owner.P256(); ok {
			ordinary := negated(s).Signature
			c.Seed, c.Ordinary = nil, ordinary[:]
		}
		return c
	}
	invalid := func(name string, b []byte) spendV2Case {
		return spendV2Case{spendCase: spendCase{verdict: verdict{Name: name}, Spend: b}}
	}
	altered := func(name string, s proof.SignedSpend, change func(*proof.SignedSpend)) spendV2Case {
		change(&s)
		return invalid(name, s.Append(nil))
	}
	byAlice := func(lastRound uint64) proof.SignedSpend {
		return chaintest.Sign(network, alice, chaintest.Hash("voucher"), chaintest.Hash("to bob"), lastRound)
	}
	phone, timed, first := p256Spend(network, 2, 0), byAlice(1000), aliceSpend(network)
	foreign := p256Spend(chaintest.Hash("another network"), 2, 0)

	// Both of these are truly signed, so only the format can refuse them.
	tooFar := timed
	tooFar.LastRound = proof.MaxLastRound + 1
	tooFar.Signature = proof.Signature(ed25519.Sign(alice, tooFar.Message(network)))
	needless := slices.Concat([]byte{proof.SpendVersion2}, first[1:], make([]byte, 8))
	message := slices.Concat(timed.Message(network)[:proof.SpendMessageSize], make([]byte, 8))
	copy(needless[proof.SpendSignatureOffset:], ed25519.Sign(alice, message))

	return []spendV2Case{
		valid("P-256, with an even y", phone),
		valid("P-256, with an odd y and a last round", p256Spend(network, 3, 1000)),
		valid("Ed25519, with a last round", timed),
		valid("the highest last round", byAlice(proof.MaxLastRound)),
		invalid("a last round above the highest", tooFar.Append(nil)),
		invalid("Ed25519 with no last round, in the second version", needless),
		invalid("a first-version signature, in the second version", slices.Concat([]byte{proof.SpendVersion2}, first[1:], make([]byte, 8))),
		invalid("P-256 in the first version", slices.Concat([]byte{proof.Version}, phone.Append(nil)[1:proof.SpendSize])),
		altered("R has an odd y", phone, func(s *proof.SignedSpend) { *s = negated(*s) }),
		altered("r is zero", phone, func(s *proof.SignedSpend) { clear(s.Signature[:32]) }),
		altered("s is zero", phone, func(s *proof.SignedSpend) { clear(s.Signature[32:]) }),
		altered("r is the order", phone, func(s *proof.SignedSpend) { order.FillBytes(s.Signature[:32]) }),
		altered("s is the order", phone, func(s *proof.SignedSpend) { order.FillBytes(s.Signature[32:]) }),
		altered("the opposite key", phone, func(s *proof.SignedSpend) { s.Owner[0] = 3 }),
		altered("the key is not on the curve", phone, func(s *proof.SignedSpend) { s.Owner = proof.Owner{0: 2, 32: 1} }),
		altered("unknown scheme", phone, func(s *proof.SignedSpend) { s.Owner[0] = 4 }),
		altered("another payload", phone, func(s *proof.SignedSpend) { s.Payload[0]++ }),
		altered("a last round added", phone, func(s *proof.SignedSpend) { s.LastRound = 1000 }),
		altered("a later last round", timed, func(s *proof.SignedSpend) { s.LastRound++ }),
		altered("the last round removed", timed, func(s *proof.SignedSpend) { s.LastRound = 0 }),
		invalid("for another network", foreign.Append(nil)),
		invalid("unknown version", changed(phone.Append(nil), 0)),
		invalid("cut short", phone.Append(nil)[:proof.SpendSize]),
		invalid("a byte left over", longer(phone.Append(nil))),
	}
}

type fileV2Case struct {
	verdict
	File  json.RawMessage `json:"file"`
	State answer          `json:"state,omitzero"`
	Dead  bool            `json:"dead,omitzero"`
}

func TestFilesWithSpendsOfTheSecondVersion(t *testing.T) {
	run(t, "files_v2.json", fileV2Cases(), func(t *testing.T, v *proof.Verifier, c fileV2Case) error {
		file, err := proof.ParseFile(c.File)
		if err != nil {
			return err
		}
		finding, err := v.VerifyFile(file, proof.Freshness{MaxAge: proof.AnyAge})
		if err != nil {
			return err
		}
		c.State.check(t, finding.Answer)
		if finding.Dead() != c.Dead {
			t.Errorf("dead: %v", finding.Dead())
		}
		return nil
	})
}

func fileV2Cases() []fileV2Case {
	network, v := world().Network.ID, proof.NewVerifier(world().Network)
	atRoundThree := func(s proof.SignedSpend) *proof.File {
		return v.SpendFile(world().Rounds[3].Checkpoint(), aliceTree(network).Prove(s.StateID()), s)
	}
	valid := func(name string, s proof.SignedSpend, want answer, dead bool) fileV2Case {
		return fileV2Case{verdict{Name: name, Valid: true}, atRoundThree(s).Encode(), want, dead}
	}
	first := aliceSpend(network)
	timed := chaintest.Sign(network, chaintest.Key("alice"), first.Source(), first.Payload(), 2)
	invalid := func(name string, change func(*proof.File)) fileV2Case {
		f := atRoundThree(timed)
		change(f)
		return fileV2Case{verdict: verdict{Name: name}, File: f.Encode()}
	}
	return []fileV2Case{
		valid("certified in its last round", timed, spent(aliceLeaf(network)), false),
		valid("unspent after its last round", p256Spend(network, 2, 2), unspent, true),
		valid("unspent in its last round", p256Spend(network, 2, 3), unspent, true),
		valid("unspent before its last round", p256Spend(network, 2, 4), unspent, false),
		valid("unspent, with no last round", p256Spend(network, 2, 0), unspent, false),
		invalid("an earlier last round than was signed", func(f *proof.File) { f.SpendV2.LastRound-- }),
		invalid("a spend of another state", func(f *proof.File) { f.SpendV2 = new(p256Spend(network, 2, 2)) }),
		invalid("a spend under both keys", func(f *proof.File) { f.Spend = &first }),
		invalid("a first-version spend under the second's key", func(f *proof.File) { f.SpendV2 = new(first.Signed()) }),
	}
}
