package prove

import (
	"errors"
	"fmt"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/store/leafstore"
	"keelstone.example/keelstone/internal/store/tree"
	"keelstone.example/keelstone/proof"
)

// Bounds on the pages that a replica reads for others, which must not slow its
// rounds. A page starts only while fewer than so many are being read.
const (
	maxCopyScans  = 3 // for a peer, which cannot work until it has them
	maxOtherScans = 2 // for an audit or a backup

	backupLeaves = 1 << 14 // about a megabyte
)

const notHeld = "the replica does not hold that range at that round yet"

// pageReader reads up to maxLeaves leaves of the rounds from to to, from the ID
// start on, and says where the next page starts. Copies, audits and backups all
// page this way. The asker holds the cursor, so a replica keeps nothing between
// pages, and any of its peers can serve the next one.
type pageReader = func(start proof.Hash, from, to uint64, maxLeaves int) (leaves []proof.Leaf, next proof.Hash, err error)

// scan starts a job that reads leaves up to a round, and reports whether it did.
// It does not if that round is not applied, or if limit scans already run.
func (p *Prover) scan(limit int, round uint64, work func(pageReader) error, done func(error)) bool {
	return p.ledger.Loaded() && round <= p.ledger.Round() && p.scanStore(limit, work, done)
}

// scanStore is scan for whatever the store holds.
func (p *Prover) scanStore(limit int, work func(pageReader) error, done func(error)) bool {
	if p.scans >= limit {
		return false
	}
	p.scans++
	p.ledger.Run(func() error { return work(p.ledger.Store().ScanFrom) }, func(err error) {
		p.scans--
		done(err)
		p.ledger.NoteFailedRead(err)
		p.serveCopies()
	})
	return true
}

// scanAndSend sends m once a scan has completed it, or as it is if none can start.
func (p *Prover) scanAndSend(limit int, round uint64, to roster.Node, m any, fill func(pageReader) error) {
	started := p.scan(limit, round, fill, func(error) { p.env.Send(to.Name, m) })
	if !started {
		p.env.Send(to.Name, m)
	}
}

func (p *Prover) owns(subtree uint8) bool {
	return p.ledger.Loaded() && p.ledger.View().Span.Has(subtree)
}

// ServeAudit gives a gateway one page of the witness between two rounds.
func (p *Prover) ServeAudit(from roster.Node, m *wire.AuditRequest) {
	if !p.owns(m.Start[0]) || m.To > p.ledger.Round() {
		p.env.Send(from.Name, &wire.AuditPage{ID: m.ID, Error: notHeld})
		return
	}
	reply := &wire.AuditPage{ID: m.ID, Error: wire.Busy, Busy: p.scans >= maxOtherScans}
	p.scanAndSend(maxOtherScans, m.To, from, reply, func(read pageReader) error {
		ends, err := p.readRounds(m.From, m.To)
		if err == nil {
			audit := tree.Audit{Shape: p.env.Shape, From: m.From, To: m.To, Old: ends[0].Roots, New: ends[1].Roots, Scan: read}
			reply.Data, reply.Next, reply.Done, err = audit.Page(m.Start, m.Start[0])
		}
		reply.Error = wire.ErrorText(err)
		return err
	})
}

// Export reads one page of the leaves up to a certified round, for a backup, as
// leafstore's ScanFrom does. It comes after all other work: while the ledger is
// busy it does nothing and reports false. done runs on the loop, unless the
// ledger is retired first.
func (p *Prover) Export(start proof.Hash, round uint64, done func(leaves []proof.Leaf, next proof.Hash, err error)) bool {
	if p.ledger.Busy() {
		return false
	}
	var leaves []proof.Leaf
	var next proof.Hash
	return p.scan(maxOtherScans, round, func(read pageReader) (err error) {
		leaves, next, err = read(start, 0, round, backupLeaves)
		return err
	}, func(err error) {
		if errors.Is(err, leafstore.ErrNotHeld) {
			err = fmt.Errorf("a split has taken subtree %d away", start[0])
		}
		done(leaves, next, err)
	})
}

// readRounds runs in a job.
func (p *Prover) readRounds(from, to uint64) (ends [2]chain.Round, err error) {
	ends[0], err = p.cfg.Round(from)
	if err == nil {
		ends[1], err = p.cfg.Round(to)
	}
	return ends, err
}
