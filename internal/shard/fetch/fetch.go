// Package fetch gets certified leaves from other replicas, a page at a time.
// What a peer sends is believed only once it gives a certified root, which is
// for the caller to check.
package fetch

import (
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/crypto/insert"
	"keelstone.example/keelstone/internal/shard/ledger"
	"keelstone.example/keelstone/internal/store/leafstore"
	"keelstone.example/keelstone/proof"
)

const (
	// MaxWants bounds the subtrees that are fetched at once.
	MaxWants = 6
	// PageTimeout is how long a source has to answer.
	PageTimeout = 2 * time.Second

	pageRetry   = 20 * time.Millisecond // after a source says that it cannot
	maxRequests = 32                    // that are remembered for one page

	// Pages start small, and double while that would leave them in time. On a slow link
	// every full page would come too late, and be asked for again.
	firstHalvings, mostHalvings = 4, 10
	growsUnder, shrinksOver     = PageTimeout * 2 / 5, PageTimeout * 4 / 5
)

// Want is one subtree's leaves of the rounds From to To.
type Want struct {
	Subtree  uint8
	From, To uint64
	// Through, if it is higher, adds the subtrees up to it. Take then gets several at once.
	Through uint8
	// Take runs in a job, for each page in order.
	Take func(leaves []proof.Leaf, last bool) error

	// Others may have the leaves too, beside the usual sources.
	Others []roster.Node
	// Needless, if set, reports that the leaves are no longer wanted. Undo then runs in a job.
	Needless func() bool
	Undo     func()

	fills    bool       // Take puts the leaves in the ledger's store
	next     proof.Hash // where the next page starts
	turn     int        // which source to ask
	requests []request  // for that page, not yet answered. Whichever is first is taken, however late
	awaited  uint64     // the ID of the latest; 0 once the page has come
}

type request struct {
	id       uint64
	turn     int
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

// Progress is how a fetch is going.
type Progress struct {
	Span      ledger.Span   // as Fetch was given it
	Misses    int           // requests in a row that got no page
	PageAt    time.Duration // when a page last came
	Gone      bool          // a peer has dropped part of the range
	PeerLacks uint64        // the first round that no peer is known to have applied
}

// transfer is one call of Fetch.
type transfer struct {
	Progress
	waiting, active []*Want
	done            func(error)
	saving
}

// Fetcher fetches for one ledger, one set of wants at a time.
type Fetcher struct {
	env      loop.Env
	shard    uint16
	ledger   *ledger.Ledger
	transfer *transfer
	source   int // the turn of the source that last sent a page
	halvings uint8
	backedUp bool // the last page came too late, so the link is slow, and its sources are not dead
}

// New returns the fetcher of a ledger. previous is that of the ledger before, or nil.
// To start again with larger pages would keep a link that is backed up from ever draining.
func New(env loop.Env, shard uint16, l *ledger.Ledger, previous *Fetcher) *Fetcher {
	f := &Fetcher{env: env, shard: shard, ledger: l, halvings: firstHalvings}
	if previous != nil && previous.backedUp {
		f.halvings, f.backedUp = max(previous.halvings, firstHalvings), true
	}
	return f
}

// Fetch gets wants, for the shard's span in some round, and then calls done. It
// keeps asking until someone can answer, or the ledger is retired. What it has put in the store is durable by then.
func (f *Fetcher) Fetch(span ledger.Span, wants []*Want, done func(error)) {
	f.transfer = &transfer{Progress: Progress{Span: span, PageAt: f.env.Elapsed()}, waiting: wants, done: done}
	f.transfer.savedAt = f.env.Elapsed()
	f.startWants()
}

// current returns the transfer under way, or nil.
func (f *Fetcher) current() *transfer {
	if f.ledger.Retired() {
		return nil
	}
	return f.transfer
}

// Progress returns that of the fetch under way, or nil if none is.
func (f *Fetcher) Progress() *Progress {
	if f.current() == nil {
		return nil
	}
	return &f.transfer.Progress
}

// sources are the shard's other replicas, and those of the shard that it was split from.
// Of each, one in this site comes first: a tree is gigabytes, and links between sites are narrow.
func (f *Fetcher) sources() []roster.Node {
	nodes := f.env.Roster()
	peers := nodes.NearestFirst(f.env.Name, roster.Except(nodes.Replicas(f.shard), f.env.Name))
	origin, wasSplit := nodes.Origin(f.shard)
	parents := nodes.NearestFirst(f.env.Name, nodes.Replicas(origin.Parent))
	// The old shard is the first to have the rounds that no log of ours is in.
	inherited := f.ledger.Loaded() || f.transfer.Span.Index == 0
	switch {
	case !wasSplit:
		return peers
	case inherited:
		return slices.Concat(parents, peers)
	}
	return slices.Concat(peers, parents)
}

func (f *Fetcher) startWants() {
	t := f.transfer
	for len(t.active) < MaxWants && len(t.waiting) > 0 {
		w := t.waiting[0]
		t.waiting, t.active = t.waiting[1:], append(t.active, w)
		w.next, w.turn = proof.Hash{w.Subtree}, f.source
		f.ask(w)
	}
	if len(t.active) == 0 {
		f.end(nil)
	}
}

// finish ends a want, and starts the next.
func (f *Fetcher) finish(w *Want) {
	f.transfer.active = slices.DeleteFunc(f.transfer.active, func(other *Want) bool { return other == w })
	f.startWants()
}

func (f *Fetcher) ask(w *Want) {
	if w.Needless != nil && w.Needless() {
		f.abandon(w)
		return
	}
	r := request{f.env.Rand().Uint64() | 1, w.turn, f.env.Elapsed(), f.halvings}
	w.awaited, w.requests = r.id, append(w.requests[max(len(w.requests)+1-maxRequests, 0):], r)
	sources := slices.Concat(f.sources(), w.Others)
	if len(sources) > 0 {
		f.env.Send(sources[w.turn%len(sources)].Name, &wire.LeavesRequest{ID: r.id, Start: w.next, From: w.From, To: w.To, Through: w.Through, Halvings: r.halvings})
	}
}

func (f *Fetcher) abandon(w *Want) {
	t := f.transfer
	w.awaited, w.requests = 0, nil
	f.ledger.Run(func() error {
		w.Undo()
		return nil
	}, func(error) {
		if f.current() == t && !t.ending {
			f.finish(w)
		}
	})
}

// askAnother moves on to the next source.
func (f *Fetcher) askAnother(w *Want) {
	f.transfer.Misses++
	if f.transfer.Misses%1000 == 100 {
		f.env.Log.Warn("no peer can supply the leaves yet", "subtree", w.Subtree, "round", w.To)
	}
	w.turn++
	f.ask(w)
}

// Tick asks again for overdue pages, and saves the subtrees that have come.
func (f *Fetcher) Tick() {
	if f.current() == nil {
		return
	}
	f.saveIfDue()
	for _, w := range f.transfer.active {
		if i := w.find(w.awaited); i >= 0 && f.env.Elapsed()-w.requests[i].askedAt > PageTimeout {
			f.resize(w.requests[i])
			f.askAnother(w)
		}
	}
}

// resize sets the size of later pages by how long one has taken.
func (f *Fetcher) resize(r request) {
	switch took := f.env.Elapsed() - r.askedAt; {
	case took > shrinksOver:
		f.halvings = max(f.halvings, min(r.halvings+1, mostHalvings))
	case took < growsUnder && r.halvings > 0:
		f.halvings = r.halvings - 1
	}
}

// find returns the place of a request in w.requests, or -1.
func (w *Want) find(id uint64) int {
	return slices.IndexFunc(w.requests, func(r request) bool { return r.id == id })
}

// TakePage takes a source's answer.
func (f *Fetcher) TakePage(m *wire.Leaves) {
	t := f.current()
	if t == nil {
		return
	}
	i := slices.IndexFunc(t.active, func(w *Want) bool { return w.find(m.ID) >= 0 })
	if len(m.Data) > 0 {
		f.backedUp = i < 0 || t.active[i].awaited != m.ID
	}
	if i < 0 {
		return
	}
	w := t.active[i]
	at := w.find(m.ID)
	r := w.requests[at]
	w.requests = slices.Delete(w.requests, at, at+1)
	t.Gone, t.PeerLacks = t.Gone || m.Gone, max(t.PeerLacks, m.Lacks)
	last := m.Next[0] < w.Subtree || m.Next[0] > max(w.Subtree, w.Through)
	advances := last || insert.Less(&w.next, &m.Next)
	if m.Cannot || !advances {
		f.env.After(pageRetry*time.Duration(1+min(t.Misses/MaxWants, 20)), func() {
			if f.current() == t && w.awaited == r.id {
				f.askAnother(w)
			}
		})
		return
	}
	w.awaited, w.requests, w.turn = 0, nil, r.turn
	f.resize(r)
	f.source, t.Misses, t.PageAt = w.turn, 0, f.env.Elapsed()
	f.ledger.Run(func() error {
		leaves, err := wire.ParseLeaves(m.Data)
		if err != nil {
			return err
		}
		return w.Take(leaves, last)
	}, func(err error) {
		switch {
		case f.current() != t || t.ending:
		case err != nil:
			f.end(err)
		case last:
			t.unsaved = t.unsaved || w.fills
			f.finish(w)
		default:
			w.next = m.Next
			f.ask(w)
		}
	})
}
