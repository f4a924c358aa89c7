package leafstore

import (
	"fmt"
	"math"
	"slices"

	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// readsAtOnce bounds the buffers of one call of Read.
const readsAtOnce = 64

// Bucket is the leaves whose IDs start with the first Bits of Prefix. Bits is from 8 to 256.
type Bucket struct {
	Prefix proof.Hash
	Bits   int
	Most   int // no more are stored, so Read stops looking once it has this many
	Leaves []proof.Leaf
}

// bucketPart is what one partition holds of a bucket. It is usually all of it.
type bucketPart struct {
	*view
	bucket *Bucket
}

// pageRead is one disk read for a bucket: some pages of a run that lie in one block.
type pageRead struct {
	bucketPart
	run          *run
	first, pages int
}

// Read fills each bucket, in any order, with its leaves of the rounds up to upTo.
// The disk reads of all the buckets are made together: first the base runs, and then
// the deltas of those that still lack leaves.
func (s *Store) Read(buckets []Bucket, upTo uint64) error {
	bucketReads.Add(float64(len(buckets)))
	parts := make([]bucketPart, 0, len(buckets))
	defer func() {
		for _, p := range parts {
			p.release(s.space)
		}
	}()
	for i := range buckets {
		b := &buckets[i]
		if b.Bits < 8 || b.Bits > 8*hashSize {
			return fmt.Errorf("cannot read a prefix of %d bits", b.Bits)
		}
		b.Leaves = b.Leaves[:0]
		start, free := order.Uint64(b.Prefix[:]), uint64(math.MaxUint64)>>b.Bits
		for sel, more := (selection{low: start &^ free, high: start | free, to: upTo}), true; more; {
			v, err := s.view(sel)
			if err != nil {
				return err
			}
			parts = append(parts, bucketPart{v, b})
			sel.low, more = v.sel.high+1, v.sel.high < sel.high
		}
	}
	if err := s.readRuns(parts, func(v *view) *run { return v.base }); err != nil {
		return err
	}
	for _, p := range parts {
		p.addUnflushed()
	}
	return s.readRuns(parts, func(v *view) *run { return v.delta })
}

func (p bucketPart) addUnflushed() {
	leaves := p.bucket.Leaves
	p.mem.each(p.sel, func(_ int, leaf *proof.Leaf) { leaves = append(leaves, *leaf) })
	p.take(append(leaves, p.recent...))
}

// take gives the bucket its leaves. A selection goes by 64 bits, so a deeper bucket sifts them.
func (p bucketPart) take(leaves []proof.Leaf) {
	if b := p.bucket; b.Bits > 64 {
		leaves = slices.DeleteFunc(leaves, func(l proof.Leaf) bool { return !l.ID.SharesPrefix(&b.Prefix, b.Bits) })
	}
	p.bucket.Leaves = leaves
}

// readRuns adds the leaves of one run of each part to the buckets that are not complete.
func (s *Store) readRuns(parts []bucketPart, runOf func(*view) *run) error {
	reads := make([]pageRead, 0, len(parts)+2)
	for _, p := range parts {
		r := runOf(p.view)
		if len(p.bucket.Leaves) >= p.bucket.Most || !r.mayHold(p.sel) {
			continue
		}
		for first, end := r.pageRange(p.sel); first < end; {
			pages := min(end-first, s.space.restOfBlock(first))
			reads = append(reads, pageRead{p, r, first, pages})
			first += pages
		}
	}
	for batch := range slices.Chunk(reads, readsAtOnce) {
		if err := s.readPages(batch); err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) readPages(batch []pageRead) error {
	var sc scratch
	defer sc.release()
	var room []byte
	reads := make([]disk.Read, len(batch))
	for i, r := range batch {
		size := r.pages * pageSize
		if len(room) < size {
			room = sc.pages(maxBlockPages)
		}
		reads[i], room = disk.Read{Buf: room[:size], Offset: s.space.offset(&r.run.extent, r.first)}, room[size:]
	}
	s.space.readBatch(reads)
	for i, r := range batch {
		if err := r.decode(&reads[i]); err != nil {
			return s.blameRead(r.subtree(), err)
		}
	}
	return nil
}

func (r pageRead) decode(read *disk.Read) error {
	err := r.run.check(read, r.first)
	leaves := r.bucket.Leaves
	for pages := read.Buf; len(pages) > 0 && err == nil; pages = pages[pageSize:] {
		leaves, err = decodePage(leaves, pages, r.sel)
	}
	r.take(leaves)
	return err
}
