package history

import (
	"errors"
	"math"
	"slices"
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

// openWithoutLastBlock returns a history of 60 rounds or so, which was opened with several of them unreadable.
func openWithoutLastBlock(t *testing.T) (files *disk.Mem, s *Store, stored uint64) {
	files = disk.NewMem()
	s = open(t, files)
	for stored = 0; stored < 60 || sizeOf(t, s.rounds)%disk.Align < disk.Align*3/4; stored++ {
		must(t, s.Append(sample().Rounds[stored+1]))
	}
	block := sizeOf(t, s.rounds) / disk.Align * disk.Align
	files.FailReads(func(name string, offset int64) bool {
		return name == roundsFile && offset >= block && offset < block+disk.Align
	})
	s = open(t, guarded(files))
	if lost := stored - s.Latest().Header.Round; lost < 3 {
		t.Fatalf("only %d rounds are in the last block", lost)
	}
	return files, s, stored
}

func TestAnAppendAfterAStartWithTheLastBlockUnreadableCostsNoLaterRound(t *testing.T) {
	files, s, stored := openWithoutLastBlock(t)
	for range 2 {
		next := s.Latest().Header.Round + 1
		must(t, s.Append(sample().Rounds[next]))
		files.Crash(nil)
		if s = open(t, guarded(files)); s.Latest().Header.Round != next || !errors.Is(s.Unsure(), disk.ErrUnreadable) {
			t.Fatalf("it has %d rounds once %d were appended: %v", s.Latest().Header.Round, next, s.Unsure())
		}
	}
	files.FailReads(nil)
	must(t, errors.Join(s.Reread(), s.Unsure()))
	holds(t, s, stored)
	holds(t, open(t, files), stored)
}

func TestAppendsMendALastBlockThatStaysUnreadable(t *testing.T) {
	files, s, stored := openWithoutLastBlock(t)
	files.FailReads(nil)
	must(t, files.SpoilSector(roundsFile, sizeOf(t, s.rounds)/disk.Align*disk.Align))
	for next := s.Latest().Header.Round + 1; next <= stored+10; next++ {
		must(t, s.Append(sample().Rounds[next]))
	}
	must(t, s.Unsure())
	if slices.Contains(files.Files(), waitingFile) {
		t.Error("rounds are still waiting")
	}
	files.Crash(nil)
	holds(t, open(t, files), stored+10)
}

func TestAnInspectionReadsTheRoundsThatWait(t *testing.T) {
	files, s, _ := openWithoutLastBlock(t)
	must(t, s.Append(sample().Rounds[s.Latest().Header.Round+1]))
	files.FailReads(nil)
	named := func() (names []string) {
		must(t, InspectEnd(files, math.MaxUint64, func(name string, _ error) { names = append(names, name) }))
		return names
	}
	if names := named(); names != nil {
		t.Fatalf("before any damage it names %v", names)
	}
	must(t, files.SpoilSector(waitingFile, 0))
	if names := named(); !slices.Contains(names, waitingFile) {
		t.Errorf("it names %v", names)
	}
}
