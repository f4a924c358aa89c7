package cli

import (
	"os"
	"syscall"
	"testing"

	"keelstone.example/keelstone/internal/ops/operator"
)

// The seats promote another shard's learner before the command has the shard suspended, or just after.
func TestARecoveryPlansAgainAfterAStepOfTheSeats(t *testing.T) {
	for _, at := range []string{"prepared", "suspended"} {
		t.Run(at, func(t *testing.T) {
			simulateKills(t, func(t *testing.T) {
				u := newUser(t)
				u.run(0, "init --dir net --round 200ms --shards 2 --archive kept")
				u.run(0, "keygen --out owner")
				u.startNodes()
				wantKept := u.spendSome(0)
				u.awaitArchive("current")
				old := u.replica("aggregator-0-2")
				u.interruptChange("move --node " + old.Name)
				for _, n := range u.inForce().Replicas(1) {
					u.halt(n.Name, syscall.SIGKILL)
					u.check(os.RemoveAll(u.path("net/" + n.Name)))
				}

				reached, promoted := make(chan struct{}), make(chan struct{})
				usual := operator.CrashPoint
				operator.CrashPoint = func(step string) {
					if step == at {
						operator.CrashPoint = usual
						close(reached)
						<-promoted
					}
				}
				recovery := u.start("recover --dir net --shard 1 --timeout 2m")
				<-reached
				u.start("node %s", u.path("net/learner-0-2"))
				u.eventually("the learner's promotion", func() bool { return u.replica(old.Name).Succeeds(old) })
				close(promoted)
				recovery.await("the restart is certified")
				for _, n := range u.inForce().Replicas(1) {
					u.start("node %s", u.path("net/"+n.Name))
				}
				if recovery.wait() != 0 {
					t.Fatal("the recovery has failed")
				}
				wantKept()
			})
		})
	}
}
