package tree

import (
	"fmt"
	"slices"

	"keelstone.example/keelstone/internal/crypto/insert"
	"keelstone.example/keelstone/proof"
	"keelstone.example/keelstone/proof/witness"
)

const (
	// auditPageLeaves is about how many leaves one page scans.
	auditPageLeaves = 1 << 16

	// auditPageBytes is the size at which a page ends. One more piece of a tree
	// of the standard shape takes under 1 MiB, however deep its buckets lie.
	auditPageBytes = witness.MaxPageBytes / 2
)

// Audit proves, from the stored leaves alone, that round To's tree is round
// From's plus inserts. It keeps nothing between pages, so any replica of the
// right shard can serve the next one. witness.Auditor checks the pages.
type Audit struct {
	Shape    proof.Shape
	From, To uint64
	Old, New *proof.Roots // of the two rounds. If either is nil, unchanged subtrees are read too

	// Scan returns up to maxLeaves leaves with rounds from to to, in ID order: all
	// those from start up to next. They are at least two, unless next is the start
	// of another subtree.
	Scan func(start proof.Hash, from, to uint64, maxLeaves int) (leaves []proof.Leaf, next proof.Hash, err error)
}

// Page returns the page that starts at cursor, which is zero for the first, and
// goes no further than subtree last. done says that it covers the last ID of
// subtree 255; otherwise next is the following page's cursor.
func (a *Audit) Page(cursor proof.Hash, last uint8) (page []byte, next proof.Hash, done bool, err error) {
	if cursor[0] > last {
		return nil, next, false, ErrOutOfRange
	}
	if a.From > a.To || insert.Widest(cursor).Depth > proof.MaxDepth {
		return nil, next, false, fmt.Errorf("tree: no audit from round %d to round %d has the cursor %s", a.From, a.To, cursor)
	}
	p := &pager{Audit: a, cursor: cursor, walker: insert.NewWalker(a.Shape)}
	defer p.walker.Release()
	p.page = append([]byte{insert.Version}, cursor[:]...)
	for !p.done && p.cursor[0] <= last && len(p.page) < auditPageBytes && p.scanned < auditPageLeaves {
		if at := insert.Widest(p.cursor); at.Depth == proof.TopDepth && a.unchanged(at.Start[0]) {
			p.page = append(insert.AppendPiece(p.page, at.Depth, insert.WitnessPiece, nil), a.Old[at.Start[0]][:]...)
			p.pass(at)
		} else if err := p.addScan(); err != nil {
			return nil, next, false, err
		}
	}
	return p.page, p.cursor, p.done, nil
}

func (a *Audit) unchanged(subtree uint8) bool {
	return a.Old != nil && a.New != nil && a.Old[subtree] == a.New[subtree]
}

// pager writes one page.
type pager struct {
	*Audit
	page    []byte
	cursor  proof.Hash
	done    bool
	scanned int

	walker     *insert.Walker
	recorder   recorder
	writer     witnessWriter
	old, added []proof.Leaf
}

func (p *pager) pass(at insert.Position) {
	p.cursor = at.End()
	p.done = p.cursor.IsZero()
}

// addScan scans once, and adds pieces until the scan, the subtree or the page ends.
func (p *pager) addScan() error {
	subtree := insert.At(&p.cursor, proof.TopDepth)
	leaves, end, err := p.Scan(p.cursor, 0, p.To, auditPageLeaves)
	if err != nil {
		return fmt.Errorf("scanning subtree %d for an audit: %w", subtree.Start[0], err)
	}
	p.scanned += len(leaves)
	// A scan that stops inside the subtree must have got somewhere.
	advanced := len(leaves) >= 2 && insert.Less(&leaves[len(leaves)-1].ID, &end)
	if insert.CheckLeaves(subtree, leaves, 0, p.To) != nil || subtree.Holds(&end) && !advanced {
		return &DamageError{subtree.Start[0]}
	}
	for first := true; !p.done && subtree.Holds(&p.cursor) && len(p.page) < auditPageBytes; first = false {
		// A position that reaches past the scan is left to the next, if this one has made progress.
		at := insert.Widest(p.cursor)
		for at.Count(leaves) > pieceLeaves || first && at.Holds(&end) {
			at.Depth++
		}
		if at.Holds(&end) {
			break
		}
		n := at.Count(leaves)
		p.addPiece(at, leaves[:n])
		p.pass(at)
		leaves = leaves[n:]
	}
	return nil
}

func (p *pager) addPiece(at insert.Position, leaves []proof.Leaf) {
	p.old, p.added = insert.ByAge(p.old[:0], p.added[:0], leaves, p.From)
	if at.Depth > proof.TopDepth && len(p.old) <= p.Shape.Capacity(at.Start[0]) {
		p.page = insert.AppendPiece(p.page, at.Depth, insert.PlainPiece, leaves)
		return
	}
	// The piece is a position of the old tree. Build that, and write its witness.
	p.walker.Reset()
	p.walker.Recorder = &p.recorder
	p.recorder.reset()
	p.walker.Build(at, p.old)
	p.walker.Run()
	fill(p.recorder.arena, p.recorder.blanks, p.walker)

	old := p.old
	p.writer.shape, p.writer.walker, p.writer.layers = p.Shape, p.walker, stack{{p.recorder.arena, p.recorder.pop()}}
	p.page = p.writer.write(insert.AppendPiece(p.page, at.Depth, insert.WitnessPiece, p.added), at.Depth, p.added)
	p.writer.show(p.page, func(bucket insert.Position) []proof.Leaf {
		for !bucket.Holds(&old[0].ID) {
			old = old[1:]
		}
		return slices.SortedFunc(slices.Values(old[:bucket.Count(old)]), proof.ChainOrder)
	})
}
