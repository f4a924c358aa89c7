package cli

import (
	"os"
	"os/exec"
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
