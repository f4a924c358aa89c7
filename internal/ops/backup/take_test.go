package backup

import (
	"io"
	"os"
	"path/filepath"
	"testing"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/ops/inspect/inspecttest"
)

func stoppedReplica(t *testing.T) *config.Folder {
	t.Parallel()
	r := inspecttest.New(t)
	r.Store(r.Source.Scan)
	return r.Folder
}

func TestADiskThatHasGoneBackIsNotBackedUp(t *testing.T) {
	f := stoppedReplica(t)
	taken, err := Take(t.Context(), f, io.Discard, Options{Progress: quiet})
	check(t, err)
	check(t, Stamp(f, taken))
	take(t, f, false)

	taken.Round++
	check(t, Stamp(f, taken))
	_, err = Take(t.Context(), f, io.Discard, Options{Progress: quiet})
	wantError(t, err, "has gone back")
}

func TestAFolderThatHasGoneBackWithItsStampIsNotBackedUpBesideALaterBackup(t *testing.T) {
	f := stoppedReplica(t)
	own, err := Take(t.Context(), f, io.Discard, Options{Progress: quiet})
	check(t, err)
	takeBeside := func(change func(*Manifest)) error {
		dir, other := t.TempDir(), own.Manifest
		change(&other)
		check(t, os.WriteFile(filepath.Join(dir, "a note"), []byte("no backup"), 0o600))
		check(t, CreateFile(filepath.Join(dir, "kept"), func(w io.Writer) error { return newWriter(w, other).finish() }))
		_, err := Take(t.Context(), f, io.Discard, Options{Progress: quiet, Beside: dir})
		return err
	}
	wantError(t, takeBeside(func(m *Manifest) { m.Round++ }), "has gone back")
	wantError(t, takeBeside(func(m *Manifest) { m.Round++; m.PublicKey[0]++ }), "has gone back")
	check(t, takeBeside(func(*Manifest) {}))
	check(t, takeBeside(func(m *Manifest) { m.Round++; m.Node += "0" }))
	check(t, takeBeside(func(m *Manifest) { m.Round++; m.Network[0]++ }))
}

func TestAStoppedNodeOnAFullDiskIsBackedUp(t *testing.T) {
	if !config.Exists("/dev/full") {
		t.Skip("this system has no device that is always full")
	}
	f := stoppedReplica(t)
	check(t, os.Symlink("/dev/full", f.Path(config.PIDFile)))
	_, err := restore(t, take(t, f, true), t.TempDir(), false)
	check(t, err)
}
