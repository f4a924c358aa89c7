package proof_test

import (
	"bytes"
	"math/rand/v2"
	"strconv"
	"sync/atomic"
	"testing"

	"keelstone.example/keelstone/proof"
)

// A path memo remembers, for each prefix of a few bits, the siblings above it
// and the hash that they were seen to lead from, so that a round's other proofs
// compare bytes instead of hashing those levels.
type pathMemo struct {
	bits  int
	paths []atomic.Pointer[[]byte]
}

func (m *pathMemo) climb(id, hash proof.Hash, siblings []byte) {
	slot := &m.paths[(int(id[0])<<8|int(id[1]))>>(16-m.bits)]
	hash = climbBytes(id, hash, siblings, m.bits)
	top := siblings[:m.bits*proof.HashSize]
	if known := slot.Load(); known != nil && bytes.Equal((*known)[:len(top)], top) && proof.Hash((*known)[len(top):]) == hash {
		return
	}
	climbBytes(id, hash, top, 0)
	slot.Store(new(append(append(make([]byte, 0, len(top)+proof.HashSize), top...), hash[:]...)))
}

func climbBytes(id, hash proof.Hash, siblings []byte, top int) proof.Hash {
	for depth := len(siblings)/proof.HashSize - 1; depth >= top; depth-- {
		if sibling := proof.Hash(siblings[depth*proof.HashSize:]); id.Bit(depth) == 0 {
			hash = proof.NodeHash(hash, sibling)
		} else {
			hash = proof.NodeHash(sibling, hash)
		}
	}
	return hash
}

// BenchmarkPathMemo climbs one round's 195,000 paths of depth 22. Only the
// first 16 bits of the IDs differ, so that paths agree where they meet.
func BenchmarkPathMemo(b *testing.B) {
	const proofs = 195_000
	siblings := make([]byte, 22*proof.HashSize)
	for _, bits := range []int{0, 8, 10, 12, 14, 16} {
		b.Run(strconv.Itoa(bits), func(b *testing.B) {
			rng := rand.New(rand.NewPCG(1, 1))
			for b.Loop() {
				memo := pathMemo{bits, make([]atomic.Pointer[[]byte], 1<<bits)}
				for range proofs {
					prefix := rng.IntN(1<<bits) << (16 - bits)
					memo.climb(proof.Hash{byte(prefix >> 8), byte(prefix)}, proof.Hash{}, siblings)
				}
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*proofs), "ns/path")
		})
	}
}
