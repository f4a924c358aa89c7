package datagramserver_test

import (
	"testing"

	"keelstone.example/keelstone/test/quick"
)

// The quick run leaves out the tests that take over five CPU seconds each.
func TestMain(m *testing.M) {
	quick.Without(m,
		"TestAFullLinkKeepsServingAndRecovers",
		"TestALinkThatWasFullOfPacketsServesAllOnceTheCrowdHasGone",
		"TestALinkWithRoomRefusesNobody",
		"TestAPathThatDropsLargeDatagramsCostsAProofOneRepeat",
		"TestPhonesThatAskAgainDoNotSwampALinkThatHasRoom",
	)
}
