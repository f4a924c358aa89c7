package history

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// ErrOtherRound means that Repair was given a round that does not fit the stored ones.
var ErrOtherRound = errors.New("it is not the round that was stored")

// DamageError names a stored round that cannot be read back. It matches
// disk.ErrCorrupt. The round is among those that Damaged lists.
type DamageError struct {
	Round uint64
	cause error
}

func (e *DamageError) Error() string {
	return fmt.Sprintf("history: round %d is damaged (%v): repair it from a peer", e.Round, e.cause)
}

func (e *DamageError) Unwrap() error { return disk.ErrCorrupt }

// maxNeighbours bounds how far one reader looks, each way, for the ends of a damaged stretch.
const maxNeighbours = 256

// damageSet is the rounds that any reader has found damaged.
type damageSet struct {
	mu     sync.Mutex
	rounds map[uint64]bool
}

// add reports whether the round is new to the set.
func (d *damageSet) add(round uint64) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	known := d.rounds[round]
	d.rounds[round] = true
	return !known
}

func (d *damageSet) remove(such func(round uint64) bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	maps.DeleteFunc(d.rounds, func(round uint64, _ bool) bool { return such(round) })
}

// Damaged lists, in order, the rounds that have been found damaged and not
// repaired since. Fetch them from anyone, and pass them to Repair in that order.
func (s *Store) Damaged() []uint64 {
	s.damage.mu.Lock()
	defer s.damage.mu.Unlock()
	return slices.Sorted(maps.Keys(s.damage.rounds))
}

// noteDamage also notes the damaged rounds on either side, since a bad block
// holds several, and they can only be repaired from the first.
func (s *Store) noteDamage(v *view, round uint64) {
	if !s.damage.add(round) {
		return
	}
	alsoDamaged := func(n uint64) bool {
		_, err := s.readRecord(v, n)
		return isDamage(err) && s.damage.add(n)
	}
	for n := round - 1; n > 0 && round-n <= maxNeighbours && alsoDamaged(n); n-- {
	}
	for n := round + 1; n <= v.count() && n-round <= maxNeighbours && alsoDamaged(n); n++ {
	}
}

// Repair replaces a damaged round, or a thin one that is the latest or a split's, with another's copy,
// whose certificate the caller has verified. If the round before is damaged too, it
// returns that DamageError. It writes nothing over a record that is sound.
func (s *Store) Repair(r chain.Round) error {
	s.writing.Lock()
	defer s.writing.Unlock()
	v, round := *s.view.Load(), r.Header.Round
	if s.broken != nil || round == 0 || round > v.latest.Header.Round {
		return s.broken
	}
	if err := r.CheckThin(); err != nil {
		return fmt.Errorf("history: %w: %w", ErrOtherRound, err)
	}
	if r.Header == v.latest.Header && v.latest.Thin() {
		if err := s.fillLatest(&v, r.Roots); err != nil {
			return err
		}
	}
	held, err := s.readRecord(&v, round)
	switch {
	case isDamage(err):
		err = s.rewrite(&v, r)
	case err == nil && held.Header != r.Header:
		err = fmt.Errorf("history: round %d: %w", round, ErrOtherRound)
	}
	if err != nil {
		return err
	}
	if err := s.mendPin(&v, r); err != nil {
		return err
	}
	if len(v.handovers) < int(v.latest.NextEpoch()) {
		if err := s.readHandovers(&v); err != nil {
			return err
		}
	}
	s.view.Store(&v)
	s.damage.remove(func(n uint64) bool { return n == round })
	return nil
}

// rewrite puts a round just after its parent. The index may not know where that is.
func (s *Store) rewrite(v *view, r chain.Round) error {
	round := r.Header.Round
	parent, err := s.withCut(v, round-1)
	if err != nil {
		return err
	}
	rec, err := s.child(parent, parent.end, r)
	if err != nil {
		return err
	}
	data, fits := rec.append(nil), r.Follows(parent.Block) == nil
	if round < v.count() {
		next, err := s.readRecord(v, round+1)
		fits = fits && (err != nil || next.Header.Previous == r.Header.Hash())
	}
	if !fits || parent.end+int64(len(data)) > v.end {
		return fmt.Errorf("history: round %d: %w", round, ErrOtherRound)
	}
	if err := s.replace(round, waitingCopy{parent.end, data}); err != nil {
		return err
	}
	return s.setOffset(v, round, parent.end)
}

// fillLatest gives a thin latest round its roots, unless they are nil.
func (s *Store) fillLatest(v *view, roots *proof.Roots) error {
	if roots == nil {
		return nil
	}
	v.latest.Roots = roots
	return s.writeRoots(v.latest)
}
