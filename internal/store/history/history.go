// Package history keeps every certified round, for ever.
//
// The file "rounds" has one record a round, from round 1 on, and is the only
// truth. The file "rounds.index" has their offsets, a page at a time. It is
// written without syncing and rebuilt from "rounds" when it is short or
// damaged. Memory holds the latest round, the handovers, and the offsets that
// do not fill a page yet, so it does not grow with age.
//
// Subtree roots would be nine tenths of each record, and only a replica that is
// catching up needs them. So the file "roots" keeps just the newest, and an older
// round is read back thin: see chain.Block.Thin. A split's round never is: see SplitsFile.
// Cuts are all kept, as differences: see baseOf.
//
// The invariants:
//
//   - The stored rounds are consecutive, and each follows its parent.
//   - A round is visible only once it is synced.
//   - An index page names only synced records.
//   - A record's size depends on the chain and its version alone, not on which votes a copy has,
//     so a damaged one can be replaced in place with a peer's.
//   - Nothing is ever cut off, since nobody else may have it. Sound records that lie
//     beyond the latest round come back as soon as Append has reached them.
//
// The store checks links and checksums. The caller verifies certificates.
package history

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// ErrNotYet means that a round is later than the latest stored.
var ErrNotYet = errors.New("not certified yet")

// Store is safe for concurrent use. Reads never wait for writes.
type Store struct {
	genesis chain.Round
	files   disk.FS
	rounds  disk.File
	index   disk.File
	roots   disk.File // see ring
	splits  disk.File // see SplitsFile
	synced  disk.File // see syncedFile
	view    atomic.Pointer[view]
	lastCut atomic.Pointer[knownCut] // the last that was read, whose bases the next reader is likely to need
	damage  damageSet
	waiting waitingCopies
	found   int64 // the size of rounds at Open

	writing sync.Mutex
	broken  error       // guarded by writing. Set once a sync has failed
	last    lastBlock   // guarded by writing
	slots   storedSlots // guarded by writing
}

// view is what the store holds at one moment. It is immutable once published.
type view struct {
	latest    record
	pages     uint64  // in the index
	tail      []int64 // offsets of the rounds after those pages
	end       int64   // of the last record
	handovers []proof.Handover
	synced    uint64 // the highest round that is known to have been stored
	unreadEnd bool   // some of the file after end cannot be read
}

// fork returns a copy that can be added to.
func (v *view) fork() view {
	next := *v
	next.tail, next.handovers = slices.Clip(v.tail), slices.Clip(v.handovers)
	return next
}

// Latest returns the newest stored round, which at first is the genesis.
func (s *Store) Latest() chain.Round { return s.view.Load().latest.Round }

// Handovers returns the last round of each finished epoch, oldest first.
// While one of them is damaged, it returns only those before that one.
func (s *Store) Handovers() []proof.Handover { return slices.Clip(s.view.Load().handovers) }

// Get returns a stored round, which is thin if its roots are not kept. It fails
// with ErrNotYet or a *DamageError.
func (s *Store) Get(round uint64) (chain.Round, error) {
	v := s.view.Load()
	rec, err := s.read(v, round)
	if err == nil {
		err = s.unpackCut(v, &rec)
	}
	if err == nil && rec.Thin() {
		rec.Roots, err = s.ring().read(rec)
	}
	return rec.Round, err
}

func (s *Store) ring() ring { return ring{s.roots, s.splits, s.genesis.Roots} }

// Checkpoint is Get for a caller that needs only the header and certificate.
func (s *Store) Checkpoint(round uint64) (proof.Checkpoint, error) {
	rec, err := s.read(s.view.Load(), round)
	return rec.Checkpoint(), err
}

// read returns a round's record with its whole frontier. It may be thin, and lack its cut.
func (s *Store) read(v *view, round uint64) (record, error) {
	switch latest := v.latest.Header.Round; {
	case round > latest:
		return record{}, fmt.Errorf("round %d is %w: the latest is %d", round, ErrNotYet, latest)
	case round == latest:
		return v.latest, nil
	}
	return s.readStored(v, round)
}

// readStored is read from the disk alone.
func (s *Store) readStored(v *view, round uint64) (record, error) {
	if round == 0 {
		return record{Round: s.genesis}, nil
	}
	rec, err := s.readRecord(v, round)
	if isDamage(err) {
		s.noteDamage(v, round)
		return record{}, &DamageError{round, err}
	} else if err != nil {
		return record{}, err
	}
	start, err := s.readStored(v, anchor(round))
	if isDamage(err) { // an anchor's frontier also follows from the round before it
		if before, beforeErr := s.readStored(v, anchor(round)-1); beforeErr == nil {
			start.Frontier, err = proof.ExtendHistory(before.Frontier, before.Header), nil
		}
	}
	copy(rec.Frontier, start.Frontier)
	return rec, err
}

// readRecord returns a record as it is parsed.
func (s *Store) readRecord(v *view, round uint64) (record, error) {
	if c, ok := s.waiting.get(round); ok {
		return readAt(c, c.offset, round)
	}
	offset, err := s.offset(v, round)
	if err != nil {
		return record{}, err
	}
	return readAt(s.rounds, offset, round)
}

// Append stores the rounds that follow Latest, which may be thin, and syncs them.
// Rounds that it already holds are skipped. After a full disk it may be called
// again; after a failed sync, only Open can tell what was stored.
func (s *Store) Append(rounds ...chain.Round) error {
	s.writing.Lock()
	defer s.writing.Unlock()
	if s.broken != nil {
		return s.broken
	}
	old := s.view.Load()
	v := old.fork()
	data := make([]byte, 0, len(rounds)*usualRecord)
	var withNewRoots, splits []record
	var copies []waitingCopy
	for _, r := range rounds {
		if r.Header.Round <= old.latest.Header.Round {
			if err := s.checkHeld(old, r); err != nil {
				return err
			}
			continue
		}
		if err := errors.Join(r.CheckThin(), r.Follows(v.latest.Block)); err != nil {
			return fmt.Errorf("history: %w", err)
		}
		rec, err := s.child(v.latest, v.end, r)
		if err != nil {
			return fmt.Errorf("history: %w", err)
		}
		if !rec.Thin() && (rec.changes != v.latest.changes || v.latest.Thin()) {
			withNewRoots = append(withNewRoots, rec)
		}
		if len(rec.Cut) > len(v.latest.Cut) {
			splits = append(splits, rec)
		}
		start := len(data)
		data = rec.append(data)
		copies = append(copies, waitingCopy{v.end, data[start:]})
		v.advance(rec, old.end+int64(len(data)))
	}
	if len(data) == 0 {
		return nil
	}
	err := s.pin(splits...)
	if err == nil {
		err = s.writeRoots(withNewRoots...)
	}
	if err != nil {
		return err
	}
	if _, waits := s.waiting.get(old.count()); waits || old.unreadEnd {
		err = s.appendOverUnread(old.count()+1, copies)
	} else {
		err = s.appendToFile(data, old.end)
	}
	if err != nil {
		return err
	}
	v.unreadEnd = v.unreadEnd && v.end < s.found
	if ahead := v; v.end < s.found && s.extend(&ahead) == nil && ahead.count() >= v.count() {
		v.unreadEnd = ahead.unreadEnd
		if ahead.count() > v.count() {
			v = ahead
		}
	}
	s.writePages(&v)
	s.noteSynced(&v)
	s.view.Store(&v)
	return nil
}

func (s *Store) appendToFile(data []byte, end int64) error {
	if s.last.end != end {
		s.last.read(s.rounds, end)
	}
	return s.write(s.last.before(data, end))
}

// advance adds the record that runs from v.end to end.
func (v *view) advance(rec record, end int64) {
	v.latest = rec
	v.tail, v.end = append(v.tail, v.end), end
	if handover, ok := rec.Handover(); ok && len(v.handovers) == int(rec.Header.Epoch) {
		v.handovers = append(v.handovers, handover)
	}
}

// checkHeld compares a round with the stored one, unless that is damaged.
func (s *Store) checkHeld(v *view, r chain.Round) error {
	if held, err := s.read(v, r.Header.Round); err == nil && held.Header != r.Header {
		return fmt.Errorf("history: round %d differs from the stored one: stop the network and audit the committee", r.Header.Round)
	}
	return nil
}

func (s *Store) writeRoots(records ...record) error {
	if len(records) == 0 {
		return nil
	}
	for _, rec := range records {
		if rec.changes == 0 {
			continue
		}
		if err := writeSlot(s.roots, slotAt(rec.changes), rec); err != nil {
			return fmt.Errorf("history: %w", err)
		}
	}
	if err := s.sync(s.roots); err != nil {
		return err
	}
	s.noteSlots(records)
	return nil
}

func (s *Store) write(data []byte, offset int64) error {
	if _, err := s.rounds.WriteAt(data, offset); err != nil {
		return fmt.Errorf("history: %w", err)
	}
	s.last.wrote(data, offset)
	return s.sync(s.rounds)
}

func (s *Store) sync(f disk.File) error {
	if err := f.Sync(); err != nil {
		s.broken = fmt.Errorf("history: %w", err)
	}
	return s.broken
}

// Close releases the files. Everything appended is already durable.
func (s *Store) Close() (err error) {
	for _, f := range []disk.File{s.rounds, s.index, s.roots, s.splits, s.synced} {
		if f != nil {
			err = errors.Join(err, f.Close())
		}
	}
	return err
}
