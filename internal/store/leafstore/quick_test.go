package leafstore

import (
	"testing"

	"keelstone.example/keelstone/test/quick"
)

// The quick run leaves out the tests that take over four CPU seconds each.
func TestMain(m *testing.M) {
	quick.Without(m,
		"TestEveryWriteAndSyncFails",
		"TestPowerLossAtEveryWrite",
		"TestWritesAreFlatFromTheFirstMinute",
		"TestWritesStayLevelToFourBillionLeaves",
	)
}
