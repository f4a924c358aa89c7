package sigcheck

import (
	"sync"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"keelstone.example/keelstone/internal/crypto/sigrule"
)

// libraryBatch bounds one batch equation, and so the number of signatures that
// the library checks again one by one when one of them is bad.
const libraryBatch = 1024

var libraryVerifiers = sync.Pool{New: func() any { return ed25519.NewBatchVerifierWithCapacity(libraryBatch) }}

// checkWithLibrary is the checker for any processor.
func checkWithLibrary(checks []ed25519Check, valid []bool, _ bool) (xs []byte) {
	v := libraryVerifiers.Get().(*ed25519.BatchVerifier)
	defer libraryVerifiers.Put(v)
	for first := 0; first < len(checks); first += libraryBatch {
		v.Reset().ForceNoPublicKeyExpansion()
		for i := first; i < min(first+libraryBatch, len(checks)); i++ {
			c := &checks[i]
			v.AddWithOptions(c.key[:], c.message[:c.size], c.signature[:], sigrule.Options)
		}
		_, signed := v.Verify(nil)
		copy(valid[first:], signed)
	}
	return nil
}
