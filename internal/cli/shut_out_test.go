package cli

import (
	"bytes"
	"os"
	"syscall"
	"testing"

	"keelstone.example/keelstone/internal/cluster/roster"
)

// The operator tells a node once, and one that is down or still starting does not hear that.
func TestANodeThatMissedBeingShutOutStops(t *testing.T) {
	simulate(t, func(t *testing.T) { shutOutWhileDown(t, 1) })
}

// It is then shown no roster that it could verify.
func TestANodeThatMissedBeingShutOutAndALaterChangeStops(t *testing.T) {
	simulate(t, func(t *testing.T) { shutOutWhileDown(t, 2) })
}

func shutOutWhileDown(t *testing.T, rosters int) {
	u := newUser(t)
	u.up("--gateways 2 --checkers 1")
	names := []string{"gateway-1", "aggregator-0-1", "checker-2-0", "certifier-6"}
	newcomer := u.keygen("newcomer")
	u.run(0, "certifier approve --seat 6 --public-key %s %s", newcomer, fiveApprovers)
	operator := u.newForger("net/operator")
	next := operator.Roster.Next()
	for _, name := range names {
		u.halt(name, syscall.SIGTERM)
		u.check(os.Rename(u.path("net/"+name), u.path("late-"+name)))
		if n, _ := roster.ParseName(name); n.Role == roster.Certifier {
			next.Rekey(name, newcomer[:])
		} else if n.Role == roster.Aggregator {
			next.Rekey(name, newPublicKey())
		} else {
			next.Remove(name)
		}
	}
	for range rosters {
		u.eventually("the roster to spread", func() bool {
			operator.publish(next)
			return u.load("net/certifier-0").Roster.Version >= next.Version
		})
		next = next.Next()
	}
	for _, name := range names {
		u.wantRetired("late-" + name)
	}
}

func TestARetiredKeyLearnsOfNoLaterChange(t *testing.T) {
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		u.up("--gateways 2")
		thief := u.newForger("net/gateway-1")
		u.run(0, "gateway remove --dir net --node gateway-1")
		u.run(0, "archive set --dir net --archive hidden-place")
		if shown, _ := thief.transport.AskDismissal(t.Context(), thief.Roster.Certifiers()[0]); bytes.Contains(shown, []byte("hidden-place")) {
			t.Error("it is shown the archive's new place")
		}
	})
}
