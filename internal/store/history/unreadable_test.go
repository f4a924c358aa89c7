package history

import (
	"errors"
	"testing"

	"keelstone.example/keelstone/internal/sys/disk"
)

func TestZerosInARoundThatWasSyncedCostNoLaterOne(t *testing.T) {
	files, s := filled(t)
	_, err := s.rounds.WriteAt(make([]byte, sectorSize), startOf(t, s, 775)/sectorSize*sectorSize)
	must(t, err)
	s = open(t, files)
	if got := s.Latest().Header.Round; got != last() || len(s.Damaged()) == 0 {
		t.Fatalf("the latest is round %d of %d, and %v are called damaged", got, last(), s.Damaged())
	}
	mend(t, s)
	holds(t, s, last())
}

// failLastBlock makes the block that the rounds end in unreadable, for now.
func failLastBlock(t *testing.T, files *disk.Mem, s *Store) {
	end := sizeOf(t, s.rounds)
	files.FailReads(func(name string, offset int64) bool { return name == roundsFile && offset+disk.Align >= end })
}

func TestAnAppendToABlockThatCannotBeReadCostsNoEarlierRound(t *testing.T) {
	files := disk.NewMem()
	s := open(t, guarded(files))
	must(t, s.Append(sample().Rounds[:30]...))
	for _, round := range sample().Rounds[30:40] {
		failLastBlock(t, files, s)
		must(t, s.Append(round))
	}
	files.FailReads(nil)
	holds(t, open(t, files), 39)
}

func TestAnEndThatCannotBeReadIsKnownAndComesBack(t *testing.T) {
	files, s := filled(t)
	must(t, files.Remove(syncedFile))
	failLastBlock(t, files, s)
	s = open(t, guarded(files))
	must(t, s.Reread())
	if s.Latest().Header.Round == last() || !errors.Is(s.Unsure(), disk.ErrUnreadable) {
		t.Fatalf("at round %d of %d: %v", s.Latest().Header.Round, last(), s.Unsure())
	}
	files.FailReads(nil)
	must(t, errors.Join(s.Reread(), s.Unsure()))
	holds(t, s, last())
}

func TestAHistoryThatIsCutShortSaysSoUntilItHasCaughtUp(t *testing.T) {
	files, s := filled(t)
	must(t, s.rounds.Truncate(startOf(t, s, 700)))
	if s = open(t, files); !errors.Is(s.Unsure(), disk.ErrCorrupt) {
		t.Fatalf("at round %d of %d: %v", s.Latest().Header.Round, last(), s.Unsure())
	}
	mend(t, s)
	must(t, s.Unsure())
}

func TestMendingSomeRoundsOfAnUnreadableBlockCostsNoOther(t *testing.T) {
	files, s := filled(t)
	block := startOf(t, s, 500) / disk.Align * disk.Align
	s = open(t, guarded(files))
	files.FailReads(func(name string, offset int64) bool { return name == roundsFile && offset == block })
	_, err := s.Get(500)
	damaged := s.Damaged()
	if !isDamage(err) || len(damaged) < 3 {
		t.Fatalf("the read gave %v, and %v are called damaged", err, damaged)
	}
	for _, round := range damaged[:2] { // the source has no more
		must(t, s.Repair(sample().Rounds[round]))
		_, err := s.Get(round)
		must(t, err)
	}
	files.FailReads(nil)
	holds(t, open(t, files), last())
}
