package cli

import (
	"crypto/ed25519"
	"testing"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/sys/pidfile"
)

// The power went when only the certifier that moves had stored that entry. The others must not be left waiting for it.
func TestACertifierHandsOnItsOwnMoveAfterAFullStop(t *testing.T) {
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		up := u.up("--replicas 1 --round 1s")
		u.spend(0, 1, 1, "")
		up.interrupt()

		old := u.load("net/certifier-3")
		cast := simloop.Cast{Network: old.Network, Keys: map[string]ed25519.PrivateKey{}}
		for _, n := range old.Roster.Nodes {
			var err error
			cast.Keys[n.Name], err = u.load("net/" + n.Name).Key()
			u.check(err)
		}
		next, seat := old.Roster.Next(), old.Self()
		seat.Instance++
		next.Put(seat)
		chosen := cast.Decree(old.View, next)
		chosen.Installed = nil
		u.check(old.Store(chosen))

		u.start("up --dir net")
		for _, name := range []string{roster.GatewayName(0), old.Name} {
			u.eventually("the move to count for "+name, func() bool { return u.load("net/" + name).View.Beyond(&chosen.Chain) })
		}
		u.eventually("the old instance to exit", func() bool { return !pidfile.Held(u.path("net/certifier-3/pid")) })
	})
}

// On a local network it is the command that puts a new node's folder in place, and the power cut has ended that too.
func TestUpFinishesAChangeThatAFullStopInterrupted(t *testing.T) {
	for _, command := range []string{"gateway add", "checker add --seat 0", "split --shard 0", "move --node aggregator-0-1 --at-once"} {
		t.Run(command, func(t *testing.T) {
			simulateKills(t, func(t *testing.T) {
				u := newUser(t)
				up := u.up("--round 1s")
				u.spend(0, 1, 1, "")
				u.killAt("adopted", command)
				up.interrupt()

				u.start("up --dir net").await("ready")
				u.spend(0, 2, 2, "")
				version := u.rosterVersion()
				u.run(0, "%s --dir net", command)
				if u.rosterVersion() > version+1 || len(u.load("net/operator").Roster.Gateways()) > 2 {
					t.Fatal("the command's rerun made a second change")
				}
			})
		})
	}
}
