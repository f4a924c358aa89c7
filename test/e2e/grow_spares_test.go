package e2e

import "testing"

// A learner that has no partner never gets a place, and no repair can use its machine.
func TestAGrowthNeedsASpareForEachNewReplica(t *testing.T) {
	simulate(t, func(t *testing.T) {
		f := newFleet(t)
		f.deploy("--round", "500ms") // three of its four machines have a replica
		f.refusesToGrow("no spare can take aggregator-0-4", "--shard", "0", "--timeout", "20s")

		line := f.join(4, "--site", "site4")
		f.MustRun("join", f.Path("net/invitation.json"), "--dir", f.home(4))
		f.run(4)
		f.operate(exitDone, "machine", "add", line)
		f.refusesToGrow("no spare can take aggregator-0-5", "--shard", "0", "--replicas", "7", "--timeout", "20s")
		f.operate(exitDone, "grow", "--shard", "0").is("replicas", 5)
	})
}
