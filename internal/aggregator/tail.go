package aggregator

import (
	"errors"
	"fmt"

	"keelstone.example/keelstone/proof"
)

// readAhead bounds the spends that a replica that is catching up holds beyond
// those of the round that it applies next.
const readAhead = 300_000

// tail is the marked log past the applied cut, parsed.
type tail struct {
	after   uint64 // the index before the first entry
	entries []*entry
	spends  int
	reading bool
}

func (t *tail) end() uint64 { return t.after + uint64(len(t.entries)) }

// between returns the entries after one index, up to and including another.
func (t *tail) between(after, upTo uint64) []*entry {
	return t.entries[after-t.after : upTo-t.after : upTo-t.after]
}

func (t *tail) push(e *entry) {
	t.entries = append(t.entries, e)
	t.spends += len(e.leaves)
}

// take removes and returns the entries up to index.
func (t *tail) take(index uint64) []*entry {
	taken := t.between(t.after, index)
	t.after, t.entries = index, append([]*entry(nil), t.entries[len(taken):]...)
	for _, e := range taken {
		t.spends -= len(e.leaves)
	}
	return taken
}

// extendTail brings newly marked entries into the tail: a leader's own from
// memory, and all others from the log.
func (r *Replica) extendTail() {
	l := r.ledger
	t := &l.tail
	if t.reading {
		return
	}
	upTo := r.log.Marked().Index
	if r.leader != nil {
		upTo = r.leader.confirm(upTo)
	}
	after := t.end()
	if upTo <= after || r.farAhead() {
		return
	}
	if after+1 < r.log.First() {
		r.restore("the log no longer reaches back to the tree")
		return
	}
	t.reading = true
	var entries []*entry
	l.run(func() error {
		read, err := r.log.Read(after, upTo)
		for _, raw := range read {
			e, err := parseEntry(raw.Position, raw.Data)
			if err != nil {
				return fmt.Errorf("entry %d: %w", raw.Index, err)
			}
			entries = append(entries, e)
		}
		return err
	}, func(err error) {
		t.reading = false
		for _, e := range entries {
			t.push(e)
		}
		if errors.Is(err, errBadEntry) {
			r.env.Fail(err)
		} else if len(entries) > 0 { // the log repairs itself, and tick tries again
			r.advance()
		}
	})
}

// farAhead reports whether the tail holds the next round and plenty more.
func (r *Replica) farAhead() bool {
	l := r.ledger
	if l.round() >= r.rounds.heardOf && r.rounds.polled() || r.term != 0 && l.round() >= r.rounds.number() || l.tail.spends < readAhead {
		return false
	}
	return l.next.Header.Round != l.round()+1 || l.tail.end() >= r.spanOf(l.next.Cut).Index
}

// candidates lists the leaves that entries offer to a round, in log order,
// each with its place in entries. The tree keeps the first for each state.
func candidates(entries []*entry, round uint64) (leaves []proof.Leaf, places []place) {
	n := 0
	for _, e := range entries {
		n += len(e.leaves)
	}
	leaves, places = make([]proof.Leaf, 0, n), make([]place, 0, n)
	for i, e := range entries {
		if e.deadline < round {
			continue
		}
		leaves = append(leaves, e.leaves...)
		for slot := range e.leaves {
			places = append(places, place{uint16(i), uint16(slot)})
		}
	}
	return leaves, places
}

type place struct{ entry, slot uint16 }
