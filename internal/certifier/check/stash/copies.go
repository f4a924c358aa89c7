package stash

import (
	"bytes"
	"slices"

	"keelstone.example/keelstone/internal/certifier/check/carry"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/proof"
)

// Nothing is deleted while rounds have stopped, and leaders then send the same things again and again. So a seat
// looks for a copy that it has synced before it stores another.

// Copies is the parts that are synced under one name.
type Copies []carry.Part

// Copies returns none unless the part is of a planned slice, as no other is built twice under one name.
func (s *Stash) Copies(shard uint16, head carry.Head) (copies Copies) {
	if !head.Slice.Planned() {
		return nil
	}
	for _, f := range s.shard(shard).witnesses.files {
		for i := range f.parts {
			if f.synced && f.parts[i].Head == head {
				copies = append(copies, f.parts[i])
			}
		}
	}
	return copies
}

// Have is for a job. It reads the copies back, so neither damage nor a leader's word makes one count.
func (c Copies) Have(body carry.Body) bool {
	return slices.ContainsFunc(c, func(p carry.Part) bool {
		stored := p.Read()
		return bytes.Equal(stored.Witness, body.Witness) && slices.Equal(stored.Leaves, body.Leaves)
	})
}

// lacking returns a deposit without the receipts that are synced already. Each new leader deposits those of the spends that are sent to it again.
func (s *series) lacking(m *wire.Receipts) *wire.Receipts {
	entries, before := slices.Collect(wire.ReceiptsIn(m.Data)), s.reached
	var held map[place]map[wire.Receipt]bool
	for _, e := range entries {
		if s.reached = max(s.reached, e.Position.Index); e.Position.Index <= before {
			if held == nil {
				held = map[place]map[wire.Receipt]bool{}
			}
			held[place{e.Position, e.Deadline}] = map[wire.Receipt]bool{}
		}
	}
	if held == nil {
		return m
	}
	s.findHeld(held)
	news := &wire.Receipts{}
	for _, e := range entries {
		var data []byte
		for _, receipt := range wire.EachReceipt(e.Data) {
			if !held[place{e.Position, e.Deadline}][receipt] {
				data = append(data, receipt[:]...)
			}
		}
		if e.Data = data; len(data) > 0 {
			news.Data = e.Append(news.Data)
		}
	}
	return news
}

// place is all that an entry's receipts say, but for the spends.
type place struct {
	at       proof.Position
	deadline uint64
}

// findHeld fills in the synced receipts of some places.
func (s *series) findHeld(held map[place]map[wire.Receipt]bool) {
	for _, f := range s.files {
		for _, e := range f.receipts {
			if set := held[place{e.Position, e.Deadline}]; set != nil && f.synced {
				for _, receipt := range wire.EachReceipt(e.Data) {
					set[receipt] = true
				}
			}
		}
	}
}
