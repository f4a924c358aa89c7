// Package fetch gets certified leaves from other replicas. It cuts the IDs into pages, and asks for
// several at once, so that reading, sending and writing overlap, even within one subtree.
// What a peer sends is believed only once it gives a certified root, which is
// for the caller to check.
package fetch

import (
	"cmp"
	"math"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/shard/ledger"
	"keelstone.example/keelstone/proof"
)

const (
	// MaxWants bounds the subtrees that are fetched at once.
	MaxWants = 6
	// PageTimeout is how long a source has to answer.
	PageTimeout = 2 * time.Second

	// maxScan bounds the stored leaves among which a source looks for those of old rounds, for one page.
	maxScan = 1 << 21
	// recentRounds are so few that a source finds their leaves with next to no reading.
	recentRounds = 8

	// window bounds the pages that are asked for and not yet taken. Full ones fit in the sender's queue.
	window      = 12
	pageRetry   = 20 * time.Millisecond // after a source says that it cannot
	maxRequests = 32                    // that are remembered for one page
)

// Progress is how a fetch is going.
type Progress struct {
	Span      ledger.Span   // as Fetch was given it
	Done      float64       // the share of the IDs whose leaves have come
	AtStake   time.Duration // how long pages have been coming for a subtree that a reload would begin again
	Misses    int           // requests in a row that got no page
	PageAt    time.Duration // when a page last came
	Gone      bool          // a peer has dropped part of the range
	PeerLacks uint64        // the first round that no peer is known to have applied
}

// transfer is one call of Fetch.
type transfer struct {
	Progress
	waiting, active []*Want
	wants           int           // in all
	answered        time.Duration // when the latest request that has had a page was made
	done            func(error)
	saving
	choice
}

// Fetcher fetches for one ledger, one set of wants at a time.
type Fetcher struct {
	env      loop.Env
	shard    uint16
	ledger   Ledger
	transfer *transfer
	source   int    // the turn of the source that last sent a page
	leader   string // the source that last said that it leads
	pace
}

// New returns the fetcher of a ledger. previous is that of the ledger before, or nil.
// To start again with larger pages would keep a link that is backed up from ever draining.
func New(env loop.Env, shard uint16, l Ledger, previous *Fetcher) *Fetcher {
	f := &Fetcher{env: env, shard: shard, ledger: l, pace: pace{halvings: firstHalvings}}
	if previous != nil {
		f.halvings, f.leader = max(previous.halvings, firstHalvings), previous.leader
	}
	return f
}

// Fetch gets wants, for the shard's span in some round, and then calls done. It
// keeps asking until someone can answer, or the ledger is retired. What it has put in the store is durable by then.
func (f *Fetcher) Fetch(span ledger.Span, wants []*Want, done func(error)) {
	f.transfer = &transfer{Progress: Progress{Span: span, PageAt: f.env.Elapsed()}, waiting: wants, wants: len(wants), done: done}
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
// Otherwise the leader comes last, as spends wait for its cores and its link.
func (f *Fetcher) sources() []roster.Node {
	nodes := f.env.Roster()
	peers := nodes.LeaverInTurn(f.env.Name, f.inOrder(roster.Except(nodes.Replicas(f.shard), f.env.Name)))
	origin, wasSplit := nodes.Origin(f.shard)
	parents := f.inOrder(nodes.Replicas(origin.Parent))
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

func (f *Fetcher) inOrder(replicas []roster.Node) []roster.Node {
	if at := slices.IndexFunc(replicas, func(n roster.Node) bool { return n.Name == f.leader }); at >= 0 {
		replicas = append(roster.Except(replicas, f.leader), replicas[at])
	}
	return f.env.Roster().NearestFirst(f.env.Name, replicas)
}

// widest returns how many heads of IDs one page may cover, if it is for the leaves from a round on.
// Those of old rounds lie thinly among all the others, and a source would read for too long to fill it.
func (f *Fetcher) widest(w *Want) uint64 {
	newest := f.ledger.Newest()
	if w.From == 0 || w.From+recentRounds > newest.Round {
		return math.MaxUint64
	}
	return math.MaxUint64 / (newest.Leaves/maxScan + 1)
}

func (f *Fetcher) startWants() {
	t := f.transfer
	for len(t.active) < MaxWants && len(t.waiting) > 0 {
		w := t.waiting[0]
		t.waiting, t.active = t.waiting[1:], append(t.active, w)
		w.pages, w.turn, w.began = []*page{{start: proof.Hash{w.Subtree}}}, f.source, f.env.Elapsed()
	}
	if len(t.active) == 0 {
		f.end(nil)
		return
	}
	f.fillWindow()
}

// fillWindow asks for more pages, the earliest first, so that subtrees end one after another and a crash costs
// only the last. Any want may ask for its first, and for more while sources fail, or one that nobody can supply would hold up the rest.
func (f *Fetcher) fillWindow() {
	room := window
	for _, w := range f.transfer.active {
		for _, p := range w.pages {
			if !p.unasked() {
				room--
			}
		}
	}
	for _, w := range f.transfer.active {
		mayExceed := w.pages[0].start == proof.Hash{w.Subtree} || f.transfer.active[0].turn != f.source
		for i := 0; i < len(w.pages) && (room > 0 || i == 0 && mayExceed); i++ {
			if p := w.pages[i]; p.unasked() {
				w.narrow(p, min(w.widthOf(wire.PageSize(f.halvings)), f.widest(w)))
				f.ask(w, p)
				room--
			}
		}
	}
}

// finish ends a want, and starts the next.
func (f *Fetcher) finish(w *Want) {
	f.transfer.active = slices.DeleteFunc(f.transfer.active, func(other *Want) bool { return other == w })
	f.startWants()
}

func (f *Fetcher) ask(w *Want, p *page) {
	r := request{id: f.env.Rand().Uint64() | 1, turn: w.turn, askedAt: f.env.Elapsed(), halvings: f.halvings}
	if sources := slices.Concat(f.sources(), w.Others); len(sources) > 0 && !f.abandons(w) {
		r.source = cmp.Or(f.transfer.favourite, sources[w.turn%len(sources)].Name)
		f.env.Send(r.source, &wire.LeavesRequest{ID: r.id, Start: p.start, End: p.end, From: w.From, To: w.To, Through: w.Through, Halvings: r.halvings})
	}
	p.awaited, p.requests = r.id, append(p.requests[max(len(p.requests)+1-maxRequests, 0):], r)
}

// abandons reports whether a want has become needless, and ends it unless a job has it.
func (f *Fetcher) abandons(w *Want) bool {
	needless := w.Needless != nil && w.Needless()
	if needless && !w.taking {
		f.run(w, func() error {
			w.Undo()
			return nil
		}, func() { f.finish(w) })
	}
	return needless
}

// run gives a want to a job, and goes on afterwards unless the transfer has failed or ended.
func (f *Fetcher) run(w *Want, work func() error, then func()) {
	t := f.transfer
	w.taking = true
	f.ledger.Run(work, func(err error) {
		w.taking = false
		switch {
		case f.current() != t || t.ending:
		case err != nil:
			f.end(err)
		default:
			then()
		}
	})
}

// askAnother moves on from the source that has failed a request. All the pages that it was asked for count as one miss.
func (f *Fetcher) askAnother(w *Want, p *page, failed request) {
	f.transfer.noteFailure(failed.source, f.sources)
	if t := f.transfer; w.turn == failed.turn {
		w.turn++
		if t.Misses++; t.Misses%1000 == 100 {
			f.env.Log.Warn("no peer can supply the leaves yet", "subtree", w.Subtree, "round", w.To)
		}
	}
	f.ask(w, p)
}

// Tick asks again for overdue pages, and saves the subtrees that have come.
func (f *Fetcher) Tick() {
	t, now := f.current(), f.env.Elapsed()
	if t == nil {
		return
	}
	f.saveIfDue()
	done := float64(t.wants - len(t.waiting) - len(t.active))
	for _, w := range t.active {
		done += w.share()
		for _, p := range w.pages {
			// While earlier pages keep coming, this one is only queued behind them.
			if i := p.find(p.awaited); i >= 0 && now-p.requests[i].askedAt > PageTimeout && (now-t.PageAt > PageTimeout || t.answered > p.requests[i].askedAt) {
				f.slowDown(p.requests[i])
				f.askAnother(w, p, p.requests[i])
			}
		}
	}
	t.Done = done / float64(max(t.wants, 1))
}

// TakePage takes a source's answer.
func (f *Fetcher) TakePage(m *wire.Leaves) {
	if f.current() == nil {
		return
	}
	for _, w := range f.transfer.active {
		for _, p := range w.pages {
			if at := p.find(m.ID); at >= 0 {
				r := p.requests[at]
				p.requests = slices.Delete(p.requests, at, at+1)
				f.takeAnswer(w, p, r, m)
				return
			}
		}
	}
}

func (f *Fetcher) takeAnswer(w *Want, p *page, r request, m *wire.Leaves) {
	t, now := f.transfer, f.env.Elapsed()
	t.Gone, t.PeerLacks = t.Gone || m.Gone, max(t.PeerLacks, m.Lacks)
	if !w.answeredBy(p, m) {
		f.env.After(pageRetry*time.Duration(1+min(t.Misses/MaxWants, 20)), func() {
			if f.current() == t && p.awaited == r.id && slices.Contains(t.active, w) {
				f.askAnother(w, p, r)
			}
		})
		return
	}
	if m.Leads {
		f.leader = r.source
	}
	w.arrive(p, m.Data, m.Next)
	f.resize(r, len(m.Data)/proof.LeafSize, now-r.askedAt)
	if self, _ := f.env.Roster().Node(f.env.Name); self.Role == roster.Learner && w.From == 0 { // later rounds lie too thinly to show a rate
		t.notePage(r.source, len(m.Data)/proof.LeafSize, now, f.sources)
	}
	w.turn, f.source = r.turn, r.turn
	t.Misses, t.PageAt, t.AtStake, t.answered = 0, now, now-t.active[0].began, max(t.answered, r.askedAt)
	f.takeNext(w)
	f.fillWindow()
}

// takeNext gives Take the want's first page, if that has come.
func (f *Fetcher) takeNext(w *Want) {
	t, p, last := f.transfer, w.pages[0], len(w.pages) == 1
	if w.taking || !p.came {
		return
	}
	f.run(w, func() error { return w.feed(p.data, last) }, func() {
		if last {
			t.unsaved, t.AtStake = t.unsaved || w.fills, 0
			f.finish(w)
			return
		}
		w.pages = slices.Delete(w.pages, 0, 1)
		f.takeNext(w)
		f.fillWindow()
	})
}
