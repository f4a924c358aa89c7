package witness_test

import (
	"encoding/binary"
	"math"
	"slices"
	"testing"

	"keelstone.example/keelstone/internal/store/tree"
	"keelstone.example/keelstone/internal/store/tree/treetest"
	"keelstone.example/keelstone/proof"
	"keelstone.example/keelstone/proof/witness"
)

// audit is an honest audit of an example, whose subtree is cut into many pieces.
type audit struct {
	shape       proof.Shape
	from, to    proof.Header
	first, rest []byte // the pages of subtree 0 and of the others
}

func header(shape proof.Shape, round uint64, leaves []proof.Leaf) proof.Header {
	return proof.Header{Round: round, Root: treetest.Roots(shape, leaves).Root(), Leaves: uint64(len(leaves))}
}

func newAudit(t testing.TB, e example, from uint64) audit {
	store := new(treetest.Store)
	store.Add(slices.Concat(e.old, e.added)...)
	a := audit{shape: e.shape, from: header(e.shape, from, store.All(from)), to: header(e.shape, 3, store.All(3))}
	prover := tree.Audit{
		Shape: e.shape, From: from, To: 3, Scan: store.Pager(len(e.old) / 2),
		Old: treetest.Roots(e.shape, store.All(from)), New: treetest.Roots(e.shape, store.All(3)),
	}
	var err error
	a.first, _, _, err = prover.Page(proof.Hash{}, 0)
	if err != nil {
		t.Fatal(err)
	}
	a.rest, _, _, err = prover.Page(proof.Hash{1}, 255)
	if err != nil {
		t.Fatal(err)
	}
	return a
}

func (a audit) run(pages ...[]byte) error {
	auditor := witness.NewAuditor(a.shape, a.from, a.to)
	for _, page := range pages {
		if err := auditor.Add(page); err != nil {
			return err
		}
	}
	_, err := auditor.Finish()
	return err
}

func TestEveryAuditByteCounts(t *testing.T) {
	for _, shape := range treetest.Shapes[2:] {
		for from := range uint64(3) {
			a := newAudit(t, newExample(shape, 5), from)
			if err := a.run(a.first, a.rest); err != nil {
				t.Fatal(err)
			}
			for altered := range alterations(a.first) {
				if a.run(altered, a.rest) == nil {
					t.Fatalf("an altered page is accepted: %x", altered)
				}
			}
		}
	}
}

func TestAuditNeedsEveryPageOnce(t *testing.T) {
	a := newAudit(t, newExample(proof.Standard, 5), 1)
	for name, pages := range map[string][][]byte{
		"none":      nil,
		"no first":  {a.rest},
		"no last":   {a.first},
		"swapped":   {a.rest, a.first},
		"repeated":  {a.first, a.first, a.rest},
		"again":     {a.first, a.rest, a.first, a.rest},
		"oversized": {append(slices.Clone(a.first), make([]byte, witness.MaxPageBytes)...), a.rest},
	} {
		if a.run(pages...) == nil {
			t.Errorf("%s: accepted", name)
		}
	}
}

func TestAuditIsBoundToItsHeaders(t *testing.T) {
	for name, alter := range map[string]func(*audit){
		"old root":      func(a *audit) { a.from.Root[0]++ },
		"new root":      func(a *audit) { a.to.Root[0]++ },
		"count":         func(a *audit) { a.to.Leaves++ },
		"network":       func(a *audit) { a.to.Network[0]++ },
		"later start":   func(a *audit) { a.from.Round++ },
		"earlier end":   func(a *audit) { a.to.Round-- },
		"backwards":     func(a *audit) { a.from, a.to = a.to, a.from },
		"the very last": func(a *audit) { a.from.Round, a.to.Round = math.MaxUint64, math.MaxUint64 },
	} {
		a := newAudit(t, newExample(proof.Standard, 5), 1)
		alter(&a)
		if a.run(a.first, a.rest) == nil {
			t.Errorf("%s: accepted", name)
		}
	}
}

// The later root really is the earlier plus one leaf, but the leaf's round lies
// outside the audit's: no history of rounds gives such a pair of roots.
func TestAuditChecksTheRoundRange(t *testing.T) {
	e := newExample(proof.Standard, 0)
	rest := newAudit(t, e, 0).rest
	for round, ok := range map[uint64]bool{0: false, 4: false, 5: true, 7: true, 8: false} {
		added := []proof.Leaf{{Round: round}}
		a := audit{shape: e.shape, from: header(e.shape, 4, nil), to: header(e.shape, 7, added)}
		for kind, tail := range [][]byte{{0}, nil} { // an empty bucket's witness, or a plain piece
			page := binary.BigEndian.AppendUint32(append(append([]byte{1}, make([]byte, 32)...), 8, byte(kind)), 1)
			if err := a.run(append(appendLeaves(page, added), tail...), rest); (err == nil) != ok {
				t.Errorf("a leaf of round %d in a piece of kind %d: %v", round, kind, err)
			}
		}
	}
}

func FuzzAuditor(f *testing.F) {
	var audits []audit
	for _, shape := range treetest.Shapes {
		a := newAudit(f, newExample(shape, 4), 1)
		f.Add(uint8(len(audits)), a.first)
		a.to.Root = header(shape, 3, newExample(shape, 5).old).Root // not a descendant
		audits = append(audits, a)
	}
	f.Fuzz(func(t *testing.T, which uint8, page []byte) {
		if a := audits[int(which)%len(audits)]; a.run(page, a.rest) == nil {
			t.Fatal("an audit joins two unrelated trees")
		}
	})
}
