package cli

import (
	"slices"
	"strings"
	"testing"

	"keelstone.example/keelstone/test/quick"
)

// quickNetworks are the tests that may start nodes in the quick run: one for each of an operator's main tasks.
var quickNetworks = []string{
	"TestAStoppedNetworkComesBackFromItsBackups",
	"TestArchiveMirrorAndExport",
	"TestCertifierIsReplacedOnlyWithFiveApprovals",
	"TestClientCommands",
	"TestDemoCleansUp",
	"TestHostsWithTLSTokensAndAnImport",
	"TestMistakesExitWithTheirCodes",
	"TestRestoringEveryNodeCertifiesNoRoundTwice",
	"TestRotationServesThroughoutAndShutsOutAnOldBackup",
	"TestSplitMoveAndAddAGateway",
}

// needsNodes skips any other test in the quick run.
func needsNodes(t *testing.T) {
	t.Helper()
	if name, _, _ := strings.Cut(t.Name(), "/"); !slices.Contains(quickNetworks, name) {
		quick.Skip(t)
	}
}
