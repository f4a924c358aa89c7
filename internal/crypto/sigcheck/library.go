package sigcheck

import (
	"sync"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"keelstone.example/keelstone/internal/crypto/sigrule"
	"keelstone.example/keelstone/proof"
)

// libraryBatch bounds one batch equation, and so the number of signatures that
// the library checks again one by one when one of them is bad.
const libraryBatch = 1024

var libraryVerifiers = sync.Pool{New: func() any { return ed25519.NewBatchVerifierWithCapacity(libraryBatch) }}

// checkWithLibrary is the checker for any processor.
func checkWithLibrary(network proof.Hash, spends []byte, ids []proof.Hash, ok []bool) {
	v := libraryVerifiers.Get().(*ed25519.BatchVerifier)
	defer libraryVerifiers.Put(v)
	message := make([]byte, 0, proof.SpendMessageSize)
	for first := 0; first < len(ok); first += libraryBatch {
		v.Reset().ForceNoPublicKeyExpansion()
		for i := first; i < min(first+libraryBatch, len(ok)); i++ {
			s := spendAt(spends, i)
			message = proof.AppendSpendMessage(message[:0], network, ids[i], s.Payload())
			v.AddWithOptions(s[proof.SpendOwnerOffset:proof.SpendSourceOffset], message, s[proof.SpendSignatureOffset:], sigrule.Options)
		}
		_, signed := v.Verify(nil)
		copy(ok[first:], signed)
	}
}
