package cli

import (
	"os"
	"os/exec"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/test/known"
)

func TestANewKeyFromASpareFolderRevokesTheOld(t *testing.T) {
	simulate(t, func(t *testing.T) { replaceKeyFromASpareFolder(t, "checker-3-0", "checker-3-1") })
}

func TestOpenANewKeyFromAFolderThatNeverListedTheCheckerRevokesTheOld(t *testing.T) {
	known.Skip(t)
	simulate(t, func(t *testing.T) { replaceKeyFromASpareFolder(t, "checker-3-0") })
}

// replaceKeyFromASpareFolder replaces the key of checker-3-1 from a copy that lists only some checkers, and has missed an approval.
func replaceKeyFromASpareFolder(t *testing.T, listed ...string) {
	const dir, robbed = "net/certifier-3", "checker-3-1"
	u := newUser(t)
	u.run(0, "init --dir net")
	approve := func(dir, checker string) {
		time.Sleep(time.Second) // of the simulated clock
		u.run(0, "checker approve %s --node %s --public-key %s", dir, checker, config.PublicKey(config.NewKey()))
	}
	for _, checker := range listed {
		approve(dir, checker)
	}
	u.check(exec.Command("cp", "-a", u.path(dir), u.path("spare")).Run())
	approve(dir, robbed)
	before, err := u.load(dir).ApprovedCheckers()
	u.check(err)

	approve("spare", robbed)
	u.check(os.Rename(u.path("spare/"+config.CheckersFile), u.path(dir+"/"+config.CheckersFile)))
	if after, err := u.load(dir).ApprovedCheckers(); err != nil || len(after) != 2 || after[robbed] == before[robbed] {
		t.Errorf("it approved %v, and now %v (%v)", before, after, err)
	}
}
