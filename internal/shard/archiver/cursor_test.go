package archiver

import (
	"errors"
	"syscall"
	"testing"

	"keelstone.example/keelstone/internal/store/archive"
	"keelstone.example/keelstone/internal/store/bucket"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// The seats delete their copies on the word of the fresh check.
func TestARunWhoseNameIsNotSyncedIsNotYetArchived(t *testing.T) {
	place, errOpen := bucket.Open(t.TempDir())
	a, err := archive.Claim(t.Context(), place, proof.Hash{})
	if err := errors.Join(errOpen, err); err != nil {
		t.Fatal(err)
	}
	usual := disk.SyncFolder
	defer func() { disk.SyncFolder = usual }()
	run := archive.Run{Link: archive.Link{First: 1, Last: 1}}
	if _, err := a.PutRun(t.Context(), run, nil); err != nil {
		t.Fatal(err)
	}
	c, v := newChecks(0, "").fresh.worker.(*freshCheck).leaves, view{archive: a, cost: new(cost)}

	disk.SyncFolder = func(string) error { return syscall.EIO }
	if _, err := c.read(t.Context(), v, 1); err == nil || archive.IsHole(err) {
		t.Errorf("with no sync possible, reading the run back gave %v", err)
	}
	disk.SyncFolder = usual
	if _, err := c.read(t.Context(), v, 1); err != nil {
		t.Error(err)
	}
}
