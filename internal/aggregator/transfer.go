package aggregator

import (
	"slices"
	"time"

	"keelstone.example/keelstone/internal/roster"
	"keelstone.example/keelstone/internal/wire"
	"keelstone.example/keelstone/proof"
)

const (
	maxWants     = 6            // subtrees in transfer at once
	giveUpAfter  = 8 * maxWants // misses in a row
	stalledAfter = 8 * time.Second
	pageTimeout  = 2 * time.Second
	pageRetry    = 20 * time.Millisecond // after a peer says that it cannot
)

// want is one subtree's leaves of some rounds, to be fetched page by page. What
// a peer sends is believed only once it gives a certified root.
type want struct {
	start    uint16 // the next page's prefix
	skip     int    // leaves of that page that have come
	from, to uint64
	take     func(leaves []proof.Leaf, last bool) error // runs in a job
	abort    func()                                     // runs in a job, to undo take

	// For a gift: who else may have it, and whether it has been released meanwhile.
	heirs []roster.Node
	moot  func() bool

	turn    int    // which source to ask
	id      uint64 // of the request that is out; 0 if none is
	askedAt time.Duration
}

// transfer is a set of wants in progress.
type transfer struct {
	sources         func() []roster.Node
	waiting, active []*want
	done            func(error)
	gone            bool          // a peer has dropped part of the range that is being fetched
	last            uint8         // the top of the shard's range in the round that is being fetched
	pageAt          time.Duration // when a page last came
	peerLacks       uint64        // the first round that no peer is known to have applied
	misses          int           // requests in a row that got no page
}

// transfer fetches wants from the shard's other replicas, or from the shard that
// it was split from. It keeps asking until someone can answer.
func (r *Replica) transfer(span proof.ShardCut, wants []*want, done func(error)) {
	l := r.ledger
	l.copy = &transfer{waiting: wants, done: done, last: span.Last, pageAt: r.env.Elapsed(), sources: func() []roster.Node {
		split, heir := r.origin()
		switch {
		case !heir:
			return r.peers()
		case l.loaded():
			return append(r.env.Roster().Replicas(split.Parent), r.peers()...)
		}
		return append(r.peers(), r.env.Roster().Replicas(split.Parent)...)
	}}
	l.startWants()
}

func (l *ledger) startWants() {
	t := l.copy
	for len(t.active) < maxWants && len(t.waiting) > 0 {
		w := t.waiting[0]
		t.waiting, t.active = t.waiting[1:], append(t.active, w)
		w.turn = l.source
		l.ask(w)
	}
	if len(t.active) == 0 {
		l.copy = nil
		t.done(nil)
	}
}

// finish ends a want, and starts the next.
func (l *ledger) finish(w *want) {
	l.copy.active = slices.DeleteFunc(l.copy.active, func(a *want) bool { return a == w })
	l.startWants()
}

func (l *ledger) ask(w *want) {
	if t := l.copy; w.moot != nil && w.moot() {
		w.id = 0
		l.run(func() error { w.abort(); return nil }, func(error) {
			if l.copy == t {
				l.finish(w)
			}
		})
		return
	}
	w.id, w.askedAt = l.env.Rand().Uint64()|1, l.env.Elapsed()
	if sources := slices.Concat(l.copy.sources(), w.heirs); len(sources) > 0 {
		l.env.Send(sources[w.turn%len(sources)].Name, &wire.LeavesRequest{ID: w.id, Start: w.start, From: w.from, To: w.to, Skip: w.skip})
	}
}

// askAnother moves on to the next source.
func (l *ledger) askAnother(w *want) {
	if l.copy.misses++; l.copy.misses%1000 == 100 {
		l.env.Log.Warn("no peer can supply the leaves yet", "subtree", w.start>>8, "round", w.to)
	}
	w.turn++
	l.ask(w)
}

// retryPages asks again for overdue pages. It gives up on a round from before a
// split once a peer is past that split and nobody supplies the range given away.
// Any sooner, and all the replicas might wait for a round that none has reached.
func (r *Replica) retryPages() {
	l := r.ledger
	if l.copy == nil {
		return
	}
	if t := l.copy; t.gone && t.misses >= giveUpAfter && r.spanOf(r.rounds.latest.Cut).Last < t.last {
		r.repair.round = r.rounds.number()
		r.restore("the shard was split while leaves were being copied")
		return
	}
	// The round may be one that no peer can reach without this replica, whose
	// own disk, or an earlier round and its own log, may serve after all.
	if t := l.copy; !l.loaded() && t.misses > 0 && r.env.Elapsed()-t.pageAt > stalledAfter {
		r.repair.index, r.repair.round, r.repair.peerLacks = 0, 0, t.peerLacks
		r.restore("no peer has supplied leaves for a while")
		return
	}
	for _, w := range l.copy.active {
		if w.id != 0 && l.env.Elapsed()-w.askedAt > pageTimeout {
			l.askAnother(w)
		}
	}
}

func (l *ledger) takePage(m *wire.Leaves) {
	t := l.copy
	if t == nil {
		return
	}
	i := slices.IndexFunc(t.active, func(w *want) bool { return w.id == m.ID && w.id != 0 })
	if i < 0 {
		return
	}
	w := t.active[i]
	w.id, t.gone, t.peerLacks = 0, t.gone || m.Gone, max(t.peerLacks, m.Lacks)
	if m.Cannot || m.Next <= int(w.start) {
		l.env.After(pageRetry*time.Duration(1+min(t.misses/maxWants, 20)), func() {
			if l.copy == t {
				l.askAnother(w)
			}
		})
		return
	}
	l.source, t.misses, t.pageAt = w.turn, 0, l.env.Elapsed()
	last := !m.More && m.Next>>8 != int(w.start>>8)
	l.run(func() error {
		leaves, err := wire.ParseLeaves(m.Data)
		if err != nil {
			return err
		}
		return w.take(leaves, last)
	}, func(err error) {
		switch {
		case l.copy != t:
		case err != nil:
			l.copy = nil
			t.done(err)
		case last:
			l.finish(w)
		case m.More:
			w.skip += len(m.Data) / proof.LeafSize
			l.ask(w)
		default:
			w.start, w.skip = uint16(m.Next), 0
			l.ask(w)
		}
	})
}
