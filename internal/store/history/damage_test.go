package history

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"

	"keelstone.example/keelstone/internal/sys/disk"
)

func guarded(files disk.FS) disk.FS { return disk.Guard(files, slog.New(slog.DiscardHandler)) }

func startOf(t *testing.T, s *Store, round uint64) int64 {
	t.Helper()
	offset, err := s.offset(s.view.Load(), round)
	must(t, err)
	return offset
}

// mend reads every round, gives the store each that it then asks for, and counts those.
func mend(t *testing.T, s *Store) (fetched int) {
	t.Helper()
	for s.Latest().Header.Round < last() {
		must(t, s.Append(sample().Rounds[s.Latest().Header.Round+1]))
		fetched++
	}
	for n := range last() + 1 {
		if _, err := s.Checkpoint(n); !isDamage(err) {
			must(t, err)
		}
	}
	for _, round := range s.Damaged() {
		must(t, s.Repair(sample().Rounds[round]))
		fetched++
	}
	if left := s.Damaged(); len(left) > 0 {
		t.Fatalf("rounds %v are still damaged", left)
	}
	return fetched
}

func TestAFlippedBitInAnyRecordCostsOnlyThatRecord(t *testing.T) {
	intact, whole := filled(t)
	// The first, an anchor, both handovers, each side of a page's end, the last anchor and the last but one.
	for _, round := range []uint64{1, 32, 40, 41, 256, 257, 600, 768, 769, 783, 784, last() - 1} {
		for _, within := range []int64{2, 8, 700} {
			for _, hasIndex := range []bool{true, false} {
				files := intact.Clone()
				must(t, files.FlipBit(roundsFile, 8*(startOf(t, whole, round)+within)))
				if !hasIndex {
					must(t, files.Remove(indexFile))
				}
				s := open(t, files)
				if got := s.Latest().Header.Round; got != last() {
					t.Fatalf("a bit in round %d took the latest back to %d", round, got)
				}
				if fetched := mend(t, s); fetched != 1 {
					t.Fatalf("a bit in round %d cost %d rounds", round, fetched)
				}
				if within == 2 {
					holds(t, s, last())
					inspectClean(t, files, last())
				}
			}
		}
	}
}

func TestABadSectorAnywhereCostsOnlyItsBlock(t *testing.T) {
	intact, whole := filled(t)
	const inABlock = 7 // records, whole or in part
	end := sizeOf(t, whole.rounds)
	places := map[string][]int64{
		roundsFile: {0, startOf(t, whole, 40), startOf(t, whole, 256), startOf(t, whole, 513), startOf(t, whole, 768), startOf(t, whole, 783), end - 5000, end - 1},
		indexFile:  {0, pageSize, 2*pageSize + 100},
	}
	for name, offsets := range places {
		for _, offset := range offsets {
			for _, when := range []string{"running", "stopped", "stopped, with no index"} {
				files := intact.Clone()
				s := open(t, guarded(files))
				must(t, files.SpoilSector(name, offset))
				if when == "stopped, with no index" {
					must(t, files.Remove(indexFile))
				}
				if when != "running" {
					files.Kill()
					s = open(t, guarded(files))
				}
				if fetched := mend(t, s); fetched > inABlock || name == indexFile && fetched > 0 {
					t.Fatalf("%s at %d, %s: it cost %d rounds", name, offset, when, fetched)
				}
				holds(t, s, last())
				files.Crash(nil)
				s = open(t, guarded(files))
				mend(t, s) // the latest round is read from memory, so its record may have waited until now
				holds(t, open(t, files), last())
			}
		}
	}
}

func TestHandoversStopShortOfADamagedOne(t *testing.T) {
	files, s := filled(t)
	must(t, files.FlipBit(roundsFile, 8*(startOf(t, s, 600)+100)))
	s = open(t, files)
	if got := s.Handovers(); len(got) != 1 || got[0].Round != 40 || !slices.Equal(s.Damaged(), []uint64{600}) {
		t.Fatalf("%d handovers, with rounds %v damaged", len(got), s.Damaged())
	}
	must(t, s.Repair(sample().Rounds[600]))
	holds(t, s, last())
}

func TestRoundsBeyondATornAppendComeBackOnceItIsFilled(t *testing.T) {
	files, s := filled(t)
	const torn = 775
	_, err := s.rounds.WriteAt(make([]byte, sectorSize), startOf(t, s, torn+1)/sectorSize*sectorSize-sectorSize)
	must(t, err)
	s.noteSynced(&view{tail: make([]int64, torn-5)}) // as it is until the append that has the zeros is synced
	s = open(t, files)
	if got := s.Latest().Header.Round; got >= torn || len(s.Damaged()) > 0 {
		t.Fatalf("the latest is round %d, and %v are called damaged", got, s.Damaged())
	}
	if fetched := mend(t, s); fetched > 2 {
		t.Fatalf("one sector cost %d rounds", fetched)
	}
	holds(t, s, last())
}

func TestRepairRefusesARivalOfTheDamagedRound(t *testing.T) {
	files, s := filled(t)
	must(t, files.FlipBit(roundsFile, 8*(startOf(t, s, 5)+100)))
	rival := sample().Rounds[5]
	rival.Header.Time++
	if err := s.Repair(rival); !errors.Is(err, ErrOtherRound) {
		t.Fatalf("a rival gave %v", err)
	}
	mend(t, s)
	holds(t, s, last())
}

func TestMuchDamageAtOnceCostsNoSoundRound(t *testing.T) {
	intact, _ := filled(t)
	for seed := range uint64(20) {
		rng, files := rand.New(rand.NewPCG(seed, 5)), intact.Clone()
		const flips = 60
		for range flips {
			files.FlipRandomBit(roundsFile, rng)
		}
		files.FlipRandomBit(indexFile, rng)
		s := open(t, files)
		if fetched := mend(t, s); fetched > flips {
			t.Fatalf("seed %d: %d bits cost %d rounds", seed, flips, fetched)
		}
		holds(t, s, last())
	}
}
