package bench

import (
	"crypto/ed25519"
	"math/rand/v2"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/internal/store/genesis"
	"keelstone.example/keelstone/proof"
)

func TestSignaturesAreValidAndDistinct(t *testing.T) {
	network := proof.Hash{9}
	s, points := newSigner(network), map[proof.PublicKey]bool{}
	for range 3 * pairBatch {
		spend := s.signNew()
		owner, signature := proof.PublicKey(spend.Owner[1:]), spend.Signature
		message := proof.AppendSpendMessage(nil, network, spend.StateID(), spend.Payload)
		if err := spend.Verify(network); err != nil || !ed25519.Verify(owner[:], message, signature[:]) {
			t.Fatalf("a signature is not valid: %v", err)
		}
		points[owner], points[proof.PublicKey(signature[:32])] = true, true
	}
	if len(points) != 6*pairBatch {
		t.Errorf("%d distinct keys and nonces", len(points))
	}
}

func TestAShareOfOwnersSignWithP256(t *testing.T) {
	network := proof.Hash{9}
	s, points := newSigner(network).withP256(0.25), map[proof.Hash]bool{}
	for range 400 {
		spend := s.signNew()
		if err := spend.Verify(network); err != nil {
			t.Fatal(err)
		}
		if key, ok := spend.Owner.P256(); ok {
			points[proof.Hash(key[1:])], points[proof.Hash(spend.Signature[:32])] = true, true
		}
	}
	if len(points) != 200 {
		t.Errorf("%d distinct P-256 keys and nonces, want 200", len(points))
	}
}

func TestGroundIDsClashInTheRealTree(t *testing.T) {
	g := genesis.Generated{Leaves: 50_000, Seed: 1}
	known, err := newKnownTags(t.Context(), g, g.Leaves)
	if err != nil {
		t.Fatal(err)
	}
	leaves := make([]proof.Leaf, g.Leaves)
	for i := range leaves {
		leaves[i] = g.Leaf(uint64(i))
	}
	tree, tries, found, clashed := chaintest.NewTree(proof.Standard, leaves), 0, 0, 0
	for ; found < 200; tries++ {
		if id := chaintest.Hash(tries); known.clashes(id) {
			_, bucket := tree.Path(id)
			found++
			if proof.FindTag(chaintest.Tags(proof.Standard, bucket), proof.Standard.Tag(id)) < len(bucket) {
				clashed++
			}
		}
	}
	near(t, "clashes", clashed, 200, 0.05)
	near(t, "hashes a clash", tries/found, known.cost(), 0.2)
}

func TestFullBucketsAreHitOnce(t *testing.T) {
	f := newFullBuckets(0)
	seen, inside, beside := proof.Hash{4, 0b1010_0000}, proof.Hash{4, 0b1011_1111}, proof.Hash{4, 0b1000_0000}
	f.learn(seen, bucketProof(seen, 11, 48))
	f.learn(beside, bucketProof(beside, 11, 47))
	if f.take(beside) || !f.take(inside) || f.take(inside) {
		t.Error("want one hit, on the full bucket only")
	}
}

func BenchmarkSign(b *testing.B) {
	b.Run("stepped, with a new owner", func(b *testing.B) {
		for s := newSigner(proof.Hash{}); b.Loop(); {
			s.signNew()
		}
	})
	b.Run("stepped P-256, with a new owner", func(b *testing.B) {
		for s := newSigner(proof.Hash{}).withP256(1); b.Loop(); {
			s.signNew()
		}
	})
	b.Run("standard, with one owner", func(b *testing.B) {
		for key := chaintest.Key(); b.Loop(); {
			proof.SignSpend(proof.Hash{}, key, proof.Hash{}, proof.Hash{})
		}
	})
	b.Run("standard, with a new owner", func(b *testing.B) {
		for seed := make([]byte, ed25519.SeedSize); b.Loop(); {
			proof.SignSpend(proof.Hash{}, ed25519.NewKeyFromSeed(seed), proof.Hash{}, proof.Hash{})
		}
	})
}

func BenchmarkPlan(b *testing.B) {
	c := Config{Network: &proof.Network{Generated: proof.Generated{Leaves: 200e6}}, Rate: 50_000, Duration: time.Duration(b.N) * 20 * time.Microsecond}
	m := newMix(c, steady(c.Duration), rand.New(rand.NewPCG(1, 1)), part{0, 1}, []keyPair{newSigner(proof.Hash{}).newPair()})
	for r := new(request); m.next(r); {
	}
}
