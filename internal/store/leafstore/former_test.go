package leafstore

import (
	"slices"
	"strings"
	"testing"

	"keelstone.example/keelstone/internal/sys/disk"
)

// halfCopied is a store whose manifest has read as zeros since before two starts, in each of which a peer sent one subtree.
func halfCopied(t *testing.T) (m model, fs *disk.Mem, readAgain func()) {
	m, fs = newModel(9, 600, 60, 5), disk.NewMem()
	s := m.filled(t, fs, Tiny)
	m.play(t, s, 1, m.last())
	must(t, s.Flush())
	f, err := fs.Open(manifestName) // the bytes belong to the file, whatever it is called later
	must(t, err)
	sound, err := disk.ReadAll(f)
	must(t, err)
	write := func(contents []byte) {
		_, err := f.WriteAt(contents, 0)
		must(t, err)
	}
	write(make([]byte, len(sound)))
	for range 2 {
		must(t, open(t, fs, Tiny).FillFrom(firstSubtree, firstSubtree, m.last(), m.scanner(0, m.last())))
	}
	return m, fs, func() { write(sound) }
}

func TestLeavesOutliveALostManifestAndACopyThatBreaksOff(t *testing.T) {
	m, fs, readAgain := halfCopied(t)
	readAgain()
	for range 2 {
		s := open(t, fs, Tiny)
		m.checkAt(t, s, m.last())
		must(t, s.Drop())
	}
}

func TestLeavesThatLostTheirManifestGiveWayToAWholeCopy(t *testing.T) {
	m, fs, _ := halfCopied(t)
	s := open(t, fs, Tiny)
	must(t, s.FillFrom(firstSubtree+1, lastSubtree, m.last(), m.scanner(0, m.last())))
	must(t, s.DropFormer())
	checkNoLeak(t, s)
	if slices.ContainsFunc(fs.Files(), func(name string) bool { return strings.HasPrefix(name, manifestName+".") }) {
		t.Errorf("they are still kept, in %v", fs.Files())
	}
	m.checkAt(t, open(t, fs, Tiny), m.last())
}
