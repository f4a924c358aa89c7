package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"keelstone.example/keelstone/test/testnet"
)

// The steps are those of docs/operating.md, for a folder that is renamed and for one that is copied.
func TestANetworkMovesWithItsDefaultArchive(t *testing.T) {
	t.Parallel()
	for _, copied := range []bool{false, true} {
		t.Run(fmt.Sprint("copied=", copied), func(t *testing.T) {
			n := startWith(t, "--round", "250ms")
			n.Patience *= 4
			n.spend(exitDone, "voucher", "bob")
			testnet.Kill(n.Nodes("")...)

			from := n.Dir
			n.Dir = filepath.Join(t.TempDir(), "moved")
			if copied {
				n.must(os.CopyFS(n.Dir, os.DirFS(from)))
				n.must(os.RemoveAll(from))
			} else {
				n.must(os.Rename(from, n.Dir))
			}
			for _, node := range n.Nodes("") {
				node.Dir = filepath.Join(n.Folder(), node.Name)
				node.Start()
			}
			n.AwaitReady(n.Nodes("certifier")...)
			n.change("archive", "set", "--archive", filepath.Join(n.Folder(), "archive"))
			if copied {
				resume := []string{"resume", "--last-state"}
				for _, replica := range n.Replicas(0) {
					resume = append(resume, replica.Dir)
				}
				n.Await("the replicas to ask for the operator's word", func() bool {
					return strings.Count(n.Run("status", "--network", n.File()).Stdout, "part of the same copy") == len(n.Replicas(0))
				})
				n.MustRun(resume...)
			}
			n.AwaitReady(n.Nodes("")...)
			n.spend(exitConflict, "voucher", "eve")
			n.spend(exitDone, "later", "bob")
		})
	}
}
