//go:build !purego

package sigcheck

import (
	"keelstone.example/keelstone/internal/crypto/sigcheck/ifma"
	"keelstone.example/keelstone/proof"
)

func init() {
	if ifma.Supported {
		check, Vectorised = checkWithVectors, true
	}
}

// maxIdle bounds the verifiers kept between calls, at about 2 MB each.
const maxIdle = 32

// idle holds as many verifiers as have been in use at once. A sync.Pool would
// keep one for each processor, and make them again after collections.
var idle = make(chan *ifma.Verifier, maxIdle)

func takeVerifier() *ifma.Verifier {
	select {
	case v := <-idle:
		return v
	default:
		return ifma.NewVerifier(proof.SpendMessageSize)
	}
}

func returnVerifier(v *ifma.Verifier) {
	select {
	case idle <- v:
	default:
	}
}

// checkWithVectors is the checker for processors with AVX-512 IFMA.
func checkWithVectors(checks []ed25519Check, valid []bool) {
	v := takeVerifier()
	// Batches are of equal size, because a small last one would cost more a spend.
	batches := (len(checks) + ifma.MaxBatch - 1) / ifma.MaxBatch
	for b := range batches {
		first, end := b*len(checks)/batches, (b+1)*len(checks)/batches
		for i := first; i < end; i++ {
			c := &checks[i]
			v.Add((*[32]byte)(&c.key), c.message[:c.size], (*[64]byte)(&c.signature))
		}
		v.Verify(valid[first:end])
	}
	returnVerifier(v) // not deferred: after a panic it may hold half a batch
}
