package cli

import (
	"os"
	"strings"
	"syscall"
	"testing"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
)

// The operator tells a node once, and one that is down or still starting does not hear that.
func TestANodeThatMissedBeingShutOutStops(t *testing.T) {
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		u.up("--gateways 2 --checkers 1")
		names := []string{"gateway-1", "aggregator-0-1", "checker-2-0", "certifier-6"}
		operator := u.newForger("net/operator")
		next := operator.Roster.Next()
		for _, name := range names {
			u.halt(name, syscall.SIGTERM)
			u.check(os.Rename(u.path("net/"+name), u.path("late-"+name)))
			if n, _ := roster.ParseName(name); n.Role.KeepsRounds() {
				next.Rekey(name, newPublicKey())
			} else {
				next.Remove(name)
			}
		}
		u.eventually("the roster to spread", func() bool {
			operator.publish(next)
			return u.load("net/certifier-0").Roster.Version == next.Version
		})
		for _, name := range names {
			if late := u.start("node late-%s", name); late.wait() != exitError || !strings.Contains(late.Stderr.String(), config.ErrRetired.Error()) {
				t.Fatalf("%s has not stopped as retired", name)
			}
		}
	})
}
