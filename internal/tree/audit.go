package tree

import (
	"fmt"
	"slices"

	"keelstone.example/keelstone/internal/tree/insert"
	"keelstone.example/keelstone/proof"
	"keelstone.example/keelstone/proof/witness"
)

const (
	// auditPageLeaves is about how many leaves one page scans.
	auditPageLeaves = 1 << 16

	// auditPageBytes is the size at which a page ends. One more piece of a tree
	// of the standard shape takes under 1 MiB, however deep its buckets lie.
	auditPageBytes = witness.MaxPageBytes / 2

	prefixesPerSubtree = 1 << 8
)

// Audit proves, from the stored leaves alone, that round To's tree is round
// From's plus inserts. It keeps nothing between pages, so any replica of the
// right shard can serve the next one. witness.Auditor checks the pages.
type Audit struct {
	Shape    proof.Shape
	From, To uint64
	Old, New *proof.Roots // of the two rounds

	// Scan returns about maxLeaves leaves with rounds from to to, in ID order: all
	// those of the 16-bit prefixes from start up to next, which is at least one.
	Scan func(start uint16, from, to uint64, maxLeaves int) (leaves []proof.Leaf, next int, err error)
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
		if at := insert.Widest(p.cursor); at.Depth == proof.TopDepth && a.Old[at.Start[0]] == a.New[at.Start[0]] {
			p.page = append(insert.AppendPiece(p.page, at.Depth, insert.WitnessPiece, nil), a.Old[at.Start[0]][:]...)
			p.pass(at)
		} else if err := p.addScan(); err != nil {
			return nil, next, false, err
		}
	}
	return p.page, p.cursor, p.done, nil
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

func prefixOf(id *proof.Hash) int { return int(id[0])<<8 | int(id[1]) }

// addScan scans once, and adds pieces until the scan, the subtree or the page ends.
func (p *pager) addScan() error {
	subtree, start := insert.At(&p.cursor, proof.TopDepth), prefixOf(&p.cursor)
	leaves, end, err := p.Scan(uint16(start), 0, p.To, auditPageLeaves)
	if err != nil {
		return fmt.Errorf("scanning subtree %d for an audit: %w", subtree.Start[0], err)
	}
	p.scanned += len(leaves)
	leaves = leaves[:subtree.Count(leaves)]
	if end <= start || insert.CheckLeaves(subtree, leaves, 0, p.To) != nil {
		return &DamageError{subtree.Start[0]}
	}
	end = min(end, prefixOf(&subtree.Start)+prefixesPerSubtree)
	for len(leaves) > 0 && insert.Less(&leaves[0].ID, &p.cursor) {
		leaves = leaves[1:]
	}
	for !p.done && prefixOf(&p.cursor) < end && len(p.page) < auditPageBytes {
		at := insert.Widest(p.cursor)
		for at.Depth < 16 && prefixOf(&at.Start)+1<<(16-at.Depth) > end || at.Count(leaves) > pieceLeaves {
			at.Depth++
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
	p.recorder.reset(0)
	p.walker.Build(at, p.old)
	p.walker.Run()
	fill(p.recorder.arena, p.recorder.blanks, p.walker)

	old := p.old
	p.writer.shape, p.writer.walker, p.writer.layers = p.Shape, p.walker, stack{{p.recorder.arena, p.recorder.pop()}}
	p.writer.open = func(bucket insert.Position) []proof.Leaf {
		for !bucket.Holds(&old[0].ID) {
			old = old[1:]
		}
		return slices.SortedFunc(slices.Values(old[:bucket.Count(old)]), proof.ChainOrder)
	}
	p.page = p.writer.write(insert.AppendPiece(p.page, at.Depth, insert.WitnessPiece, p.added), at.Depth, p.added)
}
