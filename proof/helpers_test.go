package proof_test

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/proof"
)

// Tiny shapes make clashing tags and deep paths the rule.
var shapes = map[string]proof.Shape{
	"standard":  proof.Standard,
	"two bits":  {TagBits: 2, Capacities: [4]int{2, 3, 4, 5}},
	"no tags":   {TagBits: 0, Capacities: [4]int{3, 3, 3, 3}},
	"four bits": {TagBits: 4, Capacities: [4]int{6, 9, 12, 81}},
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func refused(t testing.TB, what string, err error) {
	t.Helper()
	if !errors.Is(err, proof.ErrInvalid) {
		t.Fatalf("%s: got %v, want ErrInvalid", what, err)
	}
}

// crowdedID returns an ID in one of four subtrees, often with one of a few tags.
func crowdedID(rng *rand.Rand) proof.Hash {
	id := chaintest.Hash(rng.Uint64())
	id[0] %= 4
	if rng.IntN(3) == 0 {
		id[30], id[31] = 0, byte(rng.IntN(3))
	}
	return id
}

const lastRound = 5

func crowdedLeaves(rng *rand.Rand, n int) []proof.Leaf {
	leaves := make([]proof.Leaf, n)
	for i := range leaves {
		leaves[i] = proof.Leaf{ID: crowdedID(rng), Payload: chaintest.Hash(rng.Uint64()), Round: rng.Uint64N(lastRound + 1)}
	}
	return leaves
}

// alterations visits b with one bit flipped in each byte, cut at every length,
// and with a byte or a hash added.
func alterations(rng *rand.Rand, b []byte, visit func([]byte)) {
	for i := range b {
		altered := slices.Clone(b)
		altered[i] ^= 1 << rng.IntN(8)
		visit(altered)
		visit(b[:i])
	}
	visit(append(slices.Clone(b), 0))
	visit(append(slices.Clone(b), make([]byte, proof.HashSize)...))
}
