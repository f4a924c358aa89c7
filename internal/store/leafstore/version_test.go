package leafstore

import (
	"os"
	"strings"
	"testing"

	"keelstone.example/keelstone/internal/sys/disk"
)

// The files were written by those versions, from the first ten rounds of this
// model. They have bases, deltas and leaves in the journal.
func TestAStoreOfAnEarlierVersionOpensWholeAndCarriesOn(t *testing.T) {
	for _, version := range []string{"version1", "version2"} {
		m, dir := newModel(14, 120, 12, 12), t.TempDir()
		must(t, os.CopyFS(dir, os.DirFS("testdata/"+version)))
		s := open(t, disk.OS(dir), Tiny)
		if len(s.Damaged()) > 0 {
			t.Fatal(s.Damaged())
		}
		m.checkAt(t, s, 10)
		m.play(t, s, 11, m.last())
		checkNoLeak(t, s)
		must(t, s.Close())
		m.checkAt(t, open(t, disk.OS(dir), Tiny), m.last())
	}
}

func TestALaterVersionIsRefused(t *testing.T) {
	encoded := open(t, disk.NewMem(), Tiny).appendManifest(nil)
	encoded[0]++
	if _, err := parseManifest(encoded); err == nil || !strings.Contains(err.Error(), "run the release that wrote it") {
		t.Fatalf("got %v", err)
	}
}
