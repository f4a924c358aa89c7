//go:build !purego

package sigcheck

import (
	"testing"

	"keelstone.example/keelstone/internal/crypto/sigcheck/edwards"
)

func init() {
	vectorPaths = func(t *testing.T, test func(*testing.T)) {
		if edwards.IFMA {
			t.Run("ifma", test)
			edwards.IFMA = false
			defer func() { edwards.IFMA = true }()
		}
		if edwards.Supported {
			defer func(was int) { minAVX2Batch = was }(minAVX2Batch)
			minAVX2Batch = 0
			t.Run("avx2", test)
		}
	}
}
