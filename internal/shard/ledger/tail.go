package ledger

import (
	"errors"
	"fmt"
	"slices"

	"keelstone.example/keelstone/internal/consensus/attest"
	"keelstone.example/keelstone/internal/shard/flow"
)

// readAhead bounds the spends that a replica that is catching up holds beyond
// those of the round that it applies next.
const readAhead = 300_000

// tail is the marked log past the applied cut, parsed.
type tail struct {
	after   uint64 // the index before the first entry
	entries []*Entry
	spends  int
	reading bool
}

func (t *tail) push(e *Entry) {
	t.entries = append(t.entries, e)
	t.spends += len(e.Leaves)
}

// trim forgets the entries up to index.
func (t *tail) trim(index uint64) {
	passed := int(index - t.after)
	for _, e := range t.entries[:passed] {
		t.spends -= len(e.Leaves)
	}
	t.after, t.entries = index, slices.Clone(t.entries[passed:])
}

// Tail returns the marked entries past the applied cut. Nobody may change the list.
func (l *Ledger) Tail() []*Entry { return l.tail.entries }

// TailSpends returns the number of spends in the tail.
func (l *Ledger) TailSpends() int { return l.tail.spends }

// End returns the index of the tail's last entry.
func (l *Ledger) End() uint64 { return l.tail.after + uint64(len(l.tail.entries)) }

// ProposedEnd returns the index of the last proposal, if the proposals follow on from the tail, and else End.
func (l *Ledger) ProposedEnd() uint64 {
	if n := len(l.proposed); n > 0 && l.proposed[n-1].At.Index == l.End()+uint64(n) {
		return l.End() + uint64(n)
	}
	return l.End()
}

// Between returns the entries after one index, up to and including another, which is at most ProposedEnd.
func (l *Ledger) Between(after, upTo uint64) []*Entry {
	entries := l.tail.entries
	if upTo > l.End() {
		entries = slices.Concat(entries, l.proposed)
	}
	return slices.Clip(entries[after-l.tail.after : upTo-l.tail.after])
}

// HasWholeLog reports whether the tail holds all that the log does, proposals included.
func (l *Ledger) HasWholeLog() bool {
	return !l.cfg.Log.Unmarked() && !l.tail.reading && l.End() >= l.cfg.Log.Marked().Index
}

// StoppedReading reports whether the tail is full, and will lack the log's newest entries until more rounds are applied.
func (l *Ledger) StoppedReading() bool { return l.farAhead() && l.End() < l.cfg.Log.Marked().Index }

// Decided reports whether the applied round settles an entry's spends: it has
// passed the entry, or no later round may take it.
func (l *Ledger) Decided(e *Entry) bool {
	return e.At.Index <= l.Span().Index || e.Deadline <= l.Round()
}

// RoundsUsed returns how many of its rounds have been sealed without the oldest
// spend that waits for one, given the newest sealed round and its cut.
func (l *Ledger) RoundsUsed(sealed, cut uint64) int {
	waits := func(e *Entry) bool { return e.At.Index > cut && !l.Decided(e) }
	for _, entries := range [][]*Entry{l.tail.entries, l.proposed} {
		if i := slices.IndexFunc(entries, waits); i >= 0 {
			logged := entries[i].Deadline - flow.DeadlineRounds
			return int(max(sealed, l.cfg.Rounds.HeardOf(), logged) - logged)
		}
	}
	return 0
}

// Weigh returns the weight of those entries that are not decided.
func (l *Ledger) Weigh(entries []*Entry) (weight int) {
	for _, e := range entries {
		if !l.Decided(e) {
			weight += e.Weight()
		}
	}
	return weight
}

// Propose appends an entry to the log, if the log takes it. Once it is marked it
// joins the tail with no reading or parsing, and then marked, if not nil, is called.
func (l *Ledger) Propose(e *Entry, marked func()) bool {
	at, ok := l.cfg.Log.Propose(e.data)
	if !ok {
		return false
	}
	e.At, e.ProposedAt, e.onMarked = at, l.env.Elapsed(), marked
	e.Digest = attest.EntryDigest(e.Spends())
	l.proposed = append(l.proposed, e)
	return true
}

// Proposed returns the proposals that are not marked yet, in log order.
func (l *Ledger) Proposed() []*Entry { return l.proposed }

// ForgetProposals must be called when the term ends. Those that survive it are read from the log.
func (l *Ledger) ForgetProposals() { l.proposed = nil }

// takeProposals moves the proposals that are marked into the tail. It returns
// how far the tail may be read from the log without passing one of the rest.
func (l *Ledger) takeProposals(marked uint64) uint64 {
	for len(l.proposed) > 0 {
		e := l.proposed[0]
		if e.At.Index > marked || e.At.Index != l.End()+1 {
			return min(marked, e.At.Index-1)
		}
		l.proposed[0], l.proposed = nil, l.proposed[1:]
		l.tail.push(e)
		if e.onMarked != nil {
			e.onMarked()
		}
		e.data, e.xs, e.onMarked = nil, nil, nil
	}
	return marked
}

// extendTail brings newly marked entries into the tail.
func (l *Ledger) extendTail() {
	if l.tail.reading {
		return
	}
	upTo := l.takeProposals(l.cfg.Log.Marked().Index)
	after := l.End()
	if upTo <= after || l.farAhead() {
		return
	}
	if after+1 < l.cfg.Log.First() {
		l.cfg.Repairer.Reload("the log no longer reaches back to the tree")
		return
	}
	l.tail.reading = true
	var entries []*Entry
	l.runAndAdvance(func() (err error) {
		entries, err = l.readEntries(after, upTo)
		return err
	}, func(err error) bool {
		l.tail.reading = false
		for _, e := range entries {
			l.tail.push(e)
		}
		if errors.Is(err, errBadEntry) {
			l.env.Fail(err)
			return false
		}
		return len(entries) > 0 // the log mends any other error itself
	})
}

// readEntries runs in a job. It returns the entries that came before any error.
func (l *Ledger) readEntries(after, upTo uint64) (entries []*Entry, err error) {
	read, err := l.cfg.Log.Read(after, upTo)
	for _, raw := range read {
		e, err := ParseEntry(raw.Position, raw.Data)
		if err != nil {
			return entries, fmt.Errorf("entry %d: %w", raw.Index, err)
		}
		entries = append(entries, e)
	}
	return entries, err
}

// farAhead reports whether the ledger is catching up, and its tail holds the
// next round and plenty more.
func (l *Ledger) farAhead() bool {
	needsWholeLog := l.cfg.Host.Urgency() != Relaxed && l.Round() >= l.cfg.Rounds.Number()
	if l.atNewestRound() || needsWholeLog || l.tail.spends < readAhead {
		return false
	}
	return l.next.Header.Round != l.Round()+1 || l.End() >= l.SpanIn(l.next).Index
}
