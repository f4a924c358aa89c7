package history

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

func keepRoots(t *testing.T, n uint64) {
	usual := KeptRoots
	KeptRoots = n
	t.Cleanup(func() { KeptRoots = usual })
}

func sizeOf(t *testing.T, f disk.File) int64 {
	size, err := f.Size()
	must(t, err)
	return size
}

func TestOldRoundsAreThinAndStillProveConsistency(t *testing.T) {
	keepRoots(t, 10)
	files, _ := filled(t)
	files.Crash(nil)
	s := open(t, files)
	if size := sizeOf(t, s.roots); size != 10*slotSize {
		t.Errorf("the roots take %d bytes", size)
	}
	if each := sizeOf(t, s.rounds) / int64(last()); each > 850 {
		t.Errorf("a round takes %d bytes", each)
	}
	var thin []chain.Round
	for _, want := range sample().Rounds {
		n := want.Header.Round
		got, err := s.Get(n)
		must(t, err)
		if n > 4 && n < last()-30 { // the first few have the genesis's roots
			want.Roots = nil
		} else if got.Thin() && n < last()-20 {
			want.Roots = nil
		}
		if !reflect.DeepEqual(got, want) {
			t.Fatalf("round %d came back changed; thin: %v", n, got.Thin())
		}
		c, err := s.Consistency(n, last())
		if err != nil || !reflect.DeepEqual(c, sample().Consistency(n, last())) {
			t.Fatalf("the proof from round %d is wrong: %v", n, err)
		}
		thin = append(thin, got)
	}

	rebuilt := open(t, disk.NewMem())
	must(t, rebuilt.Append(thin...))
	if !reflect.DeepEqual(rebuilt.Latest(), sample().Latest()) {
		t.Error("a history that was copied from thin rounds ends differently")
	}
	inspectClean(t, files, last())
}

func inspectClean(t *testing.T, files disk.FS, want uint64) {
	t.Helper()
	var latest chain.Round
	_, err := Inspect(files, sample().Rounds[0].Block, math.MaxUint64, func(r chain.Round) error {
		latest = r
		return nil
	}, func(_ string, problem error) { t.Error(problem) })
	if err != nil || !reflect.DeepEqual(latest, sample().Rounds[want]) {
		t.Errorf("an inspection ends at round %d: %v", latest.Header.Round, err)
	}
}

func TestDamagedRootsAreNeverServedAndTheLatestAreRepaired(t *testing.T) {
	files, s := filled(t)
	must(t, files.FlipBit(RootsFile, (slotAt(s.view.Load().latest.changes)+100)*8))
	files.Kill()
	s = open(t, files)
	if !s.Latest().Thin() {
		t.Fatal("damaged roots were served")
	}
	must(t, s.Repair(sample().Latest()))
	files.Crash(nil)
	holds(t, open(t, files), last())
}

// firstVersionFiles returns the sample as the first release stored it, and each round's offset.
func firstVersionFiles(t *testing.T) (*disk.Mem, []int) {
	var data []byte
	var roots, handover uint64
	offsets := []int{0}
	for i, r := range sample().Rounds[1:] {
		parent := sample().Rounds[i]
		if r.Header.Root != parent.Header.Root {
			roots = r.Header.Round
		}
		if parent.Next != nil {
			handover = parent.Header.Round
		}
		checkpoint, cut := r.Checkpoint().Append(nil), r.Cut.Append(nil)
		b := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte{1}, roots), handover)
		b = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(b, uint16(len(checkpoint))), uint16(len(cut)))
		b = appendHashes(slices.Concat(b, checkpoint, make([]byte, proof.MaxCheckpointSize-len(checkpoint)), cut), r.Frontier)
		if r.Next != nil {
			b = r.Next.Append(b)
		}
		if roots == r.Header.Round {
			b = appendHashes(b, r.Roots[:])
		}
		offsets, data = append(offsets, len(data)), disk.AppendRecord(data, b)
	}
	files := disk.NewMem()
	must(t, disk.Replace(files, roundsFile, func(f disk.File) error {
		_, err := f.WriteAt(data, 0)
		return err
	}))
	return files, offsets
}

func TestTheFirstVersionMigratesThroughPowerLoss(t *testing.T) {
	released, _ := firstVersionFiles(t)
	inspectClean(t, released, last())
	for failAt, finished := 0, false; !finished; failAt++ {
		files, left := released.Clone(), failAt
		files.SetHook(func(op disk.Op, name string) error {
			if op.Mutates() && (op != disk.OpWrite || name != RootsFile) {
				left--
			}
			if left < 0 {
				return disk.ErrInjected
			}
			return nil
		})
		_, err := Open(files, sample().Rounds[0].Block)
		finished = err == nil
		files.SetHook(nil)
		files.Crash(rand.New(rand.NewPCG(uint64(failAt), 4)))
		holds(t, open(t, files), last())
		if names := files.Files(); !slices.Equal(names, []string{RootsFile, SplitsFile, roundsFile, indexFile, syncedFile}) {
			t.Fatalf("the files are %v", names)
		}
	}
}

func TestADamagedFirstVersionIsSetAside(t *testing.T) {
	files, offsets := firstVersionFiles(t)
	must(t, files.FlipBit(roundsFile, int64(offsets[300]+50)*8))
	holds(t, open(t, files), 299)
	if !slices.Contains(files.Files(), setAsideFile) {
		t.Error("the rounds after the damage are gone")
	}
}
