package backup

import (
	"io"
	"os"
	"path/filepath"
	"testing"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/ops/inspect/inspecttest"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/internal/sys/pidfile"
)

func runningCertifier(t *testing.T) *config.Folder {
	t.Parallel()
	f, err := config.Load(filepath.Join(filepath.Dir(inspecttest.New(t).Dir), "certifier-3"))
	check(t, err)
	check(t, os.MkdirAll(f.Path(config.DataDir), 0o700))
	lock, err := pidfile.Acquire(f.Path(config.PIDFile))
	check(t, err)
	t.Cleanup(func() { check(t, lock.Release()) })
	return f
}

func TestARunningCertifierIsBackedUpWhateverFoldersItHas(t *testing.T) {
	f := runningCertifier(t)
	data := disk.OS(f.Path(config.DataDir))
	check(t, disk.WriteFile(data, "floors", []byte("state")))
	folders := []string{"kept", "stash", "not/yet/thought/of"}
	for _, folder := range folders {
		check(t, data.MkdirAll(folder))
		check(t, disk.WriteFile(data, folder+"/1", []byte("held for a few rounds")))
	}
	dir := t.TempDir()
	_, err := restore(t, take(t, f, false), dir, false)
	check(t, err)
	if state, err := disk.ReadFile(disk.OS(filepath.Join(dir, config.DataDir)), "floors"); string(state) != "state" {
		t.Errorf("its state comes back as %q, %v", state, err)
	}
}

func TestOnlyDamageIsBlamedOnARunningCertifier(t *testing.T) {
	f := runningCertifier(t)
	ballot := filepath.Join(f.Path(config.DataDir), "ballot")
	check(t, os.Symlink("elsewhere", ballot))
	_, err := Take(t.Context(), f, io.Discard, Options{Progress: quiet})
	if want := ballot + " is not a plain file, so it cannot be copied"; err == nil || err.Error() != want {
		t.Errorf("got %v, want %s", err, want)
	}

	check(t, os.Remove(ballot))
	check(t, os.WriteFile(f.Path(config.DataDir+"/handovers"), []byte("damaged"), 0o600))
	_, err = Take(t.Context(), f, io.Discard, Options{Progress: quiet})
	wantError(t, err, "does not verify")
}
