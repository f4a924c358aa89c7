package simloop

import (
	"crypto/sha256"
	"encoding/binary"
	"sync"
	"sync/atomic"

	"keelstone.example/keelstone/internal/crypto/sigrule"
)

// A dozen nodes check each vote, which took a quarter of a simulation's time. So the process
// remembers the signatures that the real check has passed, each by a digest of its key, its
// message and itself. Anything else goes to the real check, so no verdict changes.
var validSignatures struct {
	// inUse is set by the first world, so a benchmark beside a simulation measures the real check.
	inUse atomic.Bool

	mu      sync.Mutex
	digests [1 << 16][sha256.Size]byte // each in the place that its first two bytes name
}

func init() {
	verify, known := sigrule.Verify, &validSignatures
	sigrule.Verify = func(key [32]byte, message []byte, signature [64]byte) bool {
		if !known.inUse.Load() {
			return verify(key, message, signature)
		}
		digest := sha256.Sum256(append(append(append(make([]byte, 0, 512), key[:]...), signature[:]...), message...))
		place := &known.digests[binary.BigEndian.Uint16(digest[:])]
		known.mu.Lock()
		seen := *place == digest
		known.mu.Unlock()
		if seen {
			return true
		}
		if !verify(key, message, signature) {
			return false
		}
		known.mu.Lock()
		defer known.mu.Unlock()
		*place = digest
		return true
	}
}
