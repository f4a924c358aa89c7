package e2e

import "testing"

// Three seats fall back, and four stay on the new protocol. Neither group can certify a round, or choose a roster alone.
func TestASwitchThatSplitsTheSeatsIsCalledOff(t *testing.T) {
	n, next := startToUpgrade(t, "--round", "200ms")
	n.spend(exitDone, 0, "bob")
	n.stage(next, n.Nodes("")...)
	for _, seat := range n.Nodes("certifier")[:3] {
		n.plant("crash", seat.Name)
	}
	n.upgradeUntil("published", "switch")
	n.awaitLogged(`"switching"`, 1, n.Nodes("certifier")...)
	n.wantRunning(n.upgrade(exitDone, "switch", "--back"), n.Nodes("")...)
	n.spend(exitDone, 1, "bob")
	n.spend(exitConflict, 0, "carol")
}
