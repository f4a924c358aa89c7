package e2e

import (
	"testing"

	"keelstone.example/keelstone/test/testnet"
)

// With three certifiers down, a gateway's newest round is as unconfirmed as an old one that it repeats.
func TestAnArchiveIsNotCalledIntactOnAGatewaysWordAlone(t *testing.T) {
	simulate(t, func(t *testing.T) {
		n := startArchived(t)
		n.spend(exitDone, "archived", "bob")
		n.awaitArchive("current")
		check := []string{"archive", "check", "--network", n.File(), "--archive", n.place}
		n.ask(exitDone, check...).is("intact", true)
		testnet.Kill(n.Nodes("certifier")[:3]...)
		n.wantRefusal("--to", check...)
	})
}
