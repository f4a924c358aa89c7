package e2e

// quickNetworks are all that the quick run has of this package, in which every test starts a network.
var quickNetworks = []string{
	"TestANetworkMadeWithNoFlagsOutlastsItsReplicas",
	"TestEachCommandPrintsItsKeys",
	"TestMistakesExitWithOneOrTwo",
	"TestOneOfTwentyRivalsWinsAndTheRestGetItsProof",
	"TestOnlyShardZeroHasTheSequencersReplicas",
}
