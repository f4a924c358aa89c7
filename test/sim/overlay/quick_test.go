package overlay

import (
	"testing"

	"keelstone.example/keelstone/test/quick"
)

// The quick run leaves out the test that compiles the product again.
func TestMain(m *testing.M) {
	quick.Without(m,
		"TestRememberingChangesNoTrace",
	)
}
