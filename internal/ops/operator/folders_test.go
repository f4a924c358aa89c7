package operator

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/ops/setup"
	"keelstone.example/keelstone/internal/sys/pidfile"
)

func TestAReadOnlyFolderIsRetired(t *testing.T) {
	if os.Geteuid() == 0 {
		t.Skip("root ignores permissions")
	}
	o := newNetworkFolder(t, setup.Options{Gateways: 1})
	n := o.Roster.Gateways()[0]
	check(t, os.Chmod(o.FolderOf(n), 0o500))
	t.Cleanup(func() { _, _ = os.Chmod(o.FolderOf(n), 0o700), os.Chmod(o.RetiredFolderOf(n), 0o700) }) // only one exists
	check(t, o.retire(t.Context(), o.FolderOf(n), n))
	_, err := os.Stat(o.RetiredFolderOf(n))
	check(t, err)
}

func TestAReadOnlyFolderIsNotRetiredWhileItsNodeRuns(t *testing.T) {
	o := newNetworkFolder(t, setup.Options{Gateways: 1})
	n := o.Roster.Gateways()[0]
	spare := filepath.Join(o.FolderOf(n), config.DataDir, config.SpareDir)
	check(t, os.MkdirAll(spare, 0o700))
	lock, err := pidfile.Acquire(filepath.Join(spare, config.PIDFile))
	check(t, err)
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	if err := o.retire(ended, o.FolderOf(n), n); err == nil || !config.Exists(o.FolderOf(n)) {
		t.Errorf("it was moved under its node: %v", err)
	}
	check(t, lock.Release())
	check(t, o.retire(t.Context(), o.FolderOf(n), n))
}
