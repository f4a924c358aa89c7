package dispatch

import "iter"

const pageSize = 1 << 12

// table holds the pending requests. It grows a page at a time. The host bounds it.
type table struct {
	number uint32
	pages  []*[pageSize]request
	// By slot. A free slot has no sink, and is due never.
	sinks  []Sink
	due    []Instant // when the request next needs attention
	free   []uint32
	firsts index
	// joiners counts the requests that have joined another.
	joiners int
	// serial starts anywhere, so that answers owed to this gateway's previous run match nothing.
	serial uint32
}

func (t *table) at(slot uint32) *request { return &t.pages[slot/pageSize][slot%pageSize] }

func (t *table) add(o *Order, to Sink) *request {
	if len(t.free) == 0 {
		if len(t.sinks)%pageSize == 0 {
			t.pages = append(t.pages, new([pageSize]request))
		}
		t.free = append(t.free, uint32(len(t.sinks)))
		t.sinks, t.due = append(t.sinks, nil), append(t.due, never)
	}
	slot := t.free[len(t.free)-1]
	t.free = t.free[:len(t.free)-1]
	t.serial++
	r := t.at(slot)
	*r = request{Order: *o, state: firstState(o), askedRound: o.MinRound, slot: slot, table: t.number, serial: t.serial, awaited: noRound, before: slot, after: slot}
	t.sinks[slot] = to
	return r
}

// find returns the pending request that a tag names, or nil, and which of its tries.
func (t *table) find(tag uint64) (r *request, try uint8) {
	slot := uint32(tag) % (1 << slotBits)
	inUse := tableOf(tag) == t.number && int(slot) < len(t.sinks) && t.sinks[slot] != nil
	if !inUse || t.at(slot).serial != uint32(tag>>32) {
		return nil, 0
	}
	return t.at(slot), uint8(tag >> tryShift)
}

func (t *table) remove(r *request) {
	t.sinks[r.slot], t.due[r.slot] = nil, never
	t.free = append(t.free, r.slot)
}

// join puts r last in first's ring.
func (t *table) join(r, first *request) {
	r.apply(onJoin)
	t.joiners++
	r.before, r.after = first.before, first.slot
	t.at(r.before).after, first.before = r.slot, r.slot
}

// leave undoes join. A poll can go on alone, but a retry must now be ended.
func (t *table) leave(r *request) {
	t.at(r.before).after, t.at(r.after).before = r.after, r.before
	r.before, r.after = r.slot, r.slot
	r.apply(onLeave)
	t.joiners--
}

// Joiners returns how many of the pending requests have joined another.
func (d *Dispatcher) Joiners() int { return d.table.joiners }

// joined yields those that have joined first, oldest first. The one in hand may leave.
func (t *table) joined(first *request) iter.Seq[*request] {
	return func(yield func(*request) bool) {
		for slot := first.after; slot != first.slot; {
			r := t.at(slot)
			slot = r.after
			if !yield(r) {
				return
			}
		}
	}
}
