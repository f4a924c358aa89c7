package leafstore

import (
	"errors"
	"fmt"
	"iter"
	"sync"
	"sync/atomic"
	"unsafe"

	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// Store holds any subset of the 256 subtrees.
type Store struct {
	fs      disk.FS
	options Options
	space   *space
	lastRun atomic.Uint64 // the highest run ID given out
	damaged []error       // found by Open
	check   Check         // see CheckReplacements

	memtableLimit atomic.Int64 // in leaves; 0 for none

	// mu guards what readers see, and is never held across I/O.
	mu       sync.RWMutex
	subtrees [256]subtree
	retired  []*run // replaced, but still named by the stored manifest
	former   former // changed under work too

	// work admits one writer at a time. It is taken before mu.
	work       sync.Mutex
	manifest   *disk.Cell // nil if it must be reopened
	discardOld bool       // the manifest file is damaged
	encoded    []byte     // reused for each manifest
	journal    journal
	trimmed    []uint32 // blocks cut from the journal, but still named by the stored manifest
	unlisted   []uint32 // blocks that may be those of a run whose index cannot be read
	unsaved    int      // rounds absorbed since the manifest was stored
	reported   int64    // its share of heapBytes
	traffic    traffic
	allowance  allowance
	merging    *rewrite // the merge in progress, if any
	flushing   *rewrite // the flush in progress, if any
	failed     error
	lostWrites atomic.Bool // failed is ErrFailed; for readers, which do not take work
}

// Round returns the round up to which every leaf of the subtree is durable.
// It reports false if the store holds nothing of it.
func (s *Store) Round(subtree uint8) (round uint64, ok bool) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.subtrees[subtree].durable, s.subtrees[subtree].stored
}

// Head returns the newest round of the subtree that can be read.
func (s *Store) Head(subtree uint8) (round uint64, ok bool) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.subtrees[subtree].head, s.subtrees[subtree].held()
}

// Append adds one round to the subtrees first to last. The leaves are sorted by
// ID and all of that round. They can be read at once, and the caller must not
// change them. Append does no I/O.
//
// A subtree that has the round already ignores it. One that is not held, or
// lacks an earlier round, is left as it is and makes the result ErrNotHeld.
func (s *Store) Append(first, last uint8, round uint64, leaves []proof.Leaf) (err error) {
	if len(leaves) > 0 {
		inRange := first <= leaves[0].ID[0] && leaves[len(leaves)-1].ID[0] <= last
		if !inRange || leaves[0].Round != round {
			return fmt.Errorf("the leaves are not those of round %d in subtrees %d to %d", round, first, last)
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for i := int(first); i <= int(last); i++ {
		_, lastPrefix := prefixRange(uint8(i))
		n := throughPrefix(leaves, lastPrefix)
		switch t := &s.subtrees[i]; {
		case t.held() && round == t.head+1:
			t.pending, t.head = append(t.pending, roundLeaves{round, leaves[:n]}), round
		case err == nil && (!t.held() || round > t.head):
			err = fmt.Errorf("appending round %d to subtree %d: %w", round, i, ErrNotHeld)
		}
		leaves = leaves[n:]
	}
	return err
}

// absorb moves a subtree's pending rounds into its memtables.
func (s *Store) absorb(t *subtree) (rounds, leaves int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, pending := range t.pending {
		rest := pending.leaves
		for _, p := range t.parts {
			n := throughPrefix(rest, p.last)
			p.absorb(pending.round, rest[:n])
			rest = rest[n:]
		}
		leaves += len(pending.leaves)
	}
	rounds = len(t.pending)
	clear(t.pending)
	t.pending = t.pending[:0]
	return rounds, leaves
}

// absorbAll absorbs every subtree's pending rounds, and counts them and their leaves.
func (s *Store) absorbAll() (most, inserted int) {
	for i := range s.subtrees {
		if t := &s.subtrees[i]; t.held() {
			rounds, leaves := s.absorb(t)
			most, inserted = max(most, rounds), inserted+leaves
		}
	}
	s.unsaved += most
	leavesInserted.Add(float64(inserted))
	return most, inserted
}

// partitions yields every partition in order. The caller holds a lock.
func (s *Store) partitions() iter.Seq[*partition] {
	return func(yield func(*partition) bool) {
		for i := range s.subtrees {
			for _, p := range s.subtrees[i].parts {
				if !yield(p) {
					return
				}
			}
		}
	}
}

// retire frees runs once the stored manifest stops naming them. The caller
// holds both locks.
func (s *Store) retire(runs ...*run) {
	for _, r := range runs {
		if r != nil {
			s.retired = append(s.retired, r)
		}
	}
}

// Drop durably forgets subtrees, with one commit. Their space is reused for other leaves.
func (s *Store) Drop(indexes ...uint8) error {
	s.work.Lock()
	defer s.work.Unlock()
	if s.failed != nil {
		return s.failed
	}
	s.abandonRewrites() // they may be of these subtrees, and their blocks may end the file
	s.mu.Lock()
	for _, index := range indexes {
		t := &s.subtrees[index]
		for _, p := range t.named() {
			s.retire(p.base, p.delta)
		}
		*t = subtree{drops: t.drops + 1}
	}
	s.mu.Unlock()
	if err := s.commit(); err != nil {
		return err
	}
	return s.space.shrink()
}

// GiveBack returns to the file system some of the space that the store can spare, as it
// can much after a Drop. It reports whether another call may return more.
func (s *Store) GiveBack() (more bool, err error) {
	s.work.Lock()
	defer s.work.Unlock()
	if s.failed != nil {
		return false, s.failed
	}
	if more, err = s.space.giveBack(); errors.Is(err, disk.ErrFull) { // a file system may need room to record a hole
		return true, nil
	}
	return more, err
}

// Stats describes a Store. The totals count from Open.
type Stats struct {
	Leaves, Partitions      int64
	MemoryBytes, DiskBytes  int64
	BytesWritten, DiskReads int64
}

// Stats returns the current figures.
func (s *Store) Stats() Stats {
	st := Stats{DiskBytes: s.space.size(), BytesWritten: s.space.written.Load(), DiskReads: s.space.reads.Load()}
	s.mu.RLock()
	defer s.mu.RUnlock()
	for p := range s.partitions() {
		st.Partitions++
		st.Leaves += int64(p.len())
		st.MemoryBytes += int64(len(p.mem.chunks)) * chunkBytes
		for _, r := range [...]*run{p.base, p.delta} {
			if r != nil {
				st.MemoryBytes += 4 * int64(cap(r.fences)+cap(r.blocks))
			}
		}
	}
	for i := range s.subtrees {
		for _, pending := range s.subtrees[i].pending {
			st.Leaves += int64(len(pending.leaves))
			st.MemoryBytes += int64(len(pending.leaves)) * int64(unsafe.Sizeof(proof.Leaf{}))
		}
	}
	return st
}

// MemoryBytes returns the memory held by unflushed leaves and page directories.
func (s *Store) MemoryBytes() int64 { return s.Stats().MemoryBytes }

// LimitMemtable keeps the leaves in memory to about this many bytes, though to no
// fewer than Options.MinMemtable. Each insert then writes more.
func (s *Store) LimitMemtable(bytes int64) {
	s.memtableLimit.Store(max(bytes*chunkLeaves/chunkBytes, int64(s.options.MinMemtable)))
}

// Close releases the files. It writes nothing: call Flush first to keep the
// rounds after Round.
func (s *Store) Close() error {
	s.work.Lock()
	defer s.work.Unlock()
	if errors.Is(s.failed, errClosed) {
		return nil
	}
	s.failed = errClosed
	s.reportMemory(0)
	s.abandonRewrites()
	return errors.Join(s.closeManifest(), s.space.file.Close())
}
