package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"keelstone.example/keelstone/test/testnet"
)

// The replicas stay down, so that no log can supply those spends.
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
		n.change("archive", "set", "--archive", copied)
		if n.place = copied; !slices.Equal(n.objects("spends"), want) {
			t.Errorf("the new place has %v, and the old %v", n.objects("spends"), want)
		}
	})
}
