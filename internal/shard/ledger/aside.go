package ledger

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/store/leafstore"
	"keelstone.example/keelstone/internal/store/tree"
	"keelstone.example/keelstone/proof"
)

var errNoRoots = errors.New("its round is stored without the roots to check a copy against")

// Suspects are the subtrees that a new ledger must not trust, beside those that the last one had set aside.
type Suspects struct {
	Subtrees []uint8
	// Reread has the earlier ones trusted again if all their pages can now be read.
	Reread bool
}

// setAside runs in a job, on a store that has just been opened. previous may be nil.
func (l *Ledger) setAside(suspects Suspects, previous *leafstore.Store) {
	for i := range proof.Subtrees {
		subtree, earlier := uint8(i), false
		if previous != nil {
			_, earlier = previous.Aside(subtree)
		}
		if slices.Contains(suspects.Subtrees, subtree) || earlier && (!suspects.Reread || l.store.Verify(subtree) != nil) {
			l.store.SetAside(subtree)
		}
	}
}

// RootsOf returns roots that are right at a round for the shard that then owned a subtree, or nil if none
// are stored. A shard that has not moved since a thin round has the same roots in the newest. Jobs may call it.
func (l *Ledger) RootsOf(round chain.Round, subtree uint8) *proof.Roots {
	if newest := l.cfg.Rounds.Stored(); round.Thin() && round.Cut.Owner(subtree) == newest.Cut.Owner(subtree) {
		return newest.Roots
	}
	return round.Roots
}

// checkCopy runs in a job. It is the store's leafstore.Check.
func (l *Ledger) checkCopy(subtree uint8, number uint64, scan func(func([]proof.Leaf) error) error) error {
	round, err := l.cfg.Rounds.Get(number)
	if err != nil {
		return err
	}
	round.Roots = l.RootsOf(round, subtree)
	if round.Thin() {
		return errNoRoots
	}
	root, err := tree.SubtreeRoot(l.env.Shape, scan)
	if err == nil && root != round.Roots[subtree] {
		err = fmt.Errorf("the copy is wrong: %w", &tree.DamageError{Subtree: subtree})
	}
	return err
}

// Opened reports whether the store is open. It can then give peers the subtrees that it
// holds, though no tree is loaded: they may be what a peer needs to mend this replica in turn.
func (l *Ledger) Opened() bool { return l.opened && !l.Retired() }

// StoredRound returns the round up to which the store has every subtree of a span,
// counting those that are set aside. It reports false if it has nothing of one.
func (l *Ledger) StoredRound(span Span) (lowest uint64, ok bool) {
	lowest, ok = math.MaxUint64, true
	for subtree := range span.Subtrees {
		round, stored := l.store.Round(subtree)
		if !stored {
			round, stored = l.store.Aside(subtree)
		}
		lowest, ok = min(lowest, round), ok && stored
	}
	return lowest, ok
}

// LogLeads reports whether the log has every entry from one round's cut to another's, and
// can read them. It also has the log keep them, until the tree is next made durable.
func (l *Ledger) LogLeads(from, to chain.Round, done func(bool)) {
	after, upTo := l.SpanIn(from).Position, l.SpanIn(to).Position
	l.cfg.Log.Rewind(after)
	l.cfg.Log.NoteCertified(upTo)
	index := after.Index
	l.Run(func() error {
		for index < upTo.Index {
			entries, err := l.cfg.Log.Read(index, upTo.Index)
			if len(entries) == 0 {
				return err
			}
			index += uint64(len(entries))
		}
		return nil
	}, func(error) { done(index >= upTo.Index) })
}
