package archiver

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"

	"keelstone.example/keelstone/internal/consensus/shardlog"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/crypto/hashbatch"
	"keelstone.example/keelstone/internal/crypto/spendbatch"
	"keelstone.example/keelstone/internal/shard/ledger"
	"keelstone.example/keelstone/proof"
)

// Which of a round's logged spends became leaves? The log alone cannot say, as a
// state may have been in the tree already. That is rare, since leaders log no
// such spend, and it shows in the number of leaves that the round added. So the
// archiver keeps only those numbers, and asks the leaf store when one differs.

// candidate is a spend that a round was offered.
type candidate struct {
	id    proof.Hash
	spend spendbatch.Spend
}

// added returns the spends that a round certified in this shard, in ID order.
func (v view) added(parent, round chain.Round) ([]candidate, error) {
	span, number := v.span(parent), round.Header.Round
	if idle(parent, round, span) {
		return nil, nil
	}
	count, err := v.count(span, number)
	if err != nil {
		return nil, err
	}
	// If every spend of its own won, the seats have checked them all. A cut names only a position,
	// so what another leader sent may have other signatures than the seats and the cosigner saw.
	candidates, forged, err := v.candidates(span, v.span(round).Index, number, v.ownTerm)
	if err != nil || !forged && count == len(candidates) {
		return candidates, err
	}
	if candidates, forged, err = v.candidates(span, v.span(round).Index, number, 0); err != nil {
		return nil, err
	}
	if candidates = slices.CompactFunc(candidates, func(a, b candidate) bool { return a.id == b.id }); !forged && count == len(candidates) {
		return candidates, nil
	}
	taken := make(map[proof.Hash]bool, count)
	err = v.scan(span, number, number, func(leaf *proof.Leaf) { taken[leaf.ID] = true })
	candidates = slices.DeleteFunc(candidates, func(c candidate) bool { return !taken[c.id] })
	if err == nil && len(candidates) != count {
		err = fmt.Errorf("the log explains %d of round %d's %d leaves: %w", len(candidates), number, count, errBeyondReach)
	}
	return candidates, err
}

// candidates returns the spends that the log offers a round, from span's position up to an index,
// by ID and then in the log's order. It leaves out any that is forged, except in a trusted term, and reports whether it did.
func (v view) candidates(span ledger.Span, upTo, round, trusted uint64) (logged []candidate, forged bool, _ error) {
	var ids []proof.Hash
	for after := span.Index; after < upTo; {
		entries, err := v.Log.Read(after, upTo)
		switch {
		case errors.Is(err, shardlog.ErrCompacted):
			return nil, false, errBeyondReach
		case err != nil:
			return nil, false, err
		case len(entries) == 0:
			return nil, false, fmt.Errorf("entry %d of the log cannot be read yet", after+1)
		}
		signed, all := ledger.Signed(v.env.Network.ID, entries, round, trusted)
		forged = forged || !all
		for _, offered := range signed {
			count, _ := offered.Count()
			ids = slices.Grow(ids[:0], count)[:count]
			hashbatch.StateIDs(offered, ids)
			for slot, spend := range offered.All() {
				if id := ids[slot]; span.Has(id[0]) {
					logged = append(logged, candidate{id, spend})
				}
			}
		}
		after += uint64(len(entries))
	}
	return sortByID(logged), forged, nil
}

// sortByID is a stable sort. It moves small keys, and each candidate only once.
func sortByID(candidates []candidate) []candidate {
	type key struct {
		head  uint64
		index int
	}
	keys := make([]key, len(candidates))
	for i := range candidates {
		keys[i] = key{binary.BigEndian.Uint64(candidates[i].id[:]), i}
	}
	slices.SortFunc(keys, func(a, b key) int {
		if a.head != b.head {
			return cmp.Compare(a.head, b.head)
		}
		return cmp.Or(candidates[a.index].id.Compare(candidates[b.index].id), a.index-b.index)
	})
	sorted := make([]candidate, len(keys))
	for i, k := range keys {
		sorted[i] = candidates[k.index]
	}
	return sorted
}

// count returns how many leaves a round added to a span. If the round was applied
// before this process began, one pass over the store counts it and those after it.
func (v view) count(span ledger.Span, round uint64) (int, error) {
	count, known := v.counts.get(round)
	if known {
		return count, nil
	}
	counted := make([]int, min(v.round.Header.Round-round+1, maxCounts))
	err := v.scan(span, round, round+uint64(len(counted))-1, func(leaf *proof.Leaf) { counted[leaf.Round-round]++ })
	if err != nil {
		return 0, err
	}
	v.counts.replace(round, counted)
	return counted[0], nil
}

// scan visits the leaves that the shard added to a span in the rounds from to to.
// What the store has of a range that a split took stops at that split.
func (v view) scan(span ledger.Span, from, to uint64, visit func(*proof.Leaf)) error {
	for subtree := range span.Subtrees {
		head, held := v.store.Head(subtree)
		if !held || head < from {
			return errBeyondReach
		}
		err := v.store.Scan(subtree, from, min(to, head), func(leaves []proof.Leaf) error {
			for i := range leaves {
				visit(&leaves[i])
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// reaches reports whether this replica has all that the runs after a round are made from.
func (v view) reaches(round chain.Round) bool {
	span := v.span(round)
	_, held := v.store.Head(span.Last)
	return held && span.Index+1 >= v.Log.First()
}

// maxCounts bounds counts. Past it, rounds are counted again when their turn comes.
const maxCounts = 1 << 16

// counts is how many leaves the shard added in each round that the log is held for.
// The loop and the jobs share it.
type counts struct {
	mu      sync.Mutex
	byRound map[uint64]int
}

func (c *counts) set(round uint64, count int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.byRound == nil {
		c.byRound = map[uint64]int{}
	}
	if len(c.byRound) < maxCounts {
		c.byRound[round] = count
	}
}

// replace sets the counts of consecutive rounds, making room for them.
func (c *counts) replace(first uint64, counted []int) {
	c.forget(func(round uint64) bool { return round >= first+maxCounts })
	for i, count := range counted {
		c.set(first+uint64(i), count)
	}
}

func (c *counts) get(round uint64) (count int, known bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	count, known = c.byRound[round]
	return count, known
}

func (c *counts) forgetUpTo(last uint64) { c.forget(func(round uint64) bool { return round <= last }) }

func (c *counts) forget(unwanted func(round uint64) bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for round := range c.byRound {
		if unwanted(round) {
			delete(c.byRound, round)
		}
	}
}
