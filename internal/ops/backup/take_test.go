package backup

import (
	"io"
	"os"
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

func TestAStoppedNodeOnAFullDiskIsBackedUp(t *testing.T) {
	if !config.Exists("/dev/full") {
		t.Skip("this system has no device that is always full")
	}
	f := stoppedReplica(t)
	check(t, os.Symlink("/dev/full", f.Path(config.PIDFile)))
	_, err := restore(t, take(t, f, true), t.TempDir(), false)
	check(t, err)
}
