package history

import (
	"errors"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"testing"

	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// sample spans three index pages, with busy rounds, idle spells and two handovers. Its twelve shards move in the busy rounds.
var sample = sync.OnceValue(func() *chaintest.Chain {
	c, rng := chaintest.New("history", proof.EmptyRoots(), 0), rand.New(rand.NewPCG(1, 7))
	for round := 1; round <= 3*pageRounds+20; round++ {
		switch {
		case round == 2:
			c.AddCut(proof.EvenCut(12), c.Latest().Roots, 0)
		case round == 40 || round == 600:
			c.HandOver(chaintest.NewKeys(chaintest.Hash(round).String()))
		case round%5 < 2 && round > 3:
			roots := *c.Latest().Roots
			roots[round%256] = chaintest.Hash(round)
			c.AddCut(chaintest.Move(c.Latest().Cut, 20, rng), &roots, c.Latest().Header.Leaves+1)
		default:
			c.Idle()
		}
	}
	return c
})

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(t testing.TB, files disk.FS) *Store {
	t.Helper()
	s, err := Open(files, sample().Rounds[0].Block)
	must(t, err)
	return s
}

func filled(t testing.TB) (*disk.Mem, *Store) {
	files := disk.NewMem()
	s := open(t, files)
	must(t, s.Append(sample().Rounds...))
	return files, s
}

// holds checks that s has exactly the sample's rounds up to latest.
func holds(t *testing.T, s *Store, latest uint64) {
	t.Helper()
	rounds := sample().Rounds[:latest+1]
	if got := s.Latest(); !reflect.DeepEqual(got, rounds[latest]) {
		t.Fatalf("latest is round %d, want the sample's round %d", got.Header.Round, latest)
	}
	var handovers []proof.Handover
	for n, want := range rounds {
		if got, err := s.Get(uint64(n)); err != nil || !reflect.DeepEqual(got.Checkpoint(), want.Checkpoint()) ||
			*got.Roots != *want.Roots || !slices.Equal(got.Frontier, want.Frontier) || !slices.Equal(got.Cut, want.Cut) {
			t.Fatalf("round %d came back changed: %v", n, err)
		}
		if h, ok := want.Handover(); ok {
			handovers = append(handovers, h)
		}
	}
	if !reflect.DeepEqual(s.Handovers(), handovers) {
		t.Fatalf("%d handovers, want %d", len(s.Handovers()), len(handovers))
	}
	if _, err := s.Get(latest + 1); !errors.Is(err, ErrNotYet) {
		t.Fatalf("the round after the latest: %v", err)
	}
}

func last() uint64 { return sample().Latest().Header.Round }

func TestRoundsSurviveReopening(t *testing.T) {
	files, s := filled(t)
	holds(t, s, last())
	files.Crash(nil) // loses the unsynced index
	holds(t, open(t, files), last())
	files.Kill()
	s = open(t, files)
	holds(t, s, last())
	if n := len(s.view.Load().tail); n >= pageRounds {
		t.Errorf("%d offsets are in memory", n)
	}
}

func TestAppendRefusesGapsAndForks(t *testing.T) {
	rounds := sample().Rounds
	s := open(t, disk.NewMem())
	must(t, s.Append(rounds[1:5]...))
	fork := rounds[3]
	fork.Header.Time++
	for name, r := range map[string]chain.Round{"gap": rounds[6], "fork": fork} {
		if s.Append(r) == nil {
			t.Errorf("a %s was stored", name)
		}
	}
	holds(t, s, 4)
}

func TestOpenRefusesAnotherNetwork(t *testing.T) {
	files, _ := filled(t)
	if _, err := Open(files, chaintest.New("other", proof.EmptyRoots(), 0).Latest().Block); err == nil {
		t.Fatal("opened another network's history")
	}
	holds(t, open(t, files), last())
}

func TestConsistency(t *testing.T) {
	_, s := filled(t)
	verifier := proof.NewVerifier(sample().Network)
	must(t, verifier.Learn(s.Handovers()...))
	check := func(from, to uint64) {
		got, err := s.Consistency(from, to)
		must(t, err)
		if !reflect.DeepEqual(got, sample().Consistency(from, to)) {
			t.Fatalf("%d to %d is not RFC 6962's path", from, to)
		}
		if handover, finished := verifier.Handover(got.To.Epoch); finished {
			path, err := s.Consistency(to, handover.Round)
			must(t, err)
			got.HistoryPath = path.Path
		}
		must(t, verifier.VerifyConsistency(got))
	}
	for to := range uint64(35) {
		for from := range to + 1 {
			check(from, to)
		}
	}
	rng := rand.New(rand.NewPCG(1, 1))
	for range 200 {
		to := rng.Uint64N(last() + 1)
		check(rng.Uint64N(to+1), to)
	}
	if _, err := s.Consistency(2, 1); err == nil {
		t.Error("proved that round 1 descends from round 2")
	}
}

// Power fails at a random operation, again and again, while rounds are
// appended. What was acknowledged must be there.
func TestPowerLoss(t *testing.T) {
	rounds := sample().Rounds
	for seed := range uint64(8) {
		rng := rand.New(rand.NewPCG(seed, 2))
		files := disk.NewMem()
		for acknowledged := uint64(0); acknowledged < last(); {
			s := open(t, files)
			if got := s.Latest().Header.Round; got < acknowledged {
				t.Fatalf("seed %d: round %d was acknowledged, and %d is the latest", seed, acknowledged, got)
			}
			left := rng.IntN(20)
			files.SetHook(func(op disk.Op, _ string) error {
				if op.Mutates() {
					left--
				}
				if left < 0 {
					return disk.ErrInjected
				}
				return nil
			})
			for err := error(nil); err == nil && acknowledged < last(); {
				next := s.Latest().Header.Round + 1
				err = s.Append(rounds[next:min(next+1+rng.Uint64N(30), last()+1)]...)
				if err == nil {
					acknowledged = s.Latest().Header.Round
				}
			}
			files.SetHook(nil)
			files.Crash(rng)
		}
		holds(t, open(t, files), last())
	}
}

func TestFullDiskThenRoom(t *testing.T) {
	files := disk.NewMem()
	s := open(t, files)
	files.SetFull(true)
	if err := s.Append(sample().Rounds[1]); !errors.Is(err, disk.ErrFull) {
		t.Fatalf("append to a full disk: %v", err)
	}
	holds(t, s, 0)
	files.SetFull(false)
	must(t, s.Append(sample().Rounds[1]))
	holds(t, s, 1)
}

func TestFailedSyncIsNotRetried(t *testing.T) {
	files := disk.NewMem()
	s := open(t, files)
	files.FailSyncs(true)
	first := s.Append(sample().Rounds[1])
	files.FailSyncs(false)
	files.SetHook(func(op disk.Op, name string) error {
		if op.Mutates() {
			t.Errorf("%s of %s after a failed sync", op, name)
		}
		return nil
	})
	if first == nil || s.Append(sample().Rounds[1]) == nil {
		t.Fatal("an append succeeded after a failed sync")
	}
	holds(t, s, 0)
}

// A later release's record must stop the node, and not be repaired as if it were damage.
func TestARecordOfAnotherVersionIsNotDamage(t *testing.T) {
	payload, _, err := disk.ReadRecord(record{Round: sample().Rounds[0]}.child(sample().Rounds[1], recordVersion).append(nil))
	must(t, err)
	if _, err := parseRecord(append(slices.Clone(payload), make([]byte, proof.HashSize)...)); !isDamage(err) {
		t.Errorf("a record with a hash too many gave %v", err)
	}
	payload[0]++
	if _, err := parseRecord(payload); err == nil || isDamage(err) {
		t.Errorf("a record of the next version gave %v", err)
	}
}

func TestAnIndexPageInAnothersPlaceIsDamage(t *testing.T) {
	_, s := filled(t)
	page := make([]byte, pageSize)
	_, err := s.index.ReadAt(page, 0)
	must(t, err)
	_, err = s.index.WriteAt(page, pageSize)
	must(t, err)
	if _, err := s.readPage(1); !isDamage(err) {
		t.Errorf("the misplaced page gave %v", err)
	}
}

// A flipped bit, met while running or at a restart, is never served, and the
// store is whole again once a peer's rounds are offered.
func TestFlippedBits(t *testing.T) {
	intact, _ := filled(t)
	for seed := range uint64(40) {
		rng := rand.New(rand.NewPCG(seed, 3))
		files := intact.Clone()
		s := open(t, files)
		files.FlipRandomBit([]string{roundsFile, roundsFile, indexFile}[seed%3], rng)
		if seed%2 == 0 {
			files.Kill()
			s = open(t, files)
		}
		for n := range s.Latest().Header.Round + 1 {
			_, err := s.Get(n)
			if damage := new(DamageError); errors.As(err, &damage) && errors.Is(err, disk.ErrCorrupt) {
				err = s.Repair(sample().Rounds[damage.Round])
			}
			must(t, err)
		}
		must(t, s.Append(sample().Rounds[s.Latest().Header.Round+1:]...))
		holds(t, s, last())
	}
}

func TestRepairTakesACopyWithOtherVotes(t *testing.T) {
	files, s := filled(t)
	offset, err := s.offset(s.view.Load(), 5)
	must(t, err)
	must(t, files.FlipBit(roundsFile, offset*8+300))
	if s.Repair(chaintest.New("other", proof.EmptyRoots(), 0).Idle()) == nil {
		t.Error("repaired with another network's round")
	}
	copied := sample().Rounds[5]
	copied.Certificate = chaintest.NewKeys("history").Sign(copied.Header, 0, 1, 2, 3, 4, 5, 6).Certificate
	must(t, s.Repair(copied))
	if got, err := s.Get(5); err != nil || len(got.Certificate.Votes) != 7 {
		t.Fatalf("round 5 after repair: %v", err)
	}
	_, err = s.Get(6)
	must(t, err)
}

func FuzzRecord(f *testing.F) {
	rec := record{Round: sample().Rounds[0]}
	for _, r := range sample().Rounds[1:42] {
		rec = rec.child(r, recordVersion)
		f.Add(rec.append(nil)[disk.RecordHeader:])
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		rec, err := parseRecord(b)
		if err != nil {
			return
		}
		again, err := parseRecord(rec.append(nil)[disk.RecordHeader:])
		if err != nil || !reflect.DeepEqual(again, rec) {
			t.Fatalf("the record does not survive being written again: %v", err)
		}
	})
}
