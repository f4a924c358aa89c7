package leafstore

import (
	"errors"
	"testing"

	"keelstone.example/keelstone/internal/sys/disk"
)

func TestSpaceWithinTheFileIsGivenBackAndTakenAgain(t *testing.T) {
	m, fs := newModel(4, 20_000, 20, 200), disk.NewMem()
	s := m.filled(t, fs, Tiny)
	before := s.Stats().DiskBytes
	for subtree := uint8(firstSubtree); subtree < lastSubtree; subtree++ { // the last one ends the file
		must(t, s.Drop(subtree))
	}
	for more := true; more; {
		var err error
		more, err = s.GiveBack()
		must(t, err)
	}
	if held := s.Stats().DiskBytes - fs.Punched(dataName); held > before*2/3 {
		t.Fatalf("it holds %d bytes of %d", held, before)
	}

	must(t, s.Close())
	s = open(t, fs, Tiny) // which does not know where the holes are
	refill := func() error { return s.FillFrom(firstSubtree, lastSubtree-1, 0, m.scanner(0, 0)) }
	fs.SetFull(true)
	if err := refill(); !errors.Is(err, disk.ErrFull) {
		t.Fatalf("filling holes on a full disk: %v", err)
	}
	fs.SetFull(false)
	must(t, refill())
	m.play(t, s, 1, m.last())
	m.checkAt(t, s, m.last())
	checkNoLeak(t, s)
}
