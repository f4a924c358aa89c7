package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"keelstone.example/keelstone/test/known"
)

func TestOpenAnOldCopyOfTheOperatorsFolderBringsBackNoRevokedToken(t *testing.T) {
	known.Skip(t)
	simulate(t, func(t *testing.T) {
		f := newFleet(t)
		first, home := f.deploy(), filepath.Join(f.Folder(), "operator")
		f.must(os.CopyFS(f.Path("copy"), os.DirFS(home)))
		f.halt(0)
		f.operate(exitDone, "token", "revoke", "first")
		for machine := 1; machine < 4; machine++ {
			f.halt(machine)
		}
		f.run(0) // which alone has missed the revocation
		f.must(os.RemoveAll(home))
		f.must(os.Rename(f.Path("copy"), home))
		f.Await("that machine to answer", func() bool {
			return strings.Contains(f.Run("machine", "list", "--dir", f.Folder(), "--json").Stdout, `"answers":true`)
		})
		for _, name := range []string{"second", "third"} {
			f.Run("token", "add", name, "--dir", f.Folder())
		}
		for machine := 1; machine < 4; machine++ {
			f.run(machine)
		}
		f.awaitAll()
		f.Run("token", "add", "last", "--dir", f.Folder())
		_, gateway := f.holder("gateway-1")
		if listed := f.Run("token", "list", "--dir", gateway).Stdout; strings.Contains(listed, "first") {
			t.Errorf("the token %.8s was revoked, and is back:\n%s", first, listed)
		}
	})
}
