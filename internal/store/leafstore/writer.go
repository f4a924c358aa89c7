package leafstore

import (
	"errors"
	"math"
	"slices"

	"keelstone.example/keelstone/proof"
)

var errDisorder = errors.New("leaves repeat, are out of ID order or lie outside their subtree")

// leafWriter packs leaves into the pages of an extent.
type leafWriter struct {
	pageWriter
	waiting []proof.Leaf
	fences  []uint32 // one for each page written
}

func newLeafWriter(sp *space, sc *scratch) leafWriter {
	return leafWriter{pageWriter: pageWriter{space: sp, buf: sc.pages(sp.blockPages)}, waiting: sc.batch()}
}

func (w *leafWriter) add(leaves []proof.Leaf) error {
	for len(leaves) > 0 {
		n := min(len(leaves), cap(w.waiting)-len(w.waiting))
		w.waiting, leaves = append(w.waiting, leaves[:n]...), leaves[n:]
		if err := w.pack(maxPageLeaves); err != nil {
			return err
		}
	}
	return nil
}

// pack makes pages while at least the given number of leaves are waiting.
func (w *leafWriter) pack(atLeast int) error {
	rest := w.waiting
	for len(rest) >= atLeast {
		w.fences = append(w.fences, fenceOf(head(&rest[0])))
		rest = rest[encodePage(w.page(), rest):]
		if err := w.advance(); err != nil {
			return err
		}
	}
	if len(rest) < len(w.waiting) {
		w.waiting = append(w.waiting[:0], rest...)
	}
	return nil
}

// runWriter turns a sorted stream into runs of about target leaves, cut
// between prefixes.
type runWriter struct {
	store       *Store
	scratch     scratch
	out         leafWriter // set up by the first leaf
	first, last idPrefix   // the prefixes allowed
	target      int
	previous    proof.Leaf
	pieces      []piece // the last is unfinished
}

// piece is a run and the lowest prefix that it answers for.
type piece struct {
	first idPrefix
	run   *run
}

func (w *runWriter) add(leaves []proof.Leaf) error {
	for len(leaves) > 0 {
		if err := w.prepare(&leaves[0]); err != nil {
			return err
		}
		n, err := w.fit(leaves)
		if err != nil {
			return err
		}
		if err := w.out.add(leaves[:n]); err != nil {
			return err
		}
		leaves = leaves[n:]
	}
	return nil
}

func (w *runWriter) current() *run { return w.pieces[len(w.pieces)-1].run }

func (w *runWriter) cutsBetween(a, b *proof.Leaf, leaves int) bool {
	return leaves >= w.target && prefixOf(a) != prefixOf(b)
}

// prepare makes sure that the current run is the one for the next leaf.
func (w *runWriter) prepare(next *proof.Leaf) error {
	first := w.first
	switch {
	case len(w.pieces) == 0 && prefixOf(next) < w.first, len(w.pieces) > 0 && !less(&w.previous, next):
		return errDisorder
	case len(w.pieces) == 0:
		w.out = newLeafWriter(w.store.space, &w.scratch)
	case w.cutsBetween(&w.previous, next, w.current().leaves):
		if err := w.finishRun(); err != nil {
			return err
		}
		first = prefixOf(next)
	default:
		return nil
	}
	r := &run{extent: extent{owner: w.store.lastRun.Add(1)}, minRound: math.MaxUint64}
	r.retain()
	w.pieces = append(w.pieces, piece{first, r})
	w.out.extent, w.out.next, w.out.fences = &r.extent, 0, w.out.fences[:0]
	return nil
}

// fit checks and counts the leading leaves that belong in the current run.
func (w *runWriter) fit(leaves []proof.Leaf) (n int, err error) {
	r := w.current()
	lowest, highest := min(r.minRound, leaves[0].Round), max(r.maxRound, leaves[0].Round)
	for n = 1; n < len(leaves) && !w.cutsBetween(&leaves[n-1], &leaves[n], r.leaves+n); n++ {
		if !less(&leaves[n-1], &leaves[n]) {
			return 0, errDisorder
		}
		lowest, highest = min(lowest, leaves[n].Round), max(highest, leaves[n].Round)
	}
	if prefixOf(&leaves[n-1]) > w.last {
		return 0, errDisorder
	}
	r.leaves, r.minRound, r.maxRound, w.previous = r.leaves+n, lowest, highest, leaves[n-1]
	return n, nil
}

func (w *runWriter) finishRun() error {
	if err := w.out.pack(1); err != nil {
		return err
	}
	r := w.current()
	r.pages, r.fences = w.out.next, slices.Clone(w.out.fences[1:])
	r.listed = r.pages / w.store.space.blockPages
	for words := range slices.Chunk(slices.Concat(r.fences, r.blocks[:r.listed]), pageWords) {
		page := w.out.page()
		clear(page)
		for i, word := range words {
			order.PutUint32(page[checksumSize+4*i:], word)
		}
		if err := w.out.advance(); err != nil {
			return err
		}
	}
	return w.out.flush()
}

// finish hands over the runs, written but not synced. There is at least one
// piece, whose run is nil if there were no leaves.
func (w *runWriter) finish() ([]piece, error) {
	if len(w.pieces) == 0 {
		return []piece{{first: w.first}}, nil
	}
	if err := w.finishRun(); err != nil {
		return nil, err
	}
	pieces := w.pieces
	w.pieces = nil
	return pieces, nil
}

// close frees the buffers, and any runs that finish has not handed over.
func (w *runWriter) close() {
	w.store.releasePieces(w.pieces)
	w.pieces = nil
	w.scratch.release()
}

func (s *Store) releasePieces(pieces []piece) {
	for _, p := range pieces {
		p.run.release(s.space)
	}
}
