package aggregator

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"time"

	"keelstone.example/keelstone/internal/roster"
	"keelstone.example/keelstone/internal/sigcheck"
	"keelstone.example/keelstone/internal/tree"
	"keelstone.example/keelstone/internal/wire"
	"keelstone.example/keelstone/proof"
)

const (
	// Signatures are cheaper in batches, and every spend waits for its batch.
	gatherFor    = 4 * time.Millisecond
	gatherSpends = 1024
	maxBatch     = 2 * gatherSpends
	maxScreeners = 8 // jobs at once
	// Batches shrink, down to minBatch, so that a job takes about jobTime at most.
	// Jobs that share too few cores would otherwise hold seconds of work between them.
	minBatch = 64
	jobTime  = 100 * time.Millisecond
	// maxArrivals bounds the spends being screened. A new leader gets two or
	// three rounds' worth at once, as the gateways send again what is pending.
	maxArrivals = 400_000
	// maxScreenWait bounds them in time too, as forgeries make screening several times slower.
	maxScreenWait = 500 * time.Millisecond
)

// spend is a submitted spend on its way to the log.
type spend struct {
	origin
	raw     *proof.Spend
	came    time.Duration
	id      proof.Hash
	signed  bool           // its signature is good, and id is set
	unspent *tree.Snapshot // the snapshot in which its state was last seen unspent
	costly  bool           // its bucket must be read and shown
}

// arrivals is the queue in front of screening.
type arrivals struct {
	spends    []spend // from head on
	head      int
	screening int // spends in jobs
	jobs      int
	batch     int // the most that a job takes; 0 until one has ended
	timer     bool
}

func (q *arrivals) len() int { return len(q.spends) - q.head }

// full reports whether more would be too many, or wait too long.
func (q *arrivals) full(room int, now time.Duration) bool {
	return q.len()+q.screening >= min(maxArrivals, max(room, minRoom)) || q.len() > gatherSpends && now-q.spends[q.head].came > maxScreenWait
}

func (q *arrivals) batchLimit() int { return cmp.Or(q.batch, gatherSpends) }

// noteJob sizes the next batches. A job that was in time cannot shrink them.
func (q *arrivals) noteJob(spends int, took time.Duration) {
	fits := int(time.Duration(spends) * jobTime / max(took, time.Microsecond))
	if took <= jobTime {
		fits = max(fits, q.batchLimit())
	}
	q.batch = min(max(fits, minBatch), 2*q.batchLimit(), maxBatch)
}

// drop removes the first n, and reuses the space once most of it is free.
func (q *arrivals) drop(n int) {
	if q.head += n; q.head >= q.len() {
		q.spends, q.head = slices.Delete(q.spends, 0, q.head), 0
	}
}

func (a *leader) submit(from roster.Node, m *wire.Submit) {
	q, now := &a.arrivals, a.env.Elapsed()
	switch {
	case len(m.Tags) > wire.MaxEntrySpends || len(m.Data) != len(m.Tags)*proof.SpendSize:
		a.r.refuseAll(from, m.Tags, wire.Invalid)
	case a.r.waking():
		a.r.answerAll(from, m.Tags, wire.Again, nil)
	case q.full(a.r.room, now):
		a.r.shedAll(from, m.Tags, screeningBehind)
	default:
		if overload := a.overloaded(); overload != "" && a.closed() == 0 {
			a.r.shedAll(from, m.Tags, overload)
			return
		}
		for i, tag := range m.Tags {
			q.spends = append(q.spends, spend{origin: originOf(from, tag), came: now, raw: (*proof.Spend)(m.Data[i*proof.SpendSize:])})
		}
		a.gather(gatherSpends)
	}
}

// gather screens the arrivals while there are at least enough, and sees that
// the rest do not wait long. If the tree was just found damaged they stay, and
// stepping down sends them back.
func (a *leader) gather(enough int) {
	q := &a.arrivals
	if !a.r.waking() { // admit sends those round again
		a.shedLate()
	}
	for q.len() >= enough && q.jobs < maxScreeners && a.ledger.loaded() {
		n := min(q.len(), q.batchLimit())
		a.screen(slices.Clone(q.spends[q.head:][:n]))
		q.drop(n)
	}
	if q.len() > 0 && !q.timer {
		q.timer = true
		a.env.After(gatherFor, func() {
			if q.timer = false; !a.deposed() {
				a.gather(1)
			}
		})
	}
}

// shedLate refuses what has waited twice the bound. A queue that was let in
// within it can take far longer to empty, and the gateways would send it all again.
func (a *leader) shedLate() {
	q, out := &a.arrivals, a.r.replies()
	out.urgent = true
	for before := a.env.Elapsed() - 2*maxScreenWait; q.len() > gatherSpends && q.spends[q.head].came < before; q.drop(1) {
		out.shed(q.spends[q.head].origin, screeningBehind)
	}
	out.send()
}

// screen checks signatures and looks the states up, in a job. It answers
// forgeries and spent states there, and hands the rest to admit.
func (a *leader) screen(batch []spend) {
	l, q, n := a.ledger, &a.arrivals, len(batch)
	view, start := l.view(), a.env.Elapsed()
	q.jobs, q.screening = q.jobs+1, q.screening+n
	var unread []spend
	l.run(func() error {
		out := a.r.replies()
		batch = checkSignatures(a.env.Network.ID, batch, out)
		batch, unread = view.sift(batch, out)
		out.send()
		return nil
	}, func(error) {
		q.jobs, q.screening = q.jobs-1, q.screening-n
		q.noteJob(n, a.env.Elapsed()-start)
		for _, s := range unread {
			a.readBucket(s)
		}
		a.admit(batch)
		if !a.deposed() {
			a.gather(gatherSpends)
		}
	})
}

type signatureScratch struct {
	spends [maxBatch * proof.SpendSize]byte
	ids    [maxBatch]proof.Hash
	ok     [maxBatch]bool
}

var signatureScratches = sync.Pool{New: func() any { return new(signatureScratch) }}

// checkSignatures returns the spends that their owners signed.
func checkSignatures(network proof.Hash, batch []spend, out *replies) []spend {
	scratch := signatureScratches.Get().(*signatureScratch)
	defer signatureScratches.Put(scratch)
	flat := scratch.spends[:0]
	for i := range batch {
		if !batch[i].signed {
			flat = append(flat, batch[i].raw[:]...)
		}
	}
	ids, ok := scratch.ids[:len(flat)/proof.SpendSize], scratch.ok[:len(flat)/proof.SpendSize]
	sigcheck.Spends(network, flat, ids, ok)
	good := batch[:0]
	for _, s := range batch {
		if !s.signed {
			s.id, s.signed, ids, ok = ids[0], ok[0], ids[1:], ok[1:]
		}
		if s.signed {
			good = append(good, s)
		} else {
			out.refuse(s.origin, wire.Invalid)
		}
	}
	return good
}

// sift answers the spends whose states are spent. It returns those that memory
// shows to be unspent, or that the view is too old for, and those that need a read.
func (v view) sift(batch []spend, out *replies) (rest, unread []spend) {
	rest = batch[:0]
	for _, s := range tree.Peeking(v.snap, batch, func(s *spend) *proof.Hash { return &s.id }) {
		if !within(v.span, s.id[0]) {
			out.add(s.origin, wire.Again, nil)
			continue
		}
		clash, full := v.snap.Peek(s.id)
		s.costly = clash || full
		if clash && s.unspent != v.snap {
			spent, err := v.answer(s.ask(0), false, out)
			if errors.Is(err, tree.ErrNeedsRead) {
				unread = append(unread, s)
			}
			if spent || errors.Is(err, tree.ErrNeedsRead) {
				continue
			}
			if err != nil {
				rest = append(rest, s)
				continue
			}
		}
		s.unspent = v.snap
		rest = append(rest, s)
	}
	return rest, unread
}

// readBucket settles from the disk whether a state with a clashing tag is spent.
func (a *leader) readBucket(s spend) {
	var spent bool
	queued := a.r.read(urgent, func(v view, out *replies) (err error) {
		if spent, err = v.answer(s.ask(0), true, out); err == nil {
			s.unspent = v.snap
		}
		return err
	}, func(error) {
		if !spent {
			a.screenAgain(s)
		}
	})
	if !queued {
		out := a.r.replies()
		out.shed(s.origin, readsBehind)
		out.send()
	}
}

func (a *leader) screenAgain(spends ...spend) {
	if a.deposed() {
		a.r.sendBack(spends)
		return
	}
	a.arrivals.spends = append(a.arrivals.spends, spends...)
	a.gather(gatherSpends)
}

func (s *spend) ask(unspent wire.Kind) ask {
	return ask{origin: s.origin, id: s.id, payload: s.raw.Payload(), unspent: unspent}
}
