package voucher

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/proof"
)

// Entry is what came of one report in a list.
type Entry struct {
	Credit       // zero unless the report is true
	Repeat bool  // an earlier entry has this credit, so do not count it again
	Err    error // why it is not credited in full. Give an ErrUnsettled report again
}

// Books checks a list of reports as Check does, on any terms, and much sooner than one by one. It credits no serial for
// more than it was issued with, in the order given. It keeps nothing. If progress is set, it is told how many are done.
func (w *Wallet) Books(ctx context.Context, reports [][]byte, progress func(done int)) ([]Entry, error) {
	return w.newLedger(true, func(Terms) bool { return true }).enterAll(ctx, reports, progress)
}

// ledger sets one list of reports against the books.
type ledger struct {
	*Wallet
	wanted func(Terms) bool
	dated  bool // even terms that never lapse need their dates

	counted map[proof.Hash]Entry
	drawn   map[Serial]uint64
	reread  bool // the books have been read again, for a serial that they lacked
	hurried bool // the token has refused to fetch ahead, which is then left off
}

func (w *Wallet) newLedger(dated bool, wanted func(Terms) bool) *ledger {
	return &ledger{Wallet: w, wanted: wanted, dated: dated, counted: map[proof.Hash]Entry{}, drawn: map[Serial]uint64{}}
}

// reportsAhead is how many reports' proofs and dates are fetched together.
const reportsAhead = 256

func (l *ledger) enterAll(ctx context.Context, reports [][]byte, progress func(done int)) ([]Entry, error) {
	if err := l.readBooks(ctx); err != nil {
		return nil, err
	}
	entries := make([]Entry, 0, len(reports))
	for some := range slices.Chunk(reports, reportsAhead) {
		payments, refusals := atOnce(some, l.parse)
		l.fetchAhead(ctx, slices.DeleteFunc(slices.Clone(payments), func(p *payment) bool { return p == nil }))
		for i, p := range payments { // in turn, as a gateway cuts off a caller that keeps asking far beyond its rate
			e := Entry{Err: refusals[i]}
			if p != nil {
				e = l.enterOne(ctx, p)
			}
			if errors.Is(e.Err, ErrUnsettled) { // it fails alone, unless the network is out of reach
				if _, err := l.latest(ctx); err != nil {
					return nil, errors.Join(e.Err, err)
				}
			}
			entries = append(entries, e)
		}
		if progress != nil {
			progress(len(entries))
		}
	}
	return entries, nil
}

// parse returns a report that passes every check that needs no network.
func (l *ledger) parse(report []byte) (*payment, error) {
	p, err := parsePayment(report)
	if err != nil {
		return nil, err
	}
	if !l.wanted(p.price.Terms) {
		return nil, fmt.Errorf("%w: it is a payment on other terms", ErrForeign)
	}
	if err := l.checkReport(p); err != nil {
		return nil, err
	}
	return p, nil
}

func (l *ledger) enterOne(ctx context.Context, p *payment) Entry {
	if err := l.checkHistories(ctx, p.paid...); err != nil {
		return Entry{Err: err}
	}
	round, err := l.committedIn(ctx, p.deal)
	if err != nil {
		return Entry{Err: err}
	}
	if e, repeat := l.counted[p.deal.payload()]; repeat {
		e.Repeat = true
		return e
	}
	var at time.Time
	if l.needsDate(p) {
		at, err = l.dateOf(ctx, round)
	}
	var lapsed error
	if err == nil {
		if err = l.checkRound(ctx, p.price.Terms, round); errors.Is(err, ErrLapsed) {
			lapsed, err = err, nil
		}
	}
	unlisted := func(h *history) bool { return l.books.amountOf(h) == 0 }
	if err == nil && !l.reread && slices.ContainsFunc(p.paid, unlisted) {
		if err = l.readBooks(ctx); err != nil {
			err = unsettled(err)
		}
		l.reread = err == nil
	}
	if damage := l.books.damaged(); err == nil && damage != nil && slices.ContainsFunc(p.paid, unlisted) {
		err = unsettled(fmt.Errorf("its batch may be one that cannot be read: %w", damage))
	}
	if err != nil {
		return Entry{Err: err}
	}
	var e Entry
	e.Credit, e.Err = l.credit(p, lapsed, l.drawn)
	e.Time = at
	l.counted[e.Key] = e
	return e
}

func (l *ledger) needsDate(p *payment) bool { return l.dated || p.price.Lapses != 0 }

// fetchAhead fills the caches that enterOne reads. It decides nothing, so a failure only leaves enterOne more to ask.
func (l *ledger) fetchAhead(ctx context.Context, payments []*payment) {
	if l.hurried || len(payments) < 2 {
		return
	}
	q := l.inquire()
	var ids []proof.Hash
	for _, p := range payments {
		q.recall(p.deal)
		ids = append(ids, p.deal.ids()...)
		for _, h := range p.paid {
			for input, s := range h.path() {
				q.recall(s.deal)
				ids = append(ids, s.spends(input)...)
			}
		}
	}
	once := client.ProveOptions{GiveUp: func(client.Refusal, string, time.Duration) bool { return true }}
	for some := range slices.Chunk(q.known.unspent(distinct(ids)), proof.MaxBundleStates) {
		_, answers, err := l.client.ProveWith(ctx, some, once)
		if q.add(answers...); err != nil {
			l.hurried = true
			return
		}
	}
	var rounds []uint64
	for _, p := range payments {
		if l.needsDate(p) && p.deal.decide(q.known) == committed {
			round := p.deal.lastBound(q.known)
			if rounds = append(rounds, round); p.price.checkLapse() != nil {
				rounds = append(rounds, round-1)
			}
		}
	}
	slices.Sort(rounds)
	l.hurried = each(ctx, slices.Compact(rounds), func(_ int, round uint64) error {
		_, err := l.dateOf(ctx, round)
		return err
	}) != nil
}
