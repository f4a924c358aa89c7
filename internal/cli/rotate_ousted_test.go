package cli

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
)

// The node starts later than a rotation needs to end, as one may under `keelstone up`.
func TestARotationWaitsForEveryNodeThatAThiefHasStopped(t *testing.T) {
	t.Parallel()
	for name, oust := range map[string]func(r *roster.Roster, name string){
		"gateway-0": func(r *roster.Roster, name string) { r.Rekey(name, newPublicKey()) },
		"gateway-1": func(r *roster.Roster, name string) { r.Nodes = roster.Except(r.Nodes, name) },
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				u := newUser(t)
				u.run(0, "init --dir net --gateways 2 --replicas 1 --archive none")
				u.startNodes()
				u.steal()
				thief := u.newForger("thief/operator")
				forged := thief.Roster.Next()
				oust(forged, name)
				thief.publish(forged)
				u.awaitShutOut("net/" + name)
				u.halt(name, syscall.SIGTERM)

				rotate := u.start("operator rotate --dir net").await("the operator's key is now")
				time.Sleep(2 * time.Second)
				if rotate.Done() {
					t.Fatal("the rotation ended without it")
				}
				u.start("node net/%s", name)
				u.want(object{"exit": rotate.wait()}, "exit", 0)
				if !slices.Equal(u.load("net/"+name).SignedRoster, u.load("net/operator").SignedRoster) {
					t.Fatal("it lacks the new roster")
				}
			})
		})
	}
}
