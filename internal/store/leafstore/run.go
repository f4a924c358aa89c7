package leafstore

import (
	"slices"
	"sort"
	"sync/atomic"

	"keelstone.example/keelstone/proof"
)

// run is an immutable sorted sequence of leaves: its pages of leaves, then those of
// its index. That has the fences, and the blocks before the one in which it starts, so
// the manifest need not name those. A nil run is empty.
type run struct {
	extent
	leaves, pages      int
	minRound, maxRound uint64
	fences             []uint32 // fenceOf the first leaf on each page but the first
	listed             int      // blocks in the index. Until that is read they count as trimmed

	// refs counts the manifest, or the writer before it, and each reader.
	refs atomic.Int32
}

const pageWords = (pageSize - checksumSize) / 4

// fenceOf returns the 32 bits of an ID that follow its subtree.
func fenceOf(head uint64) uint32 { return uint32(head >> 24) }

func (r *run) indexWords() int { return r.pages - 1 + r.listed }

func (r *run) totalPages() int { return r.pages + (r.indexWords()+pageWords-1)/pageWords }

func (r *run) len() int {
	if r == nil {
		return 0
	}
	return r.leaves
}

func (r *run) retain() {
	if r != nil {
		r.refs.Add(1)
	}
}

func (r *run) release(sp *space) {
	if r != nil && r.refs.Add(-1) == 0 {
		sp.free(r.blocks)
	}
}

func (r *run) loadIndex(sp *space) error {
	var sc scratch
	defer sc.release()
	words := make([]uint32, 0, r.indexWords())
	for page, end := r.pages, r.totalPages(); page < end; {
		buf, err := sp.read(&r.extent, page, end, sc.pages(smallPages))
		if err != nil {
			return err
		}
		for p := range slices.Chunk(buf, pageSize) {
			for at := checksumSize; at < pageSize && len(words) < r.indexWords(); at += 4 {
				words = append(words, order.Uint32(p[at:]))
			}
			page++
		}
	}
	r.fences, r.blocks, r.trimmed = words[:r.pages-1], slices.Concat(words[r.pages-1:], r.blocks), 0
	return nil
}

// pageRange returns the pages that may hold a selection in the run's subtree.
func (r *run) pageRange(sel selection) (first, end int) {
	low, high := fenceOf(sel.low), fenceOf(sel.high)
	first = sort.Search(len(r.fences), func(i int) bool { return r.fences[i] >= low })
	last := sort.Search(len(r.fences), func(i int) bool { return r.fences[i] > high })
	return first, last + 1
}

// mayHold reports whether the run has leaves of the selected rounds.
func (r *run) mayHold(sel selection) bool {
	return r != nil && r.maxRound >= sel.from && r.minRound <= sel.to
}

// source yields the selected leaves. The selection lies in the run's subtree.
func (r *run) source(sp *space, sc *scratch, sel selection) source {
	if !r.mayHold(sel) {
		return nil
	}
	first, end := r.pageRange(sel)
	return &cursor{
		space: sp, extent: &r.extent, sel: sel, page: first, end: end,
		buf: sc.pages(min(end-first, sp.blockPages)), out: sc.batch(),
	}
}

// cursor decodes a range of pages.
type cursor struct {
	space       *space
	extent      *extent
	sel         selection
	page, end   int // still to be read
	buf, unread []byte
	out         []proof.Leaf
}

func (c *cursor) next() (out []proof.Leaf, err error) {
	for out = c.out; len(out)+maxPageLeaves <= cap(out); c.unread = c.unread[pageSize:] {
		if len(c.unread) == 0 {
			if c.page == c.end {
				break
			}
			c.unread, err = c.space.read(c.extent, c.page, c.end, c.buf)
			if err != nil {
				return nil, err
			}
			c.page += len(c.unread) / pageSize
		}
		out, err = decodePage(out, c.unread, c.sel)
		if err != nil {
			return nil, err
		}
	}
	return out, nil
}
