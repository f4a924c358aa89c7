package archiver

import (
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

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
	c, v := newChecks(0, "").fresh.worker.(*freshCheck).leaves, view{archive: a, cost: new(cost), justRead: new(atomic.Pointer[archive.Stored])}

	disk.SyncFolder = func(string) error { return syscall.EIO }
	if _, err := c.read(t.Context(), v, 1); err == nil || archive.IsHole(err) {
		t.Errorf("with no sync possible, reading the run back gave %v", err)
	}
	disk.SyncFolder = usual
	if _, err := c.read(t.Context(), v, 1); err != nil {
		t.Error(err)
	}
}

// The drive has hung for over a minute, so the run is older than any that the check reads.
func TestAReplicaThatRestartsSyncsTheLastRunBeforeItCountsIt(t *testing.T) {
	place, errOpen := bucket.Open(t.TempDir())
	a, err := archive.Claim(t.Context(), place, proof.Hash{})
	if err := errors.Join(errOpen, err); err != nil {
		t.Fatal(err)
	}
	if _, err := a.PutRun(t.Context(), archive.Run{Link: archive.Link{First: 1, Last: 2}}, nil); err != nil {
		t.Fatal(err)
	}
	defer func(usual func(string) error) { disk.SyncFolder = usual }(disk.SyncFolder)
	synced := false
	disk.SyncFolder = func(folder string) error {
		synced = synced || strings.Contains(folder, "leaves")
		return nil
	}
	v := view{archive: a, leaves: written{last: 2}}
	v.env.Network, v.round.Header.Round = &proof.Network{RoundLength: time.Second}, 100
	c := newChecks(0, "").fresh.worker.(*freshCheck).leaves
	if err := c.skipSettled(t.Context(), v); err != nil || c.next != 3 || !synced {
		t.Errorf("it starts at round %d, with the run synced %v: %v", c.next, synced, err)
	}
}
