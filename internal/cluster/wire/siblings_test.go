package wire

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
)

// answersOf has a message of proofs of random states, with a few other answers among them.
func answersOf(t testing.TB, rng *rand.Rand, round byte, depth, count int) (head, bulk []byte) {
	m := new(Answers)
	for range count {
		body, path := []byte{1, byte(depth)}, rng.Uint64()
		for level := range depth {
			sibling := sha256.Sum256(binary.BigEndian.AppendUint64([]byte{round, byte(level)}, path>>max(63-level, 0)))
			body = append(body, sibling[:]...)
		}
		m.Data = AppendAnswer(m.Data, path, Bound+Kind(path%5), append(body, make([]byte, path%200)...))
		if path%16 == 0 {
			m.Data = AppendAnswer(m.Data, path, Kind(rng.IntN(12)), body[:rng.IntN(len(body))])
		}
	}
	head, bulk, err := Encode(m)
	if err != nil {
		t.Fatal(err)
	}
	return head, bulk
}

// carry returns how many bytes the packing saved.
func carry(t *testing.T, from, to *Siblings, head, bulk []byte, now time.Time) int {
	t.Helper()
	packedHead, packed := from.Pack(head, bulk, now)
	gotHead, got, err := to.Unpack(roster.Aggregator, packedHead, packed)
	if err != nil || !bytes.Equal(gotHead, head) || !bytes.Equal(got, bulk) {
		t.Fatalf("the message has changed on its way (%v)", err)
	}
	return len(head) + len(bulk) - len(packedHead) - len(packed)
}

func TestARoundsProofsSendTheirUpperSiblingsAboutOnce(t *testing.T) {
	var from, to Siblings
	rng, now := rand.New(rand.NewPCG(1, 1)), time.Unix(0, 0)
	const messages, each = 200, 150
	for round := range byte(3) {
		saved := 0
		for range messages {
			head, bulk := answersOf(t, rng, round, 22, each)
			saved += carry(t, &from, &to, head, bulk, now)
		}
		// Of 30,000 paths, each shares about 13.8 levels with an earlier one.
		if now = now.Add(time.Second + 1); round > 0 && saved/(messages*each) < 9*32 {
			t.Errorf("round %d saves %d bytes a proof", round, saved/(messages*each))
		}
	}
}

func TestAnyAnswersSurviveTheirPacking(t *testing.T) {
	var from, to Siblings
	rng, now := rand.New(rand.NewPCG(2, 2)), time.Unix(0, 0)
	for range 300 {
		head, bulk := answersOf(t, rng, byte(rng.IntN(2)), []int{0, 1, 8, 33, 255}[rng.IntN(5)], rng.IntN(200))
		if rng.IntN(10) == 0 {
			bulk = bulk[:len(bulk)/2]
		}
		now = now.Add(time.Duration(rng.IntN(300)) * time.Millisecond)
		carry(t, &from, &to, head, bulk, now)
	}
}

func TestAQuietLinkKeepsNoTable(t *testing.T) {
	var from, to Siblings
	rng := rand.New(rand.NewPCG(3, 3))
	for second := range int64(100) {
		head, bulk := answersOf(t, rng, 0, 22, 20)
		carry(t, &from, &to, head, bulk, time.Unix(second, 0))
	}
	if from.table != nil || to.table != nil {
		t.Error("it has one")
	}
}

func FuzzUnpack(f *testing.F) {
	head, bulk := answersOf(f, rand.New(rand.NewPCG(4, 4)), 0, 9, 64)
	head, bulk = new(Siblings).Pack(head, bulk, time.Unix(0, 0))
	if _, _, err := new(Siblings).Unpack(roster.Gateway, head, bulk); err == nil {
		f.Fatal("a gateway may make a replica keep a table")
	}
	for cut := range 400 {
		spoiled := slices.Clone(bulk)
		spoiled[cut] ^= 0xff
		f.Add(head, bulk[:cut])
		f.Add(head, spoiled)
	}
	f.Fuzz(func(t *testing.T, head, bulk []byte) {
		if _, data, err := new(Siblings).Unpack(roster.Aggregator, head, bulk); err == nil && len(data) > maxGrowth*len(bulk) {
			t.Fatalf("%d bytes grew to %d", len(bulk), len(data))
		}
	})
}

func BenchmarkSiblings(b *testing.B) {
	var from, to Siblings
	var heads, bulks [200][]byte
	for i := range bulks {
		heads[i], bulks[i] = answersOf(b, rand.New(rand.NewPCG(uint64(i), 0)), byte(i/100), 22, 150)
	}
	for i := 0; b.Loop(); i++ {
		head, bulk := from.Pack(heads[i%len(heads)], bulks[i%len(heads)], time.Unix(0, 0))
		if _, _, err := to.Unpack(roster.Aggregator, head, bulk); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N)/150, "ns/proof")
}
