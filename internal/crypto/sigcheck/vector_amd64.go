//go:build !purego

package sigcheck

import (
	"keelstone.example/keelstone/internal/crypto/sigcheck/edwards"
	"keelstone.example/keelstone/proof"
)

func init() {
	if edwards.Supported {
		check, Instructions = checkWithVectors, "avx2"
	}
	if edwards.IFMA {
		Instructions = "avx512-ifma"
	}
}

// minAVX2Batch is the fewest signatures for which AVX2's lanes beat the library.
var minAVX2Batch = minXsBatch

func worthVectors(signatures int) bool { return edwards.IFMA || signatures >= minAVX2Batch }

// maxIdle bounds the verifiers kept between calls, at 2 to 3 MB each.
const maxIdle = 32

// idle holds as many verifiers as have been in use at once. A sync.Pool would
// keep one for each processor, and make them again after collections.
var idle = make(chan *edwards.Verifier, maxIdle)

func takeVerifier() *edwards.Verifier {
	select {
	case v := <-idle:
		return v
	default:
		return edwards.NewVerifier(proof.SpendMessageSize)
	}
}

func returnVerifier(v *edwards.Verifier) {
	select {
	case idle <- v:
	default:
	}
}

// checkWithVectors is the checker for processors with AVX-512 IFMA or AVX2.
func checkWithVectors(checks []ed25519Check, valid []bool, wantXs bool) (xs []byte) {
	if !worthVectors(len(checks)) {
		return checkWithLibrary(checks, valid, wantXs)
	}
	if wantXs {
		xs = make([]byte, len(checks)*XsSize)
	}
	v := takeVerifier()
	// Batches are of equal size, because a small last one would cost more a spend.
	batches := (len(checks) + edwards.MaxBatch - 1) / edwards.MaxBatch
	for b := range batches {
		first, end := b*len(checks)/batches, (b+1)*len(checks)/batches
		for i := first; i < end; i++ {
			c := &checks[i]
			v.Add((*[32]byte)(&c.key), c.message[:c.size], (*[64]byte)(&c.signature), c.xs)
		}
		v.Verify(valid[first:end], xs[min(first*XsSize, len(xs)):])
	}
	returnVerifier(v) // not deferred: after a panic it may hold half a batch
	return xs
}
