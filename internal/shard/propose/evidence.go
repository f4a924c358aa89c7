package propose

import (
	"cmp"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/shard/ledger"
	"keelstone.example/keelstone/proof"
)

const (
	// keepers is how many seats must have saved each absence proof, and each witness: one more than may lie or fail.
	keepers = proof.CommitteeSize - proof.Quorum + 1
	// shunFor is how long a seat that was late to save absence proofs is the last to be given any.
	shunFor = 10 * time.Second
)

// Deposit is the evidence for some spends of one entry, on its way to the seats' disks. With it, the seats can
// settle those spends though this shard and their gateway are lost, and every seat restarts.
//
// It is complete once three seats have saved the absence proofs, so that one honest seat has them, and five
// the receipts, so that three honest seats can vouch for the acceptance. Only then may a client be told.
type Deposit struct {
	p        *Proposer
	absences wire.Absences
	receipts wire.Receipts
	first    []string // who is sent the absence proofs, unless some fail
	madeAt   time.Duration

	asked, hasAbsences, hasReceipts ballot.Seats

	done                func() // nil until the receipts are sent
	firstSentAt, sentAt time.Duration
	repeats             int // each waits twice as long as the last
}

// deposits is a term's incomplete ones.
type deposits struct {
	open     []*Deposit                         // by rising number
	number   uint64                             // of the newest
	quick    ballot.Seats                       // the first five to save the latest receipts
	answered [proof.CommitteeSize]time.Duration // when the latest receipts that each seat has saved were first sent
	shunned  [proof.CommitteeSize]time.Duration // until when
}

// NewDeposit begins one for all of an entry that has just been logged, or else for duplicates of some of its spends. Their absence
// proofs go only if the seats turn out to lack the entry's: a new leader gets a duplicate of every spend that it inherits.
func (p *Proposer) NewDeposit(e *ledger.Entry, whole bool) *Deposit {
	p.deposits.number++
	number, bulk := p.deposits.number, p.untilCertified(e.At.Index, nil)
	d := &Deposit{
		p: p, madeAt: p.env.Elapsed(),
		absences: wire.Absences{Index: e.At.Index, Deadline: e.Deadline, Deposit: number, Bulk: bulk},
		receipts: wire.Receipts{Position: e.At, Deadline: e.Deadline, Deposit: number, Bulk: bulk},
	}
	if whole {
		d.absences.Term, d.first = e.At.Term, d.chooseKeepers(keepers)
	}
	p.deposits.open = append(p.deposits.open, d)
	return d
}

// chooseKeepers names up to count seats that have not been asked yet. The acceptance waits for
// each of them, so the five that were first to save the last receipts take turns.
func (d *Deposit) chooseKeepers(count int) (names []string) {
	all, bySeat, prompt := &d.p.deposits, d.p.cfg.Routes.BySeat(), ballot.Seats(d.p.cfg.Routes.Prompt())
	rank := func(seat int) int {
		switch {
		case !prompt.Has(seat):
			return 3
		case d.p.env.Elapsed() < all.shunned[seat]:
			return 2
		case !all.quick.Has(seat) && !d.hasReceipts.Has(seat):
			return 1
		}
		return 0
	}
	var seats []int
	for turn := range uint64(proof.CommitteeSize) {
		if seat := int((d.absences.Index*keepers + turn) % proof.CommitteeSize); bySeat[seat] != "" && !d.asked.Has(seat) {
			seats = append(seats, seat)
		}
	}
	slices.SortStableFunc(seats, func(a, b int) int { return cmp.Compare(rank(a), rank(b)) })
	for _, seat := range seats[:min(len(seats), count)] {
		d.asked.Add(seat)
		names = append(names, bySeat[seat])
	}
	return names
}

// SendAbsences is for a job, which must end before SendReceipts is called.
func (d *Deposit) SendAbsences(data []byte) {
	d.absences.Data = data
	for _, name := range d.first {
		d.p.env.Send(name, &d.absences)
	}
}

// SendReceipts tells every seat that the spends are in a marked entry. It calls
// done once the deposit is complete, unless a round decides the entry first.
func (d *Deposit) SendReceipts(digests []byte, done func()) {
	d.receipts.Data, d.done = digests, done
	d.firstSentAt, d.sentAt = d.p.env.Elapsed(), d.p.env.Elapsed()
	for _, name := range d.p.cfg.Routes.all() {
		d.p.env.Send(name, &d.receipts)
	}
}

// takeSaved takes a seat's answer.
func (p *Proposer) takeSaved(seat int, m *wire.Saved) {
	at, found := slices.BinarySearchFunc(p.deposits.open, m.Deposit, func(d *Deposit, number uint64) int { return cmp.Compare(d.receipts.Deposit, number) })
	if !found {
		return
	}
	d := p.deposits.open[at]
	if d.hasReceipts.Add(seat); m.Absences {
		d.hasAbsences.Add(seat)
	}
	p.deposits.answered[seat] = max(p.deposits.answered[seat], d.firstSentAt)
	if d.hasReceipts.Len() == proof.Quorum {
		p.deposits.quick = d.hasReceipts
	}
	if d.complete() {
		p.deposits.open = slices.Delete(p.deposits.open, at, at+1)
		d.done()
	}
}

func (d *Deposit) complete() bool {
	saved := d.done != nil && d.hasReceipts.Quorum() && d.hasAbsences.Len() >= keepers
	return saved && d.p.cfg.Routes.sittingSince(d.p.cfg.Rounds.Judge().Committee(), d.madeAt)
}

// chaseDeposits ends those that are complete or decided, and sends again what seems lost.
func (p *Proposer) chaseDeposits() {
	var last *Deposit
	p.deposits.open = slices.DeleteFunc(p.deposits.open, func(d *Deposit) bool {
		switch {
		case d.absences.Index <= p.ledger.Span().Index || d.absences.Deadline <= p.ledger.Round():
			return true
		case d.complete():
			d.done()
			return true
		case d.done != nil && (last == nil || d.firstSentAt >= last.firstSentAt):
			last = d
		}
		return false
	})
	for _, d := range p.deposits.open {
		if d.done != nil && p.flow.Overdue(0, (p.env.Elapsed()-d.sentAt)>>min(d.repeats, maxDoublings)) {
			d.repeat(d == last)
		}
	}
}

// repeat is for a deposit that is overdue. A full link would explain that, and more bytes would then do harm. So, as in TCP,
// receipts go again only to a seat that has answered later ones, unless they were the last to be sent. Absence
// proofs go to other seats only once five have saved the receipts, which were behind them on the links.
func (d *Deposit) repeat(last bool) {
	p, now := d.p, d.p.env.Elapsed()
	if d.hasReceipts.Quorum() {
		d.replaceKeepers()
		d.sentAt, d.repeats = now, d.repeats+1
		return
	}
	before := d.sentAt
	for seat, name := range p.cfg.Routes.BySeat() {
		if name != "" && !d.hasReceipts.Has(seat) && (last || p.deposits.answered[seat] > before) {
			p.env.Send(name, &d.receipts)
			d.sentAt = now
		}
	}
	if d.sentAt != before {
		d.repeats++
	}
}

func (d *Deposit) replaceKeepers() {
	missing := keepers - d.hasAbsences.Len()
	if missing <= 0 {
		return
	}
	for seat := range proof.CommitteeSize {
		if d.asked.Has(seat) && !d.hasAbsences.Has(seat) {
			d.p.deposits.shunned[seat] = d.p.env.Elapsed() + shunFor
		}
	}
	if d.asked |= d.hasAbsences; d.asked&d.hasReceipts == d.hasReceipts { // all who answer have had their turn
		d.asked = d.hasAbsences
	}
	for _, name := range d.chooseKeepers(missing) {
		d.p.env.Send(name, &d.absences)
		d.p.env.Send(name, &d.receipts) // which is what a seat answers
	}
}
