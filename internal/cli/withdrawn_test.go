package cli

import (
	"maps"
	"os"
	"os/exec"
	"slices"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/config"
)

func TestAnOldFolderBringsBackNoWithdrawnApproval(t *testing.T) {
	simulate(t, func(t *testing.T) {
		const seat, dir = "certifier-3", "net/certifier-3"
		u := newUser(t)
		up := u.up("--replicas 1 --round 1s --archive " + u.path("archive"))
		u.spend(0, 1, 1, "")
		folder := u.load(dir)
		next := folder.Network.Committee
		next[0] = config.PublicKey(config.NewKey())
		approve := func() {
			u.run(0, "certifier approve --cold-start quorum %s", dir)
			u.check(folder.ApproveCheckers(config.CheckerKeys{"checker-3-0": config.PublicKey(config.NewKey())}))
			u.check(folder.Approve(next))
		}
		wantApproved := func(want bool) {
			t.Helper()
			time.Sleep(5 * time.Second) // of the simulated clock
			checkers, err := folder.ApprovedCheckers()
			u.check(err)
			consent, err := folder.Consent()
			u.check(err)
			if got := [3]bool{u.node(seat)["quorum_start"] == true, len(checkers) > 0, consent.Next == next}; got != [3]bool{want, want, want} {
				t.Fatalf("it approves a quorum start, a checker and a committee: %v", got)
			}
		}
		up.interrupt()
		approve()
		u.check(exec.Command("cp", "-a", u.path(dir), u.path("old")).Run())
		up = u.start("up --dir net").await("ready")
		wantApproved(true)

		u.run(0, "certifier approve --cold-start all %s", dir)
		u.check(folder.ApproveCheckers(config.CheckerKeys{}))
		u.check(os.Remove(folder.Path(config.ApprovedFile)))
		wantApproved(false)

		up.interrupt()
		u.check(os.RemoveAll(u.path(dir)))
		u.check(os.Rename(u.path("old"), u.path(dir)))
		u.start("up --dir net").await("ready")
		u.awaitReady(seat)
		wantApproved(false)

		approve()
		wantApproved(true)
	})
}

func TestApprovingACheckerOnAnOldFolderBringsBackNoOther(t *testing.T) {
	simulate(t, func(t *testing.T) {
		const dir = "net/certifier-3"
		u := newUser(t)
		up := u.up("--replicas 1 --round 1s --archive " + u.path("archive"))
		approve := func(checker string) {
			u.run(0, "checker approve %s --node %s --public-key %s", dir, checker, config.PublicKey(config.NewKey()))
		}
		runWith := func(want ...string) {
			t.Helper()
			up = u.start("up --dir net").await("ready")
			time.Sleep(3 * time.Second) // of the simulated clock
			up.interrupt()
			keys, err := u.load(dir).ApprovedCheckers()
			if got := slices.Sorted(maps.Keys(keys)); err != nil || !slices.Equal(got, want) {
				t.Fatalf("it approves %v, want %v (%v)", got, want, err)
			}
		}
		up.interrupt()
		approve("checker-3-0")
		u.check(exec.Command("cp", "-a", u.path(dir), u.path("old")).Run())
		time.Sleep(time.Second)
		u.run(0, "checker withdraw %s --node checker-3-0", dir)
		runWith()

		u.check(os.RemoveAll(u.path(dir)))
		u.check(os.Rename(u.path("old"), u.path(dir)))
		approve("checker-3-1")
		runWith("checker-3-1")
		u.check(os.Remove(u.path(dir + "/data/stamp"))) // so it looks like a copy, but its list is the present one
		approve("checker-3-2")
		runWith("checker-3-1", "checker-3-2")
	})
}

func TestWithdrawingACheckerOnAnOldFolderBringsBackNoOther(t *testing.T) {
	simulate(t, func(t *testing.T) {
		const dir = "net/certifier-3"
		u := newUser(t)
		u.up("--replicas 1 --round 1s --archive " + u.path("archive")).interrupt()
		withdraw := func(checker string) {
			time.Sleep(time.Second)
			u.run(0, "checker withdraw %s --node %s", dir, checker)
			up := u.start("up --dir net").await("ready")
			time.Sleep(3 * time.Second) // of the simulated clock
			up.interrupt()
		}
		u.check(u.load(dir).ApproveCheckers(config.CheckerKeys{"checker-3-0": config.PublicKey(config.NewKey()), "checker-3-1": config.PublicKey(config.NewKey())}))
		u.check(exec.Command("cp", "-a", u.path(dir), u.path("old")).Run())
		withdraw("checker-3-0")
		u.check(os.RemoveAll(u.path(dir)))
		u.check(os.Rename(u.path("old"), u.path(dir)))
		withdraw("checker-3-1")
		if keys, err := u.load(dir).ApprovedCheckers(); err != nil || len(keys) > 0 {
			t.Errorf("it approves %v (%v)", keys, err)
		}
	})
}

func TestWithdrawingACheckerOfARunningCertifierKeepsTheOthers(t *testing.T) {
	simulate(t, func(t *testing.T) {
		const dir = "net/certifier-3"
		u := newUser(t)
		u.up("--replicas 1 --round 1s --checkers 2")
		u.awaitReady("certifier-3")
		if kept := u.run(0, "checker withdraw %s --node checker-3-0", dir)["approved"].(object); len(kept) != 1 {
			t.Errorf("it approves %v", kept)
		}
	})
}
