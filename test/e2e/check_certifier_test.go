package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"keelstone.example/keelstone/test/testnet"
)

func TestACertifierThatHasLostAllOfItsDataOrItsKeptFilesIsNotIntact(t *testing.T) {
	simulate(t, func(t *testing.T) {
		n := startArchived(t)
		for i := range 4 {
			n.spend(exitDone, i, "bob")
		}
		testnet.Kill(n.Nodes("")...)
		for i, pattern := range []string{"*", "kept*"} {
			dir := n.Nodes("certifier")[i].Dir
			n.ask(exitDone, "check", dir)
			names, err := filepath.Glob(filepath.Join(dir, "data", pattern))
			n.must(err)
			for _, name := range names {
				n.must(os.RemoveAll(name))
			}
			n.ask(exitError, "check", dir).is("intact", false)
		}
	})
}
