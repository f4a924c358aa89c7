package rollback

import (
	"testing"

	"keelstone.example/keelstone/test/quick"
)

// The quick run leaves out the tests that take over four CPU seconds each, but for those that eachSeed shortens.
func TestMain(m *testing.M) {
	quick.Without(m,
		"TestALateHolderThatIsNoCandidateShowsAForkAtOnce",
		"TestAQuorumStartSaysWhatItLacks",
		"TestASwitchIsAFullStopUnlessTheNodesKeptRunningOnTheirData",
		"TestNoSnapshotBringsAWordBack",
		"TestNoTimerEndsTheWaitForASilentNode",
		"TestOldCertifiersGoOnUnaskedAfterAFullStopOnlyBesideFiveIntactOnes",
		"TestOldCopiesAreNotFreedByANodeThatWasNotCopied",
		"TestSnapshotsKeepARoundThatOneSeatHasOnlyLocked",
		"TestTheWaitOutlastsAnyStop",
	)
}
