package admit

import (
	"errors"
	"slices"

	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/crypto/branch"
	"keelstone.example/keelstone/internal/shard/ledger"
	"keelstone.example/keelstone/internal/store/tree"
)

// If the shard dies, nobody else can prove a state unspent, or knows what it has accepted. So an
// acceptance goes out with its evidence: an absence proof for the gateway and some
// seats, which carry it to the deadline (package carry), and a receipt for every seat.

// Seats is the way to the seats for an entry's evidence.
type Seats interface {
	AbsenceSender(e *ledger.Entry) func(data []byte)
	SendReceipts(e *ledger.Entry, digests []byte)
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

// evidence is that of a batch's spends which have yet to be called accepted.
type evidence struct {
	absences [][][]byte // the records for each gateway
	digests  []byte
}

func (e *evidence) add(s *spend) {
	for int(s.Gateway) >= len(e.absences) {
		e.absences = append(e.absences, nil)
	}
	e.absences[s.Gateway], e.digests = append(e.absences[s.Gateway], s.absence), append(e.digests, s.digest[:]...)
}

// deposit is the absence proofs of a batch that has just been logged.
type deposit struct {
	batch    *batch
	absences [][][]byte
	toSeats  func([]byte)
}

// depositAbsences has them sent while the log syncs. The batch is not accepted until they have been.
func (a *Admitter) depositAbsences(b *batch) {
	a.deposits = append(a.deposits, deposit{b, b.evidence.absences, a.cfg.Seats.AbsenceSender(b.Entry)})
	b.evidence.absences, b.depositing = nil, true
	if len(a.deposits) == 1 {
		a.sendDeposits()
	}
}

// sendDeposits runs one job at a time, as more would take the loop's share of a full processor.
func (a *Admitter) sendDeposits() {
	taken := slices.Clone(a.deposits)
	a.env.Go(func() {
		for _, d := range taken {
			d.toSeats(a.sendAbsences(d.batch, d.absences))
		}
	}, func() {
		if a.deposits = slices.Delete(a.deposits, 0, len(taken)); len(a.deposits) > 0 {
			a.sendDeposits()
		}
		for _, d := range taken {
			if d.batch.depositing = false; d.batch.acceptable() && !a.stopped {
				a.announce(d.batch)
			}
		}
	})
}

// sendAbsences sends each gateway its records, and returns them all.
func (a *Admitter) sendAbsences(b *batch, byGateway [][][]byte) []byte {
	all := slices.Concat(slices.Concat(byGateway...)...)
	rest := all
	for gateway, records := range byGateway {
		size := 0
		for _, record := range records {
			size += len(record)
		}
		if size > 0 {
			a.cfg.Outlet.SendAbsences(gateway, &wire.Absences{Index: b.At.Index, Deadline: b.Deadline, Bulk: wire.Bulk{Data: rest[:size]}})
		}
		rest = rest[size:]
	}
	return all
}

// sendEvidence sends the rest, just ahead of some acceptances.
func (a *Admitter) sendEvidence(b *batch) {
	e := b.evidence
	if b.evidence = (evidence{}); len(e.digests) > 0 && a.inTime(b) {
		a.sendAbsences(b, e.absences)
		a.cfg.Seats.SendReceipts(b.Entry, e.digests)
	}
}
