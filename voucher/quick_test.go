package voucher

import (
	"testing"

	"keelstone.example/keelstone/test/quick"
)

// The quick run leaves out the tests that take over 15 CPU seconds each.
func TestMain(m *testing.M) {
	quick.Without(m,
		"TestADeviceKilledAtAnyStoreCallLosesNothing",
		"TestDevicesLoseDoubleAndFreezeNothing",
		"TestValueIsNeverMadeLostOrFrozen",
	)
}
