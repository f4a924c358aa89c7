package cli

import (
	"maps"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/config"
)

const (
	robbedSeat = "net/certifier-3"
	robbed     = "checker-3-1"
)

func TestANewKeyFromASpareFolderRevokesTheOld(t *testing.T) {
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		before, said := u.replaceKeyFromASpareFolder("checker-3-0", robbed)
		after, err := u.load(robbedSeat).ApprovedCheckers()
		if key, approved := after[robbed]; err != nil || len(after) != 1 || !approved || key == before[robbed] {
			t.Errorf("it approved %v, and now %v (%v)", before, after, err)
		}
		if !strings.Contains(said, "--node checker-3-0 --public-key "+before["checker-3-0"].String()) {
			t.Errorf("it does not say how to approve the other checker again: %s", said)
		}
	})
}

func TestANewKeyFromAFolderThatNeverListedTheCheckerRevokesTheOld(t *testing.T) {
	simulate(t, func(t *testing.T) {
		u := newUser(t)
		want, _ := u.replaceKeyFromASpareFolder("checker-3-0")
		delete(want, robbed)
		if after, err := u.load(robbedSeat).ApprovedCheckers(); err == nil || !strings.Contains(err.Error(), robbed) || !maps.Equal(after, want) {
			t.Errorf("it approves %v, want %v and a complaint (%v)", after, want, err)
		}
		u.check(os.Rename(u.path("former.json"), u.path(robbedSeat+"/"+config.CheckersFile)))
		if after, err := u.load(robbedSeat).ApprovedCheckers(); err != nil || !maps.Equal(after, want) {
			t.Errorf("with the former list put back, it approves %v, want %v (%v)", after, want, err)
		}
	})
}

// replaceKeyFromASpareFolder replaces the robbed checker's key from a copy that lists only some checkers, and has missed an approval.
// It returns what the certifier approved before, and the command's warnings.
func (u *user) replaceKeyFromASpareFolder(listed ...string) (before config.CheckerKeys, said string) {
	u.run(0, "init --dir net")
	approve := func(dir, checker string) string {
		time.Sleep(time.Second) // of the simulated clock
		p := u.start("checker approve %s --node %s --public-key %s", dir, checker, config.PublicKey(config.NewKey()))
		u.want(object{"exit": p.wait()}, "exit", 0)
		return p.Stderr.String()
	}
	for _, checker := range listed {
		approve(robbedSeat, checker)
	}
	u.check(exec.Command("cp", "-a", u.path(robbedSeat), u.path("spare")).Run())
	before, err := u.load(robbedSeat).ApprovedCheckers()
	u.check(err)
	before[robbed] = config.PublicKey(config.NewKey())
	u.check(u.load(robbedSeat).ApproveCheckers(before))

	said = approve("spare", robbed)
	u.check(os.Rename(u.path(robbedSeat+"/"+config.CheckersFile), u.path("former.json")))
	u.check(os.Rename(u.path("spare/"+config.CheckersFile), u.path(robbedSeat+"/"+config.CheckersFile)))
	return before, said
}
