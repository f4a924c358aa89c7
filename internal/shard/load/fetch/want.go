package fetch

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/crypto/insert"
	"keelstone.example/keelstone/internal/store/leafstore"
	"keelstone.example/keelstone/proof"
)

const (
	// subtreeWidth is how far apart the heads of two subtrees are. An ID's head is its first 64 bits.
	subtreeWidth = 1 << 56
	takeLeaves   = 1024 // are parsed at a time, which keeps them in the cache
)

// Want is one subtree's leaves of the rounds From to To.
type Want struct {
	Subtree  uint8
	From, To uint64
	// Through, if it is higher, adds the subtrees up to it.
	Through uint8
	// Take runs in a job, for the leaves in order. It must not keep the slice.
	Take func(leaves []proof.Leaf, last bool) error

	// Others may have the leaves too, beside the usual sources.
	Others []roster.Node
	// Needless, if set, reports that the leaves are no longer wanted. Undo then runs in a job.
	Needless func() bool
	Undo     func()

	fills  bool    // Take puts the leaves in the ledger's store
	pages  []*page // cover the IDs that Take has not had, in order
	width  uint64  // the heads that have about one wanted leaf; 0 until a page has shown that
	taking bool    // a job has the first page
	began  time.Duration
	turn   int // which source to ask
}

// page is a range of IDs that is asked for in one request. Its answer may stop short.
type page struct {
	start, end proof.Hash // a zero end is the want's
	requests   []request  // not yet answered. Whichever is first is taken, however late
	awaited    uint64     // the ID of the latest; 0 before the first, and once the page has come
	came       bool
	data       []byte
}

type request struct {
	id       uint64
	turn     int
	source   string
	askedAt  time.Duration
	halvings uint8
}

// IntoStore wants what a store lacks of a subtree up to a round. It returns nil if that is nothing.
func IntoStore(store *leafstore.Store, subtree uint8, round uint64, have uint64, held bool) *Want {
	w := &Want{Subtree: subtree, To: round, fills: true}
	if held {
		if have >= round {
			return nil
		}
		w.From = have + 1
	}
	var filler *leafstore.Filler
	w.Take = func(leaves []proof.Leaf, last bool) error {
		if filler == nil {
			filler = store.Fill(subtree, round)
		}
		err := filler.Add(leaves)
		if err != nil || !last {
			return err
		}
		return filler.Commit()
	}
	w.Undo = func() {
		if filler != nil {
			filler.Abort()
		}
	}
	return w
}

func head(id proof.Hash) uint64 { return binary.BigEndian.Uint64(id[:]) }

func (w *Want) has(id proof.Hash) bool {
	return w.Subtree <= id[0] && id[0] <= max(w.Subtree, w.Through)
}

// share is how much of the want has been taken.
func (w *Want) share() float64 {
	return float64(head(w.pages[0].start)-head(proof.Hash{w.Subtree})) / subtreeWidth / (float64(max(w.Subtree, w.Through)-w.Subtree) + 1)
}

// cut ends a page at an ID, and adds a page for the rest.
func (w *Want) cut(p *page, at proof.Hash) {
	w.pages = slices.Insert(w.pages, slices.Index(w.pages, p)+1, &page{start: at, end: p.end})
	p.end = at
}

// narrow cuts a page down to so many heads, if it has more.
func (w *Want) narrow(p *page, width uint64) {
	var at proof.Hash
	binary.BigEndian.PutUint64(at[:], head(p.start)+width)
	if w.inside(p, at) {
		w.cut(p, at)
	}
}

// inside reports whether an ID lies in a page, after its start.
func (w *Want) inside(p *page, id proof.Hash) bool {
	return w.has(id) && insert.Less(&p.start, &id) && (p.end == proof.Hash{} || insert.Less(&id, &p.end))
}

// widthOf returns how many heads are likely to have a little under so many leaves. IDs are hashes, so that
// is nearly always right. Where they were ground, a page stops short, and the rest is asked for next.
func (w *Want) widthOf(leaves int) uint64 {
	if w.width == 0 || w.width > math.MaxUint64/uint64(leaves) {
		return math.MaxUint64
	}
	return w.width * uint64(leaves-leaves/8)
}

// arrive takes a page's leaves, which stop at the ID next.
func (w *Want) arrive(p *page, data []byte, next proof.Hash) {
	p.awaited, p.requests, p.came, p.data = 0, nil, true, data
	if w.inside(p, next) {
		w.cut(p, next)
	}
	if p.end != (proof.Hash{}) {
		covered := min(head(p.end)-head(p.start), math.MaxUint64/2)
		w.width = max(2*covered/uint64(max(2*len(data)/proof.LeafSize, 1)), 1)
	}
}

// feed runs in a job. It gives Take a page's leaves.
func (w *Want) feed(data []byte, last bool) error {
	leaves := make([]proof.Leaf, 0, min(takeLeaves, len(data)/proof.LeafSize))
	for chunk := range slices.Chunk(data, takeLeaves*proof.LeafSize) {
		if err := w.Take(insert.DecodeLeaves(leaves, chunk), false); err != nil {
			return err
		}
	}
	if last {
		return w.Take(nil, true)
	}
	return nil
}

// forgetRequests has any answer that is still to come ignored.
func (w *Want) forgetRequests() {
	for _, p := range w.pages {
		p.awaited, p.requests = 0, nil
	}
}

func (p *page) unasked() bool { return p.awaited == 0 && !p.came }

// find returns the place of a request in p.requests, or -1.
func (p *page) find(id uint64) int {
	return slices.IndexFunc(p.requests, func(r request) bool { return r.id == id })
}

// answeredBy reports whether an answer has whole leaves, and gets further.
func (w *Want) answeredBy(p *page, m *wire.Leaves) bool {
	wrapsRound := m.Next == proof.Hash{} && max(w.Subtree, w.Through) == proof.Subtrees-1
	return !m.Cannot && len(m.Data)%proof.LeafSize == 0 && (wrapsRound || !w.has(m.Next) || insert.Less(&p.start, &m.Next))
}
