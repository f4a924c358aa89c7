package cli

import (
	"strings"
	"syscall"
	"testing"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
)

func TestANodeThatReachesNoCertifierTakesNoRoster(t *testing.T) {
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		up := u.up("--gateways 2")
		u.steal()
		u.halt("gateway-1", syscall.SIGTERM)
		u.run(0, "backup net/gateway-1 --with-keys --out early")
		u.run(0, "operator rotate --dir net")
		u.run(0, "restore late/gateway-1 --from early")
		up.interrupt()

		thief := u.newForger("thief/operator")
		forged := thief.Roster.Next()
		forged.Archive = u.path("loot")
		u.start("node late/gateway-1")
		u.eventually("it to answer the thief", func() bool { return thief.publish(forged) > 0 })
		if archive := u.load("late/gateway-1").Roster.Archive; archive == forged.Archive {
			t.Fatal("it took the thief's roster")
		}
	})
}

// Seats 5 and 6 miss the rotation, and seat 4 lies: it answers from a copy of its folder.
func TestANodeThatIsCutOffWithThreeCertifiersObeysNoStolenKey(t *testing.T) {
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		up := u.up("--gateways 2")
		u.steal()
		late := []string{"certifier-4", "certifier-5", "certifier-6", "gateway-1"}
		for _, name := range late {
			u.run(0, "backup net/%s --with-keys --out early-%s", name, name)
		}
		for _, name := range late[1:] {
			u.halt(name, syscall.SIGTERM)
		}
		u.run(0, "operator rotate --dir net")
		up.interrupt()
		for _, name := range late {
			u.run(0, "restore late/%s --from early-%s", name, name)
			u.start("node late/%s", name)
		}

		thief := u.newForger("thief/operator")
		u.eventually("them to answer the thief", func() bool { return thief.publish(thief.Roster) == len(late) })
		loot, seats := thief.Roster.Next(), thief.Roster.Next()
		loot.Archive = u.path("loot")
		seats.Rekey("certifier-0", newPublicKey())
		for _, forged := range []*roster.Roster{loot, seats} {
			thief.publish(forged)
			for _, name := range late {
				if u.load("late/"+name).Roster.Version != thief.Roster.Version {
					t.Fatalf("%s took the thief's roster", name)
				}
			}
		}
	})
}

// The node is given the second key while it is down, and misses the third.
func TestANodeThatWasHandedAKeyStillAsksWhetherItStands(t *testing.T) {
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		up := u.up("--gateways 2")
		u.halt("gateway-1", syscall.SIGTERM)
		u.run(0, "backup net/gateway-1 --with-keys --out early")
		u.run(0, "restore late/gateway-1 --from early")
		u.run(0, "operator rotate --dir net")
		u.copyFile("net/operator/"+config.TrustFile, "late/gateway-1/"+config.TrustFile)
		u.steal()
		u.run(0, "operator rotate --dir net")
		up.interrupt()

		thief := u.newForger("thief/operator")
		forged := thief.Roster.Next()
		forged.Archive = u.path("loot")
		u.start("node late/gateway-1")
		u.eventually("it to answer the thief", func() bool { return thief.publish(forged) > 0 })
		if u.load("late/gateway-1").Roster.Archive == forged.Archive {
			t.Fatal("it took the thief's roster")
		}
	})
}

func TestAChangeThatNoNodeCouldTakeShutsNobodyOut(t *testing.T) {
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		u.up("--gateways 2")
		for _, name := range []string{"certifier-4", "certifier-5", "certifier-6"} {
			u.halt(name, syscall.SIGTERM)
		}
		const remove = "gateway remove --dir net --node gateway-1"
		problem := u.run(exitError, remove+" --timeout 3s")["error"].(string)
		if !strings.Contains(problem, "five certifiers") || u.load("net/operator").Roster.Version != 1 {
			t.Fatalf("it signed a roster, or said: %s", problem)
		}
		u.start("node net/certifier-4")
		u.awaitReady("certifier-4")
		u.run(0, remove)
	})
}
