package leafstore

import (
	"sync"

	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

const (
	batchLeaves = 256 // passed from one stage of a merge to the next
	smallPages  = 4   // enough for a bucket
)

var (
	batchPool = sync.Pool{New: func() any { return new([batchLeaves]proof.Leaf) }}
	smallPool = pagePool(smallPages)
	blockPool = pagePool(maxBlockPages)
)

func pagePool(pages int) *sync.Pool {
	return &sync.Pool{New: func() any {
		buf := disk.AlignedBuffer(pages * pageSize)
		return &buf
	}}
}

// scratch lends buffers to one operation, and takes them all back at its end.
type scratch struct{ loans []loan }

type loan struct {
	pool *sync.Pool
	item any
}

func (sc *scratch) borrow(pool *sync.Pool) any {
	item := pool.Get()
	sc.loans = append(sc.loans, loan{pool, item})
	return item
}

// batch returns an empty slice with room for batchLeaves.
func (sc *scratch) batch() []proof.Leaf {
	return sc.borrow(&batchPool).(*[batchLeaves]proof.Leaf)[:0]
}

// pages returns an aligned buffer of at least n pages, for n up to a block's.
func (sc *scratch) pages(n int) []byte {
	if n <= smallPages {
		return *sc.borrow(smallPool).(*[]byte)
	}
	return *sc.borrow(blockPool).(*[]byte)
}

func (sc *scratch) release() {
	for _, l := range sc.loans {
		l.pool.Put(l.item)
	}
	sc.loans = nil
}
