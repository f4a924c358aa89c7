package cli

import (
	"os"
	"syscall"
	"testing"
)

// The old folders have all seen the newest term, and none has the last spend.
func TestARotationKeepsSilentStrangersBesideALeaderThatHasGoneBack(t *testing.T) {
	simulate(t, func(t *testing.T) {
		const leader = "aggregator-0-0" // whenever it can
		followers := []string{"aggregator-0-1", "aggregator-0-2"}
		u := newUser(t)
		u.up("--round 1s")
		u.eventually("it to lead", func() bool { return u.node(leader)["leader"] == true })
		u.steal()
		u.spend(0, 1, 1, "")
		u.run(0, "backup net/%s --out early", leader)
		var strangers []*process
		for _, name := range followers {
			strangers = append(strangers, u.asThief("move --node "+name, name))
		}
		bound := u.spend(0, 2, 1, "")
		for _, stranger := range strangers {
			stranger.Signal(syscall.SIGKILL)
		}
		thief := u.newForger("thief/operator")
		forged := thief.Roster.Next()
		forged.Rekey(leader, newPublicKey())
		thief.publish(forged)
		u.awaitShutOut("net/" + leader)
		u.halt(leader, syscall.SIGTERM)
		u.check(os.RemoveAll(u.path("net/" + leader + "/data")))
		u.run(0, "restore net/%s --from early", leader)

		u.wantRefusal("--force", "operator rotate --dir net --timeout 15s")
		for _, n := range forged.Replicas(0) {
			if !u.load("net/operator").Roster.Lists(n.Name, n.Key) {
				t.Fatalf("%s was shut out, and no replica that answers has the spend", n.Name)
			}
		}
		for _, name := range followers {
			u.start("node thief/%s", name)
		}
		u.run(0, "operator rotate --dir net")
		u.want(u.spend(3, 2, 2, ""), "round", bound["round"], "payload", hash(1))
	})
}
