package cli

import (
	"fmt"
	"testing"

	"keelstone.example/keelstone/test/known"
)

// If that one lies, or another copy has reached another first, a rival roster of the same version can still win.
func TestOpenNoReplicaRetiresOnTheWordOfOneCertifier(t *testing.T) {
	known.Skip(t)
	simulateKills(t, func(t *testing.T) {
		u := newUser(t)
		u.up("--round 1s")
		u.killAt("adopted", "move --node aggregator-0-2")
		old, listing := u.load("net/aggregator-0-2"), 0
		for seat := range 7 {
			if old.ListedIn(u.load(fmt.Sprint("net/certifier-", seat)).Roster) {
				listing++
			}
		}
		if old.Retired() && listing > 2 {
			t.Errorf("the replica has retired for good, and %d certifiers still list it", listing)
		}
	})
}
