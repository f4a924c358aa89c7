package propose

import (
	"time"

	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/proof"
)

// deposit is some receipts on their way to the seats' disks. It is complete once five have synced
// them, so that three honest seats can vouch for those acceptances to a gateway that never saw them.
type deposit struct {
	receipts        wire.Receipts
	index, deadline uint64 // the highest of its entries'
	done            func()

	saved               ballot.Seats
	firstSentAt, sentAt time.Duration
	repeats             int // each waits twice as long as the last
}

// deposits is a term's. One is under way at a time.
type deposits struct {
	open   *deposit
	number uint64 // of the newest
}

// Deposit sends every seat some receipts. It calls done once five have synced them,
// or rounds have decided all their entries. It must not be called again until then.
func (p *Proposer) Deposit(receipts []byte, done func()) {
	p.deposits.number++
	d := &deposit{receipts: wire.Receipts{Deposit: p.deposits.number}, done: done, firstSentAt: p.env.Elapsed()}
	for entry := range wire.ReceiptsIn(receipts) {
		d.index, d.deadline = max(d.index, entry.Position.Index), max(d.deadline, entry.Deadline)
	}
	d.receipts.Bulk = p.untilCertified(d.index, receipts)
	p.deposits.open = d
	p.sendDeposit(d)
}

func (p *Proposer) sendDeposit(d *deposit) {
	d.sentAt = p.env.Elapsed()
	for seat, name := range p.cfg.Routes.BySeat() {
		if name != "" && !d.saved.Has(seat) {
			p.env.Send(name, &d.receipts)
		}
	}
}

// takeSaved takes a seat's answer.
func (p *Proposer) takeSaved(seat int, m *wire.Saved) {
	d := p.deposits.open
	if d == nil || d.receipts.Deposit != m.Deposit || d.saved.Has(seat) {
		return
	}
	// A deposit that was sent again counts too, as a slow disk is the usual cause of that.
	d.saved.Add(seat)
	p.keepers.noteSync(seat, p.env.Elapsed()-d.firstSentAt)
	if d.saved.Quorum() {
		for slower := range proof.CommitteeSize {
			if !d.saved.Has(slower) {
				p.keepers.noteOutrun(slower, p.env.Elapsed()-d.firstSentAt)
			}
		}
		p.endDeposit()
	}
}

func (p *Proposer) endDeposit() {
	d := p.deposits.open
	p.deposits.open = nil
	d.done()
}

// chaseDeposit ends one that is of no more use, or sends it again if it is overdue.
func (p *Proposer) chaseDeposit() {
	switch d := p.deposits.open; {
	case d == nil:
	case d.index <= p.ledger.Span().Index || d.deadline <= p.ledger.Round():
		p.endDeposit()
	case p.flow.Overdue(0, (p.env.Elapsed()-d.sentAt)>>min(d.repeats, maxDoublings)):
		d.repeats++
		p.sendDeposit(d)
	}
}
