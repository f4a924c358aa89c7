package leafstore

import (
	"errors"
	"log/slog"
	"slices"
	"testing"

	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// Whichever page fails at Open, the store commits and reuses its free space before the page is back.
func TestPagesThatFailToReadOutliveCommits(t *testing.T) {
	m, original := newModel(8, 600, 60, 12), disk.NewMem()
	options := Options{MinMemtable: 400, PartitionLeaves: 400, BlockPages: 2, LagRounds: 4, Workers: 1, Fillers: 1}
	s := m.filled(t, original, options)
	m.play(t, s, 1, m.last())
	must(t, s.Flush())
	setBack := 0
	for page := range s.Stats().DiskBytes / pageSize {
		fs := original.Clone()
		fs.FailReads(func(name string, offset int64) bool { return name == dataName && offset == page*pageSize })
		s := open(t, disk.Guard(fs, slog.New(slog.DiscardHandler)), options)
		for i := firstSubtree; i <= lastSubtree; i++ {
			_, lacksRounds := s.SetBackFrom(uint8(i))
			if lacksRounds {
				setBack++
			}
			if lacksRounds || s.Verify(uint8(i)) != nil {
				s.SetAside(uint8(i))
			}
		}
		others := make([]proof.Leaf, 2000)
		for i := range others {
			others[i].ID = proof.Hash{0, byte(i >> 8), byte(i)}
		}
		must(t, s.FillFrom(0, 0, 0, func(_ uint8, visit func([]proof.Leaf) error) error { return visit(others) }))
		fs.FailReads(nil)
		fs.Crash(nil)
		m.checkAt(t, open(t, fs, options), m.last())
	}
	if setBack == 0 {
		t.Fatal("no page of the journal was tried")
	}
}

func TestOnlyAFillThatPassesTheCheckReplacesWhatIsSetAside(t *testing.T) {
	m, fs := newModel(9, 600, 60, 5), disk.NewMem()
	s := m.filled(t, fs, Tiny)
	m.play(t, s, 1, m.last())
	must(t, s.Flush())
	errWrong := errors.New("wrong")
	s.CheckReplacements(func(subtree uint8, round uint64, scan func(func([]proof.Leaf) error) error) error {
		missing := len(m.leaves(subtree, 0, round))
		err := scan(func(batch []proof.Leaf) error { missing -= len(batch); return nil })
		if err == nil && missing != 0 {
			return errWrong
		}
		return err
	})
	s.SetAside(254)
	if err := s.FillFrom(254, 254, m.last(), m.scanner(1, m.last())); !errors.Is(err, errWrong) {
		t.Fatalf("a copy without its first round gave %v", err)
	}
	m.checkAt(t, open(t, fs.Clone(), Tiny), m.last())
	must(t, s.FillFrom(254, 254, m.last(), m.scanner(0, m.last())))
	m.checkAt(t, s, m.last())
	checkNoLeak(t, s)
}

func TestAnOverwrittenSlotOfTheManifestDoesNotCostEveryLeaf(t *testing.T) {
	m, original := newModel(9, 600, 60, 5), disk.NewMem()
	s := m.filled(t, original, Tiny)
	m.play(t, s, 1, m.last())
	must(t, s.Flush())
	for slot := range int64(2) {
		fs := original.Clone()
		f, err := fs.Open(manifestName)
		must(t, err)
		size, err := f.Size()
		must(t, err)
		_, err = f.WriteAt(make([]byte, size/2), slot*size/2)
		must(t, err)
		s := open(t, fs, Tiny)
		if m.checkAt(t, s, m.last()); len(s.Damaged()) != 0 {
			t.Fatalf("without slot %d it reports %v", slot, s.Damaged())
		}
	}
}

func TestWrongLeavesAreNeverMergedIntoAHeldSubtree(t *testing.T) {
	m, fs := newModel(9, 600, 60, 5), disk.NewMem()
	s := m.filled(t, fs, Tiny)
	m.play(t, s, 1, 2)
	errWrong := errors.New("wrong")
	s.CheckReplacements(func(subtree uint8, round uint64, scan func(func([]proof.Leaf) error) error) error {
		var got []proof.Leaf
		err := scan(func(batch []proof.Leaf) error { got = append(got, batch...); return nil })
		if err == nil && !slices.Equal(got, m.leaves(subtree, 0, round)) {
			return errWrong
		}
		return err
	})
	add := func(leaves []proof.Leaf) error {
		f := s.Fill(254, m.last())
		must(t, f.Add(leaves))
		return f.Commit()
	}
	right := m.leaves(254, 3, m.last())
	forged := slices.Clone(right)
	forged[0].Payload[0]++
	twice := m.leaves(254, 0, 0)[0]
	twice.Round = 3
	for _, wrong := range [][]proof.Leaf{forged, right[1:], {twice}, nil} {
		if err := add(wrong); !errors.Is(err, errWrong) {
			t.Fatalf("%d wrong leaves gave %v", len(wrong), err)
		}
		m.checkAt(t, s, 2)
	}
	must(t, add(m.leaves(254, 1, m.last())))
	checkNoLeak(t, s)
}
