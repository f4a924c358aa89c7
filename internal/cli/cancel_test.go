package cli

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/ops/setup"
	"keelstone.example/keelstone/proof"
)

const cancelSeat3 = "certifier replace --dir net --seat 3 --cancel"

// proposeReplacement asks for a new key in seat 3, which nobody has approved.
func (u *user) proposeReplacement() (newcomer proof.PublicKey) {
	u.Helper()
	newcomer = u.keygen("newcomer")
	u.start("certifier replace --dir net --seat 3 --public-key %s", newcomer).await("five of the other").interrupt()
	return newcomer
}

// beginReplacement leaves seat 3 vacant: its key is shut out, and the newcomer's folder waits for seatNewcomer.
func (u *user) beginReplacement() (newcomer proof.PublicKey) {
	u.Helper()
	newcomer = u.keygen("newcomer")
	u.approveForSeat3(newcomer)
	u.start("certifier replace --dir net --seat 3 --public-key %s", newcomer).await("five of the other").interrupt()
	return newcomer
}

func (u *user) seatNewcomer() { u.copyFile("newcomer", "net/certifier-3/node.key") }

func (u *user) approveForSeat3(key proof.PublicKey) {
	u.Helper()
	u.run(0, "certifier approve --seat 3 --public-key %s net/certifier-0 net/certifier-1 net/certifier-2 net/certifier-4 net/certifier-5", key)
}

func TestAStalledReplacementIsCalledOffOnceAFifthCertifierIsBack(t *testing.T) {
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		u.up("")
		bound := u.spend(0, 0, 1, "")
		u.run(1, cancelSeat3) // there is none yet
		u.run(exitUsage, cancelSeat3+" --host elsewhere")
		sitting, newcomer := u.firstCommittee()[3], u.beginReplacement()
		u.halt("certifier-5", syscall.SIGTERM)
		u.halt("certifier-6", syscall.SIGTERM)
		if u.start("spend NET --key owner --source %s --payload %s --timeout 3s", hash(1), hash(1)).wait() == 0 {
			t.Fatal("four certifiers certified a spend")
		}

		u.run(1, "certifier replace --dir net --seat 3 --public-key %s", sitting)
		u.wantRefusal("five certifiers must run", cancelSeat3)
		u.start("node net/certifier-5")
		u.want(u.run(0, cancelSeat3), "public_key", sitting, "epoch", 0, "seated", true)
		u.awaitReady("certifier-3")
		u.spend(0, 2, 1, "")
		u.want(u.spend(0, 0, 1, ""), "round", bound["round"])

		// The same newcomer can try again.
		u.copyFile("newcomer", fmt.Sprintf("net/retired/certifier-3-%x/node.key", newcomer[:4]))
		u.want(u.run(0, "certifier replace --dir net --seat 3 --public-key %s", newcomer), "epoch", 1, "seated", true)
		u.awaitReady("certifier-3")
		u.spend(0, 3, 1, "")
		u.run(1, cancelSeat3)
		u.run(1, "certifier replace --dir net --seat 3 --public-key %s", sitting) // a key that has left office never returns
	})
}

func TestAReplacementThatIsCalledOffBeforeItsApprovalsNeverHappens(t *testing.T) {
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		u.up("--round 1s")
		sitting, node := u.firstCommittee()[3], u.simulatedNode("certifier-3")
		newcomer := u.proposeReplacement()
		u.want(u.run(0, cancelSeat3), "public_key", sitting, "epoch", 0, "seated", true)
		u.approveForSeat3(newcomer)
		time.Sleep(5 * time.Second)
		if u.run(0, "roster publish --dir net"); u.load("net/certifier-0").Roster.Committee()[3] != sitting || u.simulatedNode("certifier-3") != node {
			t.Fatal("the sitting key was shut out, or its certifier stopped")
		}
	})
}

func TestTwoSilentCertifiersDoNotStopTheRoundsInAReplacement(t *testing.T) {
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		u.up("--round 1s")
		newcomer := u.proposeReplacement()
		u.halt("certifier-5", syscall.SIGTERM)
		u.halt("certifier-6", syscall.SIGTERM)
		u.approveForSeat3(newcomer)
		u.run(0, "certifier approve --seat 3 --public-key %s net/certifier-3", newcomer) // which would make five
		time.Sleep(5 * time.Second)
		u.spend(0, 1, 1, "--timeout 20s")

		u.start("node net/certifier-5")
		replace := u.start("certifier replace --dir net --seat 3 --public-key %s", newcomer).await("its operator must copy")
		u.seatNewcomer()
		u.want(object{"exit": replace.wait()}, "exit", 0)
		u.spend(0, 2, 1, "")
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
		bound, newcomer := u.spend(0, 1, 1, ""), u.keygen("newcomer")
		for _, n := range roster.Except(u.load("net/operator").Roster.Certifiers(), sitting.Name) {
			u.run(0, "certifier approve --seat 3 --public-key %s far/%s/%s", newcomer, n.Machine(), n.Name)
		}
		u.start("certifier replace --dir net --seat 3 --public-key %s", newcomer).await("five of the other").interrupt()
		u.awaitShutOut(folder)

		cancel := u.start(cancelSeat3) // the old certifier has waited, and needs no hand
		if code := cancel.wait(); code != 0 {
			t.Fatalf("the cancellation exited with %d", code)
		}
		u.awaitReady("certifier-3")
		u.want(u.spend(3, 1, 2, ""), "round", bound["round"])
		u.spend(0, 2, 1, "")
	})
}
