package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"keelstone.example/keelstone/test/testnet"
)

// The steps are those of docs/tasks/move-a-folder.md, for a folder that is renamed and for one that is copied.
func TestANetworkMovesWithItsDefaultArchive(t *testing.T) {
	t.Parallel()
	for _, copied := range []bool{false, true} {
		t.Run(fmt.Sprint("copied=", copied), func(t *testing.T) {
			simulate(t, func(t *testing.T) {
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
				if copied {
					n.declareCopyLast()
				}
				n.AwaitReady(n.Nodes("certifier")...)
				n.change("archive", "set", "--archive", filepath.Join(n.Folder(), "archive"))
				n.AwaitReady(n.Nodes("")...)
				n.spend(exitConflict, "voucher", "eve")
				n.spend(exitDone, "later", "bob")
			})
		})
	}
}

// awaitDoubt waits until every certifier says that its data is a copy.
func (n *network) awaitDoubt() {
	for _, certifier := range n.Nodes("certifier") {
		n.Await(certifier.Name+" to ask for the operator's word", func() bool {
			held, _ := os.ReadFile(filepath.Join(certifier.Data(), "held"))
			return strings.Contains(string(held), "four intact certifiers")
		})
	}
}

// declareCopyLast gives a copied network's certifiers the operator's word.
func (n *network) declareCopyLast() {
	n.awaitDoubt()
	resume := []string{"resume", "--last-state"}
	for _, certifier := range n.Nodes("certifier") {
		resume = append(resume, certifier.Dir)
	}
	n.MustRun(resume...)
}
