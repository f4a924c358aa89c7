package admit

import (
	"errors"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/crypto/branch"
	"keelstone.example/keelstone/internal/shard/answer"
	"keelstone.example/keelstone/internal/shard/ledger"
	"keelstone.example/keelstone/internal/store/tree"
	"keelstone.example/keelstone/proof"
)

// If the shard dies, nobody else can prove a state unspent, or knows what it has accepted. So a spend is
// called accepted only once the seats have saved its evidence: an absence proof, which they carry to the
// deadline (package carry), and a receipt. Its gateway gets the absence proof too.

// slowDeposit is when gateways are told that spends are marked, though not yet accepted. A gateway sends only
// so many spends ahead of their answers, and would otherwise refuse a load that the shard can carry.
const slowDeposit = 100 * time.Millisecond

// Deposit takes the evidence for some spends of one entry to the seats.
type Deposit interface {
	// SendAbsences is called from a job, while the log syncs.
	SendAbsences(data []byte)
	// SendReceipts follows once the entry is marked. It calls done when enough seats have saved both.
	SendReceipts(digests []byte, done func())
}

// noteUnspent records that a view lacks the spend's state. It reports false if the proof of that needs a read.
// On any other failure the spend is left to be screened again.
func (s *spend) noteUnspent(v ledger.View, batch *tree.Batch) bool {
	if s.absence != nil { // an earlier round's will do
		s.unspent = v.Snapshot
		return true
	}
	var room [2048]byte
	absence, _, _, err := v.Snapshot.Prove(room[:0], s.id, batch)
	if err == nil {
		s.unspent, s.digest = v.Snapshot, wire.SpendDigest(s.raw)
		s.absence = wire.AppendBranch(make([]byte, 0, len(absence)), s.id, branch.Of(absence))
	}
	return !errors.Is(err, tree.ErrNeedsRead)
}

// evidence is that of some spends of a batch, which are to be called accepted together:
// those that it was logged with, or duplicates of them that were screened in one job.
type evidence struct {
	batch    *batch
	senders  []answer.Origin
	absences [][][]byte // the records for each gateway
	digests  []byte
	fresh    bool // it has a spend that the batch's own evidence lacks, and so needs a deposit
	deposit  Deposit
	saved    bool
	copies   []*evidence // that need no deposit, and wait for this one's
}

// has reports whether this very spend, signature and all, is at a place in the evidence.
func (e *evidence) has(place int, s *spend) bool {
	return e != nil && proof.Hash(e.digests[place*proof.HashSize:]) == s.digest
}

// addEvidence adds a spend's to what the next call of deposit will take.
func (b *batch) addEvidence(s *spend, place int) {
	if b.gathered == nil {
		b.gathered = &evidence{batch: b}
	}
	e := b.gathered
	for int(s.Gateway) >= len(e.absences) {
		e.absences = append(e.absences, nil)
	}
	e.absences[s.Gateway], e.digests = append(e.absences[s.Gateway], s.absence), append(e.digests, s.digest[:]...)
	e.senders, e.fresh = append(e.senders, s.Origin), e.fresh || !b.own.has(place, s)
}

// deposit starts a logged batch's new evidence on its way.
func (a *Admitter) deposit(b *batch) {
	if b.gathered == nil {
		return
	}
	if b.gathered.fresh {
		b.gathered.deposit = a.cfg.NewDeposit(b.Entry, b.gathered == b.own)
	}
	if a.unsent, b.gathered = append(a.unsent, b.gathered), nil; len(a.unsent) == 1 {
		a.sendAbsences()
	}
}

// sendAbsences runs one job at a time, as more would take the loop's share of a full processor.
func (a *Admitter) sendAbsences() {
	taken := slices.Clone(a.unsent)
	a.env.Go(func() {
		for _, e := range taken {
			if all := a.sendToGateways(e); e.fresh {
				e.deposit.SendAbsences(all)
			}
		}
	}, func() {
		if a.unsent = slices.Delete(a.unsent, 0, len(taken)); len(a.unsent) > 0 {
			a.sendAbsences()
		}
		for _, e := range taken {
			e.absences, e.batch.unreceipted = nil, append(e.batch.unreceipted, e)
			a.sendReceipts(e.batch)
		}
	})
}

// sendToGateways sends each gateway its records, and returns them all.
func (a *Admitter) sendToGateways(e *evidence) []byte {
	all := slices.Concat(slices.Concat(e.absences...)...)
	rest := all
	for gateway, records := range e.absences {
		size := 0
		for _, record := range records {
			size += len(record)
		}
		if size > 0 {
			a.cfg.Outlet.SendAbsences(gateway, &wire.Absences{Index: e.batch.At.Index, Deadline: e.batch.Deadline, Bulk: wire.Bulk{Data: rest[:size]}})
		}
		rest = rest[size:]
	}
	return all
}

// sendReceipts sends those that wait, if their batch is safe. A gateway may take three of them for an acceptance.
func (a *Admitter) sendReceipts(b *batch) {
	if !b.safe || a.stopped {
		return
	}
	for _, e := range b.unreceipted {
		switch {
		case !a.inTime(b):
			continue
		case e.fresh:
			e.deposit.SendReceipts(e.digests, func() { a.announce(e) })
		case b.own.saved:
			a.announce(e)
			continue
		default:
			b.own.copies = append(b.own.copies, e)
		}
		a.env.After(slowDeposit, func() { a.tell(e, wire.Marked, nil) })
	}
	b.unreceipted = nil
}

// announce tells the senders of some spends that they are accepted.
func (a *Admitter) announce(e *evidence) {
	a.tell(e, wire.Accepted, wire.AcceptedBody(e.batch.At, e.batch.Deadline))
	for _, waiting := range e.copies {
		a.announce(waiting)
	}
	e.saved, e.senders, e.copies, e.deposit = true, nil, nil, nil
}

func (a *Admitter) tell(e *evidence, kind wire.Kind, body []byte) {
	if len(e.senders) == 0 || a.stopped || !a.inTime(e.batch) {
		return
	}
	out := a.cfg.Outlet.Replies()
	for _, sender := range e.senders {
		out.Add(sender, kind, body)
	}
	out.Send()
}
