package cli

import (
	"os"
	"syscall"
	"testing"
	"time"
)

// A simulated node that is killed drops its lock, and then puts its pid file back.
func TestAHaltedNodeHasEnded(t *testing.T) {
	simulate(t, func(t *testing.T) {
		const name = "aggregator-0-2"
		u := newUser(t)
		u.up("")
		node := u.simulatedNode(name)
		u.check(os.Remove(u.path("net/" + name + "/pid"))) // as it is between the two
		u.halt(name, syscall.SIGKILL)
		halted := time.Now()
		if node.Wait(); time.Since(halted) > 0 {
			t.Errorf("it ran on for %v", time.Since(halted))
		}
	})
}
