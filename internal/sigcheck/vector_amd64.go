//go:build !purego

package sigcheck

import (
	"sync"

	"keelstone.example/keelstone/internal/sigcheck/ifma"
	"keelstone.example/keelstone/proof"
)

func init() {
	if ifma.Supported {
		check, Vectorised = checkWithVectors, true
	}
}

var vectorVerifiers = sync.Pool{New: func() any { return ifma.NewVerifier(proof.SpendMessageSize) }}

// checkWithVectors is the checker for processors with AVX-512 IFMA.
func checkWithVectors(network proof.Hash, spends []byte, ids []proof.Hash, ok []bool) {
	v := vectorVerifiers.Get().(*ifma.Verifier)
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
	vectorVerifiers.Put(v) // not deferred: after a panic it may hold half a batch
}
