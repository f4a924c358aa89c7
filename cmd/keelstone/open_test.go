package main

import (
	"flag"
	"syscall"
	"testing"
)

var open = flag.Bool("open", false, "also run the tests of the known issues, which are expected to fail")

func skipUnlessOpen(t *testing.T) {
	if !*open {
		t.Skip("a known issue; -open runs it")
	}
}

// Seats 5 and 6 miss the rotation, and seat 4 lies: it answers from a copy of its folder.
func TestOpenANodeThatIsCutOffWithThreeCertifiersObeysNoStolenKey(t *testing.T) {
	skipUnlessOpen(t)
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
	forged := thief.Roster.Next()
	forged.Archive = u.path("loot")
	thief.publish(forged)
	if u.load("late/gateway-1").Roster.Archive == forged.Archive {
		t.Error("it took the thief's roster")
	}
}

func TestOpenTwoSilentCertifiersDoNotStopTheRoundsInAReplacement(t *testing.T) {
	skipUnlessOpen(t)
	u := newUser(t)
	u.up("")
	newcomer := u.beginReplacement()
	u.halt("certifier-5", syscall.SIGTERM)
	u.halt("certifier-6", syscall.SIGTERM)
	u.approveForSeat3(newcomer)
	if code := u.start("spend NET --key owner --source %s --payload %s --timeout 20s", hash(1), hash(1)).wait(); code != 0 {
		t.Errorf("a spend ended with exit code %d", code)
	}
}
