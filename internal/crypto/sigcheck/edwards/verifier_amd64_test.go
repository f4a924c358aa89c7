//go:build !purego

package edwards

import (
	"crypto/ed25519"
	"math/rand/v2"
	"slices"
	"testing"
)

const testMessageSize = 40

type signed struct {
	key       [32]byte
	message   []byte
	signature [64]byte
}

// signedBatch returns valid signatures. Every third is by the same key.
func signedBatch(rng *rand.Rand, n int) (batch []signed) {
	busy := ed25519.NewKeyFromSeed(randomBytes(rng, 32))
	for i := range n {
		key, message := busy, randomBytes(rng, testMessageSize)
		if i%3 != 0 {
			key = ed25519.NewKeyFromSeed(randomBytes(rng, 32))
		}
		batch = append(batch, signed{[32]byte(key[32:]), message, [64]byte(ed25519.Sign(key, message))})
	}
	return batch
}

func (v *Verifier) addAll(batch []signed) *Verifier {
	for i := range batch {
		v.Add(&batch[i].key, batch[i].message, &batch[i].signature, new(Xs))
	}
	return v
}

// A wrong sum would go unseen in verdicts, since the single checks correct it.
func TestSumsFailExactlyWhereTheForgeryIs(t *testing.T) {
	rng := needVectors(t)
	for _, n := range []int{40, 333, MaxBatch} {
		batch, valid := signedBatch(rng, n), make([]bool, n)
		v := NewVerifier(testMessageSize).addAll(batch)
		p := part{v.prepare(), &v.sums[0]}
		v.sum(p.sum, p.signatures)
		if len(p.signatures) != n || !p.accept(valid) {
			t.Fatalf("the sum of %d valid signatures is not zero", n)
		}

		bad := rng.IntN(n)
		p.signatures[bad].s[0] ^= 1
		v.sum(p.sum, p.signatures)
		for depth := 1; len(p.signatures) > 2*lanes; depth++ {
			for _, half := range v.halve(p, &v.sums[depth]) {
				forged := slices.ContainsFunc(half.signatures, func(s signature) bool { return s.index == bad })
				if half.accept(valid) == forged {
					t.Fatalf("%d signatures, depth %d: wrong verdict on a half; holds the forgery: %v", n, depth, forged)
				}
				if forged {
					p = half
				}
			}
		}
	}
}

func TestCoefficientsAreFreshAndFullWidth(t *testing.T) {
	batch := signedBatch(needVectors(t), 200)
	v, seen := NewVerifier(testMessageSize), map[uint64]bool{}
	for range 2 {
		v.addAll(batch).Verify(make([]bool, len(batch)), nil)
		var ones, zeros coefficient
		for _, s := range v.signatures[:len(batch)] {
			for i, word := range s.z {
				ones[i], zeros[i], seen[word] = ones[i]|word, zeros[i]|^word, true
			}
		}
		if all := (coefficient{1<<64 - 1, 1<<64 - 1}); ones != all || zeros != all {
			t.Errorf("some bits never change: ones %x, zeros %x", ones, zeros)
		}
	}
	if len(seen) != 4*len(batch) {
		t.Errorf("%d distinct words in %d coefficients", len(seen), 2*len(batch))
	}
}

// The addition formulas mean nothing off the curve, so one such point in a sum
// could spoil the verdict on the others.
func TestPointsOffTheCurveEnterNoSum(t *testing.T) {
	batch := signedBatch(needVectors(t), 20)
	offCurve := [32]byte{2}
	batch[4].key = offCurve
	copy(batch[7].signature[:], offCurve[:])
	kept := NewVerifier(testMessageSize).addAll(batch).prepare()
	if len(kept) != 18 || slices.ContainsFunc(kept, func(s signature) bool { return s.index == 4 || s.index == 7 }) {
		t.Errorf("kept %d signatures, want all but numbers 4 and 7", len(kept))
	}
}

// Verdicts cannot show that a guess was used, since a square root gives the same point.
func TestRightXsSpareEverySquareRoot(t *testing.T) {
	batch := signedBatch(needVectors(t), 37)
	valid, xs := make([]bool, len(batch)), make([]byte, len(batch)*len(Xs{}))
	NewVerifier(testMessageSize).addAll(batch).Verify(valid, xs)
	v := NewVerifier(testMessageSize)
	for i, s := range batch {
		v.Add(&s.key, s.message, &s.signature, (*Xs)(xs[i*len(Xs{}):]))
	}
	v.Verify(valid, nil)
	if raised := v.decoder.power != (power{}); raised || slices.Contains(valid, false) {
		t.Errorf("verdicts %v; took a square root: %v", valid, raised)
	}
}
