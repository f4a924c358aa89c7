package archive

import (
	"maps"
	"slices"
	"testing"

	"keelstone.example/keelstone/internal/store/bucket/buckettest"
)

func TestAWalkFindsTheSameBasesAsTheListingsInOneRequest(t *testing.T) {
	b := new(buckettest.Counted)
	for _, name := range []string{
		basesOf(0).name(0), basesOf(3).name(999), basesOf(3).name(40_500_500), basesOf(4).name(7), basesOf(255).name(1000),
		"bases/notes.txt", "bases/003/000041/000/7", "bases/003/000041/000/007.copy", "bases/256/000000/000/001", "bases/005/",
	} {
		must(t, b.Create(t.Context(), name, nil))
	}
	for _, span := range [][2]uint8{{0, 255}, {1, 3}, {3, 3}, {5, 5}} {
		want, err := (&Archive{bucket: &b.Memory}).NewestBases(t.Context(), span[0], span[1])
		must(t, err)
		b.Requests()
		got, err := (&Archive{bucket: b}).NewestBases(t.Context(), span[0], span[1])
		if requests := b.Requests(); err != nil || !maps.Equal(got, want) || requests["LIST bases"] != 1 {
			t.Errorf("in %v it finds %v with %v, want %v: %v", span, got, requests, want, err)
		}
	}
}

func TestOnlyAFolderThatWasSoundAndHasNotChangedIsSkipped(t *testing.T) {
	b := new(buckettest.Counted)
	chain := (&Archive{bucket: b}).LeavesChain(0)
	const top = 1_000_000
	folders := []uint64{top - 3000, top - 2000, top - 1000, top, top + 1000}
	for _, folder := range folders {
		must(t, b.Create(t.Context(), spendsOf(0).packOf(folder), []byte("whole")))
	}
	var vetted Vetted
	pass := func(from, unsound uint64, want ...uint64) {
		t.Helper()
		var looked []uint64
		vetted.Begin(from)
		for from <= folders[len(folders)-1] {
			next, atEnd, err := vetted.Skip(t.Context(), chain, from, top+1999)
			must(t, err)
			if from = next; !atEnd && from <= folders[len(folders)-1] {
				looked, from = append(looked, from), folderAfter(from)
				vetted.Passed(from, next != unsound)
			}
		}
		if !slices.Equal(looked, want) {
			t.Fatalf("it looks through %v, want %v", looked, want)
		}
	}
	pass(folders[0]+5, folders[2], append([]uint64{folders[0] + 5}, folders[1:]...)...)
	pass(folders[0], 0, folders[0], folders[2])
	pass(folders[0], 0)
	b.Tamper(spendsOf(0).packOf(folders[1]), func(pack []byte) []byte { return pack[1:] })
	b.Tamper(spendsOf(0).packOf(folders[3]), func([]byte) []byte { return nil })
	must(t, b.Create(t.Context(), leavesOf(0).name(folders[4]), nil))
	pass(folders[0], folders[3], folders[1], folders[3], folders[4])
	pass(folders[0], 0, folders[3])
}

// If such a folder is then lost whole, it lists just what the walk found.
func TestAFolderThatWasWrittenAfterTheWalkIsLookedThroughAgain(t *testing.T) {
	b := new(buckettest.Counted)
	chain := (&Archive{bucket: b}).LeavesChain(0)
	must(t, b.Create(t.Context(), spendsOf(0).packOf(0), []byte("whole")))
	var vetted Vetted
	skip := func(round, written uint64) uint64 {
		next, _, err := vetted.Skip(t.Context(), chain, round, written)
		must(t, err)
		return next
	}
	vetted.Begin(1)
	vetted.Passed(folderAfter(skip(1, 999)), true)
	late := spendsOf(0).packOf(1000)
	must(t, b.Create(t.Context(), late, []byte("whole")))
	vetted.Passed(folderAfter(skip(1000, 2500)), true)

	b.Tamper(late, func([]byte) []byte { return nil })
	vetted.Begin(1)
	if next := skip(1, 2600); next != 1000 {
		t.Errorf("the next pass begins at round %d, and the folder from round 1000 is lost", next)
	}
}
