package main

import (
	"syscall"
	"testing"
)

func TestANodeThatReachesNoCertifierTakesNoRoster(t *testing.T) {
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
}
