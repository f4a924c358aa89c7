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
func checkWithVectors(network proof.Hash, spends []byte, ids []proof.Hash, ok []bool) {
	v := takeVerifier()
	var message [proof.SpendMessageSize]byte
	// Batches are of equal size, because a small last one would cost more a spend.
	batches := (len(ok) + ifma.MaxBatch - 1) / ifma.MaxBatch
	for b := range batches {
		first, end := b*len(ok)/batches, (b+1)*len(ok)/batches
		for i := first; i < end; i++ {
			s := spendAt(spends, i)
			v.Add((*[32]byte)(s[proof.SpendOwnerOffset:]),
				proof.AppendSpendMessage(message[:0], network, ids[i], s.Payload()),
				(*[64]byte)(s[proof.SpendSignatureOffset:]))
		}
		v.Verify(ok[first:end])
	}
	returnVerifier(v) // not deferred: after a panic it may hold half a batch
}
