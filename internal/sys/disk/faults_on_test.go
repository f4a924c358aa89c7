//go:build faults

package disk

import (
	"bytes"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"

	"keelstone.example/keelstone/internal/sys/fault"
)

func setFault(t *testing.T, name string) {
	control := func(method string) {
		fault.Handler().ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(method, "/faults/"+name, nil))
	}
	control(http.MethodPut)
	t.Cleanup(func() { control(http.MethodDelete) })
}

func TestAFailedSyncLosesOnlyUnsyncedWrites(t *testing.T) {
	setFault(t, "disk.volatile")
	const size = 64 * Align
	f, err := OS(t.TempDir()).Create("f")
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	_, errFirst := f.WriteAt(bytes.Repeat([]byte{1}, 2*size), 0)
	errSync := f.Sync()
	_, errSecond := f.WriteAt(bytes.Repeat([]byte{2}, size), size)
	if err := errors.Join(errFirst, errSync, errSecond); err != nil {
		t.Fatal(err)
	}
	setFault(t, "disk.sync-fails")
	if f.Sync() == nil {
		t.Fatal("the sync worked")
	}
	got := make([]byte, 2*size)
	if _, err := f.ReadAt(got, 0); err != nil {
		t.Fatal(err)
	}
	if kept := bytes.Count(got, []byte{2}); kept == size || bytes.Count(got, []byte{1}) != 2*size-kept {
		t.Fatalf("%d unsynced bytes survived, and %d synced ones", kept, bytes.Count(got, []byte{1}))
	}
}

func TestAFullDiskRefusesOnlyGrowth(t *testing.T) {
	fs := OS(t.TempDir())
	f, err := fs.Create("f")
	if err != nil || f.Preallocate(100) != nil {
		t.Fatal("cannot make a file:", err)
	}
	defer f.Close()
	setFault(t, "disk.full")
	_, inside := f.WriteAt([]byte{1}, 99)
	_, beyond := f.WriteAt([]byte{1}, 100)
	_, another := fs.Create("g")
	if free, _ := fs.Free(); free != 0 || inside != nil || !errors.Is(beyond, ErrFull) || !errors.Is(another, ErrFull) {
		t.Fatalf("free %d, inside %v, beyond %v, another file %v", free, inside, beyond, another)
	}
}
