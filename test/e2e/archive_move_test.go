package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/store/archive"
	"keelstone.example/keelstone/internal/store/bucket"
	"keelstone.example/keelstone/test/testnet"
)

// The replicas stay down, so that no log can supply those spends. The old place is away for a moment.
func TestAMovedArchiveGetsTheSpendsThatCameAfterItWasCopied(t *testing.T) {
	simulate(t, func(t *testing.T) {
		n, copied := startArchived(t), filepath.Join(t.TempDir(), "copy")
		n.spend(exitDone, "before", "bob")
		n.awaitArchive("current")
		testnet.Kill(n.Replicas(0)...)
		n.must(os.CopyFS(copied, os.DirFS(n.place)))
		startAll(n.Replicas(0))
		n.AwaitReady(n.Replicas(0)...)
		n.spend(exitDone, "after", "bob")
		n.awaitArchive("current")
		testnet.Kill(n.Replicas(0)...)
		want := n.objects("spends")
		n.must(os.Rename(n.place, n.place+".away"))
		command := n.Go("archive", "set", "--dir", n.Folder(), "--archive", copied, "--json")
		time.Sleep(3 * time.Second) // of simulated time
		n.must(os.Rename(n.place+".away", n.place))
		n.parse(exitDone, command.Wait())
		if n.place = copied; !slices.Equal(n.objects("spends"), want) {
			t.Errorf("the new place has %v, and the old %v", n.objects("spends"), want)
		}
	})
}

// The marker stands for that of replicas that could not read the old place.
func TestAGapInAMovedArchiveIsReportedAndFilledFromTheOldPlace(t *testing.T) {
	simulate(t, func(t *testing.T) {
		n, copied := startArchived(t), filepath.Join(t.TempDir(), "copy")
		for _, source := range []string{"before", "after"} {
			n.spend(exitDone, source, "bob")
			n.awaitArchive("current")
		}
		testnet.Kill(n.Replicas(0)...)
		n.must(os.CopyFS(copied, os.DirFS(n.place)))
		n.change("archive", "set", "--archive", copied)
		n.place = copied

		network, err := config.LoadNetwork(n.File())
		n.must(err)
		b, err := bucket.Open(copied)
		n.must(err)
		a, err := archive.Open(t.Context(), b, network.ID)
		n.must(err)
		last, err := a.LeavesChain(0).Tip(t.Context())
		n.must(err)
		gap := archive.Run{Link: archive.Link{First: last.First, Last: last.Last, NeedsBase: last.Last}, Gap: true}
		n.must(os.Remove(filepath.Join(copied, gap.SpendsName())))
		_, err = a.Replacing().PutRun(t.Context(), gap, nil)
		n.must(err)

		check := []string{"archive", "check", "--network", n.File(), "--archive", copied, "--to", fmt.Sprint(gap.Last)}
		if problems := fmt.Sprint(n.ask(exitError, check...).keys["problems"]); !strings.Contains(problems, "marks a gap") {
			t.Errorf("the check finds %s", problems)
		}
		n.change("archive", "set", "--archive", copied)
		n.ask(exitDone, check...)
	})
}
