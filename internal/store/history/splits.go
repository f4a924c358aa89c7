package history

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sort"

	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// SplitsFile keeps for ever the subtree roots of each round whose cut adds a shard. The old shard
// holds the range as of that round for as long as the new one may lack it, and a copy can be checked
// against nothing else.
//
// Its slots are like the ring's. Shards are never merged, so the number in the cut gives
// each split a slot of its own, and the file has 2 MiB at most.
const SplitsFile = "roots.splits"

func splitSlotAt(shards int) int64 { return int64(shards-1) * slotSize }

// pin syncs the roots of splits' records, but for those that are thin or have the genesis's.
func (s *Store) pin(splits ...record) error {
	splits = slices.DeleteFunc(splits, func(rec record) bool { return rec.Thin() || rec.changes == 0 })
	if len(splits) == 0 {
		return nil
	}
	for _, rec := range splits {
		if err := writeSlot(s.splits, splitSlotAt(rec.code.shards()), rec); err != nil {
			return fmt.Errorf("history: %w", err)
		}
	}
	return s.sync(s.splits)
}

// pinEarlierSplits copies from the ring what SplitsFile lacks, because an earlier release
// stored the split or its slot is damaged. What damage or a full disk puts out of reach waits for the next start.
func (s *Store) pinEarlierSplits(v *view) error {
	for shards := len(v.latest.Cut); shards > len(s.genesis.Cut); shards-- {
		split, err := s.firstWith(v, shards)
		if err == nil && split.changes+KeptRoots <= v.latest.changes {
			break // the ring has neither this split nor any before it
		}
		if err == nil {
			split.Roots, err = s.ring().read(split)
		}
		if err == nil {
			err = s.pinIfLacking(split)
		}
		if err != nil && !isDamage(err) && !errors.Is(err, disk.ErrFull) {
			return err
		}
	}
	return s.broken
}

// firstWith returns the first record that has at least so many shards, as the latest does.
func (s *Store) firstWith(v *view, shards int) (first record, failed error) {
	first = v.latest
	sort.Search(int(v.count()), func(i int) bool {
		rec, err := s.readRecord(v, uint64(i)+1)
		if failed = errors.Join(failed, err); err != nil || rec.code.shards() < shards {
			return false
		}
		first = rec
		return true
	})
	return first, failed
}

func (s *Store) pinIfLacking(split record) error {
	pinned, err := readSlot(s.splits, splitSlotAt(split.code.shards()), split)
	if pinned != nil || err != nil {
		return err
	}
	return s.pin(split)
}

// mendPin takes the roots from another's copy of a stored round, if that is a split's.
func (s *Store) mendPin(v *view, r chain.Round) error {
	if r.Thin() || len(r.Cut) == len(s.genesis.Cut) {
		return nil
	}
	parent, err := s.withCut(v, r.Header.Round-1)
	if isDamage(err) || err == nil && len(parent.Cut) == len(r.Cut) {
		return nil
	} else if err != nil {
		return err
	}
	return s.pinIfLacking(parent.child(r, parent.version))
}

// InspectSplits reports the splits whose slot is neither right nor blank, as it is if their rounds came thin.
func InspectSplits(files disk.FS, splits []chain.Block, report disk.Report) error {
	file, err := files.Open(SplitsFile)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	for _, split := range splits {
		slot, roots := make([]byte, slotSize), new(proof.Roots)
		if _, err := file.ReadAt(slot, splitSlotAt(len(split.Cut))); unlessEOF(err) != nil {
			return err
		}
		blank := !slices.ContainsFunc(slot, func(b byte) bool { return b != 0 })
		if !blank && (roots.UnmarshalBinary(slot[8:]) != nil || roots.Root() != split.Header.Root) {
			report(SplitsFile, fmt.Errorf("the subtree roots of round %d, which split a shard: %w", split.Header.Round, disk.ErrCorrupt))
		}
	}
	return nil
}
