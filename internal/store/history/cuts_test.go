package history

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// smallRadix gives bases at multiples of 3 and 9, and whole cuts at multiples of 27.
func smallRadix(t *testing.T) {
	usual := CutRadix
	CutRadix = 3
	t.Cleanup(func() { CutRadix = usual })
}

// splitting returns 70 rounds after the sample's genesis. The shards double on a base, and between two.
func splitting() []chain.Round {
	c, rng := chaintest.New("history", proof.EmptyRoots(), 0), rand.New(rand.NewPCG(1, 6))
	for round := uint64(1); round <= 70; round++ {
		cut := chaintest.Move(c.Latest().Cut, 20, rng)
		if shards := len(cut); slices.Contains([]uint64{1, 2, 3, 36, 59}, round) {
			for i := shards - 1; i >= 0; i-- {
				born := proof.ShardCut{Shard: uint16(shards + i), First: cut[i].First + (cut[i].Last-cut[i].First)/2 + 1, Last: cut[i].Last}
				cut[i].Last = born.First - 1
				cut = slices.Insert(cut, i+1, born)
			}
		}
		c.AddCut(cut, c.Latest().Roots, 0)
	}
	return c.Rounds
}

// secondVersionFiles returns idle rounds as the releases that stored whole cuts did.
func secondVersionFiles(t *testing.T, rounds []chain.Round) *disk.Mem {
	var data []byte
	for _, r := range rounds {
		checkpoint, cut := r.Checkpoint().Append(nil), r.Cut.Append(nil)
		b := append([]byte{2}, make([]byte, 16)...)
		b = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(b, uint16(len(checkpoint))), uint16(len(cut)))
		b = slices.Concat(b, checkpoint, make([]byte, proof.MaxCheckpointSize-len(checkpoint)), cut)
		data = disk.AppendRecord(data, appendHashes(b, r.Frontier[shared(r.Header.Round):]))
	}
	files := disk.NewMem()
	must(t, disk.Replace(files, roundsFile, func(f disk.File) error {
		_, err := f.WriteAt(data, 0)
		return err
	}))
	return files
}

func contents(t *testing.T, f disk.File) []byte {
	data := make([]byte, sizeOf(t, f))
	_, err := f.ReadAt(data, 0)
	must(t, err)
	return data
}

// Each history starts with so many rounds in the second version, and goes on in this release.
func TestADamagedRecordCostsNoOtherCutAndIsReplacedInItsOwnVersion(t *testing.T) {
	smallRadix(t)
	rounds := splitting()
	for _, old := range []int{0, 1, 26, 27, 40, 70} {
		intact := secondVersionFiles(t, rounds[1:old+1])
		whole := open(t, intact)
		must(t, whole.Append(rounds...))
		if version := whole.view.Load().latest.version; old < 54 && version != recordVersion {
			t.Errorf("after %d old rounds, the file still grows in version %d", old, version)
		}
		for damaged := uint64(1); damaged <= 70; damaged++ {
			files := intact.Clone()
			must(t, files.FlipBit(roundsFile, 8*(startOf(t, whole, damaged)+100)))
			want := slices.Delete(slices.Clone(rounds), int(damaged), int(damaged)+1)[1:]
			var inspected []chain.Round
			problems := 0
			_, err := Inspect(files, rounds[0].Block, math.MaxUint64, func(r chain.Round) error {
				inspected = append(inspected, r)
				return nil
			}, func(string, error) { problems++ })
			if err != nil || problems != 1 || !slices.EqualFunc(inspected, want, func(a, b chain.Round) bool { return slices.Equal(a.Cut, b.Cut) }) {
				t.Fatalf("%d old, round %d damaged: an inspection found %d rounds and %d problems: %v", old, damaged, len(inspected), problems, err)
			}
			s := open(t, files)
			for _, r := range slices.Backward(want) {
				if got, err := s.Get(r.Header.Round); err != nil || !reflect.DeepEqual(got, r) {
					t.Fatalf("%d old, round %d damaged: round %d came back changed: %v", old, damaged, r.Header.Round, err)
				}
			}
			must(t, s.Repair(rounds[damaged]))
			must(t, s.Append(rounds[70]))
			if !bytes.Equal(contents(t, s.rounds), contents(t, whole.rounds)) || len(s.Damaged()) > 0 {
				t.Fatalf("%d old: mending round %d did not give the same file", old, damaged)
			}
		}
	}
}

func TestABaseThatIsLostWithAllItsCopiesIsNamedAndMended(t *testing.T) {
	smallRadix(t)
	rounds, files, lost := splitting(), disk.NewMem(), []uint64{27, 28, 30, 36}
	s := open(t, files)
	must(t, s.Append(rounds...))
	for _, round := range lost {
		must(t, files.FlipBit(roundsFile, 8*(startOf(t, s, round)+100)))
	}
	if _, err := s.Get(50); !isDamage(err) || !slices.Contains(s.Damaged(), 27) {
		t.Fatalf("a cut without its base gave %v, and rounds %v are to be fetched", err, s.Damaged())
	}
	if _, err := s.Consistency(50, 70); err != nil {
		t.Errorf("a proof, which needs no cut: %v", err)
	}
	must(t, s.Repair(rounds[27]))
	if got, err := s.Get(50); err != nil || !reflect.DeepEqual(got, rounds[50]) {
		t.Errorf("with its base mended: %v", err)
	}
}

func TestAShardAddsUnderAByteToARound(t *testing.T) {
	size := func(shards int) int64 {
		s := busyHistory(t, disk.NewMem(), shards, wholeEvery())
		before := sizeOf(t, s.rounds)
		appendBusy(t, s, 2*wholeEvery())
		return (sizeOf(t, s.rounds) - before) / int64(wholeEvery())
	}
	keepRoots(t, 1)
	if one, most := size(1), size(proof.Subtrees); most-one > 200 {
		t.Errorf("a round takes %d bytes with one shard, and %d with 256", one, most)
	}
}

// A record is replaced in place, so the same cut must always give the same code.
func TestACutsCodeIsFixed(t *testing.T) {
	base := proof.EvenCut(4)
	cut := slices.Clone(base)
	for i, index := range []uint64{10, 12, 9, 300} {
		cut[i].Index = index
	}
	// The median is 12, so the distances are 3, 0, 5 and 576. With a width of 2: 0.11 0.00 10.01 111111110.0010000.00
	if got, want := hex.EncodeToString(encodeCut(cut, base)), "8004"+"00ff"+"0c02"+"627fc400"; got != want {
		t.Errorf("the code is %s, want %s", got, want)
	}
}

func FuzzColumn(f *testing.F) {
	f.Add(uint64(0), uint64(0), uint64(0), []byte{0x80, 3, 1, 70, 0xff})
	f.Add(uint64(5), uint64(7), uint64(math.MaxUint64), []byte{0x80, 3})
	f.Add(uint64(0), uint64(0), uint64(1<<63), []byte{})
	f.Fuzz(func(t *testing.T, a, b, c uint64, junk []byte) {
		got := make([]uint64, 3)
		rest, ok := readColumn(append(appendColumn(nil, []uint64{a, b, c}), junk...), got)
		if !ok || !bytes.Equal(rest, junk) || !slices.Equal(got, []uint64{a, b, c}) {
			t.Errorf("read back %v", got)
		}
		if cut, err := cutCode(junk).decode(proof.EvenCut(3)); err == nil && cut.Check() != nil {
			t.Errorf("junk gave the cut %v", cut)
		}
	})
}
