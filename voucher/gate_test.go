package voucher

import (
	"os"
	"syscall"
	"testing"

	"keelstone.example/keelstone/internal/sys/disk"
)

// failFolderSyncs is for a test that is not parallel.
func failFolderSyncs(t *testing.T) (with *error) {
	system, with := disk.SyncFolder, new(error)
	disk.SyncFolder = func(string) error { return *with }
	t.Cleanup(func() { disk.SyncFolder = system })
	return with
}

func TestAListThatFailsToSyncUsesNoPassUp(t *testing.T) {
	list, failure := AdmissionsFolder(t.TempDir()), failFolderSyncs(t)
	for _, step := range []struct {
		pass        byte
		sync        error
		isNew, fail bool
	}{
		{1, syscall.EIO, false, true}, {1, nil, true, false}, {1, syscall.EIO, false, false}, {1, nil, false, false},
		{2, syscall.EINVAL, true, false}, {2, syscall.EINVAL, false, false}, // a share that syncs no folder
	} {
		*failure = step.sync
		if isNew, err := list.Add(t.Context(), PassID{step.pass}); isNew != step.isNew || (err != nil) != step.fail {
			t.Fatalf("%+v gave %v, %v", step, isNew, err)
		}
	}
	old := PassID{3} // as the first lists have it
	want(t, os.WriteFile(string(list)+"/"+old.String(), []byte("2027-01-01T00:00:00Z\n"), 0o644), nil)
	if must(list.Add(t.Context(), old)) {
		t.Error("a pass on an old list was admitted again")
	}
}

func TestASeedIsReturnedOnlyOnceItIsSynced(t *testing.T) {
	path, failure := t.TempDir()+"/seed", failFolderSyncs(t)
	*failure = syscall.EIO
	want(t, second(SeedFile(path)), syscall.EIO)
	want(t, second(SeedFile(path)), syscall.EIO)
	*failure = nil
	must(SeedFile(path))
}
