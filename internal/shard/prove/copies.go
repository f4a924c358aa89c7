package prove

import (
	"errors"
	"slices"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/proof"
)

const (
	// maxQueuedCopies has room for all that seven new replicas ask for at once.
	maxQueuedCopies = 128
	// maxPageSubtrees bounds those of a page, as each may cost a pass over its leaves on disk.
	maxPageSubtrees = 32
	likelyFull      = 64 << 10 // bytes, past which a page gets all its room at once
)

var errPageFull = errors.New("the page is full")

// ServeLeaves gives a peer one page of certified leaves. released is passed on to it.
func (p *Prover) ServeLeaves(from roster.Node, m *wire.LeavesRequest, released []uint16) {
	if len(p.copies) == maxQueuedCopies {
		p.env.Send(from.Name, &wire.Leaves{ID: m.ID, Cannot: true})
		return
	}
	p.copies = append(p.copies, func() { p.servePage(from, m, released) })
	p.serveCopies()
}

// serveCopies starts the pages that wait, while there is room.
func (p *Prover) serveCopies() {
	for len(p.copies) > 0 && p.scans < maxCopyScans {
		serve := p.copies[0]
		p.copies = p.copies[1:]
		serve()
	}
}

func (p *Prover) servePage(from roster.Node, m *wire.LeavesRequest, released []uint16) {
	subtree, span := m.Start[0], p.ledger.View().Span
	reply, owned := &wire.Leaves{ID: m.ID, Cannot: true, Leads: p.ledger.Leads(), Released: released}, p.owns(subtree)
	if !p.ledger.Loaded() && p.ledger.Opened() {
		p.serveStored(from, m, reply)
		return
	}
	if p.ledger.Loaded() {
		_, held := p.ledger.Store().Round(subtree)
		_, born := p.ledger.Applied().Cut.Of(from.Shard)
		peer := from.Shard == span.Shard
		// A shard that is not born yet follows this one's range, as a peer does.
		reply.Gone = (peer || !born) && subtree > span.Last && !held
		if peer {
			reply.Lacks = p.ledger.Round() + 1
		}
	}
	through := subtree
	if owned {
		through = min(m.Through, span.Last)
	}
	p.scanAndSend(maxCopyScans, m.To, from, reply, func(pageReader) error {
		to := m.To
		// A range that a split took stops at the round of that split. It still
		// serves a later round if it has had no leaf since.
		head, held := p.ledger.Store().Head(subtree)
		if !owned && head < to {
			ends, err := p.readRounds(head, to)
			if err != nil || !held || knownToDiffer(ends, subtree) {
				return err
			}
			to = head
		}
		return p.readPage(m, to, through, reply)
	})
}

// serveStored is ServeLeaves while no tree is loaded. The asker checks what it gets.
func (p *Prover) serveStored(from roster.Node, m *wire.LeavesRequest, reply *wire.Leaves) {
	head, held := p.ledger.Store().Head(m.Start[0])
	if self, _ := p.env.Roster().Node(p.env.Name); held && head > 0 && from.Shard == self.Shard {
		reply.Lacks = head + 1
	}
	send := func(error) { p.env.Send(from.Name, reply) }
	if !held || head < m.To || !p.scanStore(maxCopyScans, func(pageReader) error { return p.readPage(m, m.To, m.Start[0], reply) }, send) {
		send(nil)
	}
}

// readPage runs in a job. It puts in reply the page that m asks for, up to a round and a subtree.
func (p *Prover) readPage(m *wire.LeavesRequest, to uint64, through uint8, reply *wire.Leaves) error {
	var data []byte
	next, room := m.Start, wire.PageSize(m.Halvings)
	for range maxPageSubtrees {
		start := next
		if next = (proof.Hash{start[0] + 1}); m.End != (proof.Hash{}) && m.End[0] == start[0] {
			next = m.End
		}
		err := p.ledger.Store().ScanRange(start, next, m.From, to, func(leaves []proof.Leaf) error {
			if len(data) > likelyFull {
				data = slices.Grow(data, room*proof.LeafSize)
			}
			fit := min(len(leaves), room)
			data, room = wire.AppendLeaves(data, leaves[:fit]), room-fit
			if fit < len(leaves) {
				next = leaves[fit].ID
				return errPageFull
			}
			return nil
		})
		if err != nil && !errors.Is(err, errPageFull) {
			return err
		}
		if err != nil || next == m.End || start[0] >= through {
			break
		}
	}
	reply.Cannot, reply.Next, reply.Data = false, next, data
	return nil
}

// knownToDiffer reports whether a subtree changed between two rounds. If either is
// thin it cannot tell, and leaves that to the peer, who checks what it copies.
func knownToDiffer(ends [2]chain.Round, subtree uint8) bool {
	return !ends[0].Thin() && !ends[1].Thin() && ends[0].Roots[subtree] != ends[1].Roots[subtree]
}
