package cli

import (
	"fmt"
	"strings"
	"syscall"
	"testing"

	"keelstone.example/keelstone/internal/ops/setup"
	"keelstone.example/keelstone/internal/sys/pidfile"
	"keelstone.example/keelstone/proof"
)

const cancelSeat3 = "certifier replace --dir net --seat 3 --cancel"

// beginReplacement leaves seat 3 with a running newcomer that nobody has approved.
func (u *user) beginReplacement() (newcomer proof.PublicKey) {
	u.Helper()
	newcomer = u.keygen("newcomer")
	replace := u.start("certifier replace --dir net --seat 3 --public-key %s", newcomer).await("five of the other")
	replace.interrupt()
	u.copyFile("newcomer", "net/certifier-3/node.key")
	u.eventually("the newcomer to run", func() bool { return u.running() == 11 })
	return newcomer
}

func (u *user) approveForSeat3(key proof.PublicKey) {
	u.Helper()
	u.run(0, "certifier approve --seat 3 --public-key %s net/certifier-0 net/certifier-1 net/certifier-2 net/certifier-4 net/certifier-5", key)
}

func TestCancellingAStalledReplacementResumesTheRounds(t *testing.T) {
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		u.up("")
		bound := u.spend(0, 0, 1, "")
		u.run(1, cancelSeat3) // there is none yet
		u.run(exitUsage, cancelSeat3+" --host elsewhere")
		sitting, newcomer := u.firstCommittee()[3], u.beginReplacement()
		u.halt("certifier-5", syscall.SIGTERM)
		u.halt("certifier-6", syscall.SIGTERM)
		u.approveForSeat3(newcomer)
		if u.start("spend NET --key owner --source %s --payload %s --timeout 3s", hash(1), hash(1)).wait() == 0 {
			t.Fatal("four certifiers certified a spend")
		}

		u.run(1, "certifier replace --dir net --seat 3 --public-key %s", sitting)
		u.want(u.run(0, cancelSeat3), "public_key", sitting, "epoch", 0, "seated", true)
		u.spend(0, 2, 1, "")
		u.want(u.spend(0, 0, 1, ""), "round", bound["round"])

		// The same newcomer can try again once the others are back.
		u.start("node net/certifier-5")
		u.awaitReady("certifier-5")
		u.want(u.run(0, "certifier replace --dir net --seat 3 --public-key %s", newcomer), "epoch", 1, "seated", true)
		u.awaitReady("certifier-3")
		u.spend(0, 3, 1, "")
		u.run(1, cancelSeat3)
		u.run(1, "certifier replace --dir net --seat 3 --public-key %s", sitting) // a key that has left office never returns
	})
}

func TestReplacingAKeyByItselfClaimsNoHandover(t *testing.T) {
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		u.up("")
		line := fmt.Sprint("certifier replace --dir net --seat 3 --public-key ", u.firstCommittee()[3])
		u.want(u.run(0, "%s", line), "epoch", 0, "seated", true)
		again := u.start("%s", line)
		if code, said := again.wait(), again.Stdout.String(); code != 0 || !strings.HasPrefix(said, "nothing to replace") {
			t.Fatalf("it exited with %d, and said %q", code, said)
		}
	})
}

func TestCancellingAReplacementOnManyMachines(t *testing.T) {
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		u.machines("")
		sitting, _ := u.load("net/operator").Roster.Node("certifier-3")
		folder := "far/" + setup.NewProvisioner(u.load("net/operator")).Path(sitting)
		running := func() bool { return pidfile.Held(u.path(folder + "/pid")) }
		bound := u.spend(0, 1, 1, "")
		u.start("certifier replace --dir net --seat 3").await("five of the other").interrupt()
		u.eventually("the sitting key to be shut out", func() bool { return !running() })

		cancel := u.start(cancelSeat3).await("copy ")
		u.copyFile("net/operator/roster.json", folder+"/roster.json")
		u.start("node %s", folder)
		if code := cancel.wait(); code != 0 {
			t.Fatalf("the cancellation exited with %d", code)
		}
		u.awaitReady("certifier-3")
		u.want(u.spend(3, 1, 2, ""), "round", bound["round"])
		u.spend(0, 2, 1, "")
	})
}
