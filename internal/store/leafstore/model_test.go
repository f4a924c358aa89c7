package leafstore

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// The tests use the last few subtrees, so that prefixes reach 0xffffff.
const firstSubtree, lastSubtree = 253, 255

// model is the truth: every round's leaves, each sorted. Round 0 is the genesis.
type model [][]proof.Leaf

func byID(a, b proof.Leaf) int { return bytes.Compare(a.ID[:], b.ID[:]) }

func newRand(seed uint64) *rand.Rand { return rand.New(rand.NewPCG(seed, 0)) }

// newModel draws rounds of uneven sizes. A quarter of the IDs are ground to
// share a prefix of 2, 5 or 9 bytes.
func newModel(seed uint64, genesis, rounds, perRound int) model {
	rng := newRand(seed)
	m := make(model, rounds+1)
	for round := range m {
		n := genesis
		if round > 0 {
			n = max(0, rng.IntN(5*perRound/2+1)-perRound/2)
		}
		for range n {
			leaf := proof.Leaf{Round: uint64(round)}
			for i := range leaf.ID {
				leaf.ID[i], leaf.Payload[i] = byte(rng.Uint32()), byte(rng.Uint32())
			}
			leaf.ID[0] = firstSubtree + byte(rng.IntN(lastSubtree-firstSubtree+1))
			if rng.IntN(4) == 0 {
				copy(leaf.ID[:], bytes.Repeat([]byte{0xff}, []int{2, 5, 9}[rng.IntN(3)]))
			}
			m[round] = append(m[round], leaf)
		}
		slices.SortFunc(m[round], byID)
	}
	return m
}

func (m model) last() uint64 { return uint64(len(m) - 1) }

func (m model) leaves(subtree uint8, from, to uint64) (leaves []proof.Leaf) {
	for round := from; round <= to; round++ {
		for _, leaf := range m[round] {
			if leaf.ID[0] == subtree {
				leaves = append(leaves, leaf)
			}
		}
	}
	slices.SortFunc(leaves, byID)
	return leaves
}

// scanner is a source for FillFrom.
func (m model) scanner(from, to uint64) func(uint8, func([]proof.Leaf) error) error {
	return func(subtree uint8, visit func([]proof.Leaf) error) error { return visit(m.leaves(subtree, from, to)) }
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(t testing.TB, fs disk.FS, options Options) *Store {
	t.Helper()
	s, err := Open(fs, options)
	must(t, err)
	t.Cleanup(func() { s.Close() })
	return s
}

// filled returns a store that holds the model's genesis.
func (m model) filled(t testing.TB, fs disk.FS, options Options) *Store {
	t.Helper()
	s := open(t, fs, options)
	must(t, s.FillFrom(firstSubtree, lastSubtree, 0, m.scanner(0, 0)))
	return s
}

// play appends and maintains the rounds from to to.
func (m model) play(t testing.TB, s *Store, from, to uint64) {
	t.Helper()
	for round := from; round <= to; round++ {
		must(t, s.Append(firstSubtree, lastSubtree, round, m[round]))
		must(t, s.Maintain())
	}
}

func scanAll(s *Store, subtree uint8, from, to uint64) (leaves []proof.Leaf, err error) {
	err = s.Scan(subtree, from, to, func(batch []proof.Leaf) error {
		leaves = append(leaves, batch...)
		return nil
	})
	return leaves, err
}

// checkSubtree compares all that the store can read of a subtree with the model.
func (m model) checkSubtree(t testing.TB, s *Store, subtree uint8) {
	t.Helper()
	head, ok := s.Head(subtree)
	if !ok {
		t.Fatalf("subtree %d is not held", subtree)
	}
	got, err := scanAll(s, subtree, 0, head)
	must(t, err)
	if want := m.leaves(subtree, 0, head); !slices.Equal(got, want) {
		t.Fatalf("subtree %d at round %d: scanned %d leaves, which differ from the model's %d", subtree, head, len(got), len(want))
	}
}

func (m model) checkAt(t testing.TB, s *Store, round uint64) {
	t.Helper()
	for i := firstSubtree; i <= lastSubtree; i++ {
		if head, _ := s.Head(uint8(i)); head != round {
			t.Fatalf("subtree %d is at round %d, want %d", i, head, round)
		}
		m.checkSubtree(t, s, uint8(i))
	}
}

// checkNoLeak checks that the used blocks are exactly those the store names.
func checkNoLeak(t testing.TB, s *Store) {
	t.Helper()
	must(t, s.Flush())
	named := make([]bool, len(s.space.used))
	mark := func(blocks []uint32) {
		for _, b := range blocks {
			if named[b] {
				t.Fatalf("block %d is named twice", b)
			}
			named[b] = true
		}
	}
	mark(s.journal.blocks)
	for _, r := range s.unfinished() {
		for _, piece := range r.out.pieces {
			mark(piece.run.blocks)
		}
	}
	for p := range s.partitions() {
		for _, r := range []*run{p.base, p.delta} {
			if r != nil {
				mark(r.blocks)
			}
		}
	}
	if !slices.Equal(named, s.space.used) {
		t.Fatalf("blocks named %v, but used %v", named, s.space.used)
	}
}
