package cli

import (
	"maps"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/proof"
)

const (
	robbedSeat = "net/certifier-3"
	robbed     = "checker-3-1"
)

func TestANewKeyFromASpareFolderRevokesTheOld(t *testing.T) {
	for name, listed := range map[string][]string{"that lists an older one": {"checker-3-0", robbed}, "that never listed the checker": {"checker-3-0"}} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				u := newUser(t)
				u.run(0, "init --dir net")
				want := config.CheckerKeys{}
				for _, checker := range listed {
					want[checker] = u.approveNewKey(robbedSeat, checker)
				}
				u.copyAll(robbedSeat, "spare")
				u.approveNewKey(robbedSeat, robbed)
				u.copyAll(robbedSeat+"/"+config.CheckersFile, "former.json")
				want[robbed] = u.approveNewKey("spare", robbed)
				for _, list := range []string{"spare/" + config.CheckersFile, "former.json"} {
					u.copyAll(list, robbedSeat+"/"+config.CheckersFile)
					u.wantCheckers(want)
				}
			})
		})
	}
}

func TestARevocationByDisputeOutranksAnAmendedOldList(t *testing.T) {
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		u.up("--replicas 1 --round 1s --archive " + u.path("archive")).interrupt()
		runAWhile := func() {
			up := u.start("up --dir net").await("ready")
			time.Sleep(3 * time.Second) // of the simulated clock
			up.interrupt()
		}
		want := config.CheckerKeys{"checker-3-0": u.approveNewKey(robbedSeat, "checker-3-0")}
		u.copyAll(robbedSeat, "spare")
		u.approveNewKey("spare", robbed)
		stolen := u.approveNewKey(robbedSeat, robbed)
		u.copyAll(robbedSeat, "old")

		u.copyAll("spare/"+config.CheckersFile, robbedSeat+"/"+config.CheckersFile)
		if got, err := u.load(robbedSeat).ApprovedCheckers(); err == nil || !strings.Contains(err.Error(), robbed) || !maps.Equal(got, want) {
			t.Errorf("it approves %v, want %v and a complaint (%v)", got, want, err)
		}
		runAWhile()

		u.check(os.RemoveAll(u.path(robbedSeat)))
		u.copyAll("old", robbedSeat)
		want["checker-3-2"] = u.approveNewKey(robbedSeat, "checker-3-2")
		runAWhile()
		u.wantCheckers(want)
		u.refused("was revoked", "checker approve %s --node %s --public-key %s", robbedSeat, robbed, stolen)
	})
}

func TestWithdrawingACheckerInASpareFolderEndsAKeyThatItNeverSaw(t *testing.T) {
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		u.run(0, "init --dir net")
		u.approveNewKey(robbedSeat, robbed)
		u.copyAll(robbedSeat, "spare")
		u.approveNewKey(robbedSeat, robbed)
		want := config.CheckerKeys{"checker-3-0": u.approveNewKey(robbedSeat, "checker-3-0")}
		u.run(0, "checker withdraw spare --node %s", robbed)
		u.copyAll("spare/"+config.CheckersFile, robbedSeat+"/"+config.CheckersFile)
		u.wantCheckers(want)
	})
}

func (u *user) approveNewKey(dir, checker string) proof.PublicKey {
	time.Sleep(time.Second) // of the simulated clock
	key := config.PublicKey(config.NewKey())
	u.run(0, "checker approve %s --node %s --public-key %s", dir, checker, key)
	return key
}

func (u *user) copyAll(from, to string) {
	u.check(exec.Command("cp", "-a", u.path(from), u.path(to)).Run())
}

func (u *user) wantCheckers(want config.CheckerKeys) {
	u.Helper()
	if got, err := u.load(robbedSeat).ApprovedCheckers(); err != nil || !maps.Equal(got, want) {
		u.Errorf("it approves %v, want %v (%v)", got, want, err)
	}
}
