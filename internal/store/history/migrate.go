package history

import (
	"errors"
	"fmt"
	"io"
	"io/fs"

	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/sys/disk"
)

// A record of the first version has its whole frontier. In place of its number of
// changes it names the last round that changed the root, and if that is itself,
// it ends with the subtree roots.
const firstVersion = 1

// A record of the second version has its whole cut, with no length before it. Such records are never
// rewritten. A file goes on in that version up to a round that has no base, and in the present one from there.
const wholeCutVersion = 2

// child returns the record of the round after parent, which ends at offset.
func (s *Store) child(parent record, offset int64, r chain.Round) (record, error) {
	switch round := r.Header.Round; {
	case parent.version == recordVersion || round > 1 && round%wholeEvery() != 0:
		return parent.child(r, parent.version), nil
	case offset >= s.found:
		return parent.child(r, recordVersion), nil
	}
	// The record replaces one of either version, and must have its size. Those after it show which.
	later, _, err := nextRecord(s.rounds, offset, parent.Header.Round)
	if later.version == wholeCutVersion {
		return parent.child(r, wholeCutVersion), nil
	}
	return parent.child(r, recordVersion), unlessEOF(err)
}

const (
	migratingFile = roundsFile + disk.TempSuffix
	// setAsideFile is a history of the first version that could not all be migrated.
	setAsideFile = roundsFile + ".damaged"
	migrateBatch = 1024 // rounds
)

// migrate rewrites a history of the first version, if that is what files holds.
// One rename commits it, so after a crash it starts again.
//
// It can only take the rounds before any damage. Peers supply the rest, but they
// might be damaged too, so the old file is then kept.
func migrate(files disk.FS, genesis chain.Block) error {
	old, err := files.Open(roundsFile)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	defer old.Close()
	first, _, err := nextRecord(old, 0, 0)
	if err != nil || first.version != firstVersion {
		return unlessEOF(err)
	}
	if first.Header.Network != genesis.Header.Network {
		return otherNetwork(first.Header)
	}
	for _, name := range []string{indexFile, syncedFile, migratingFile} {
		if err := files.Remove(name); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	s, err := openNamed(files, migratingFile, genesis)
	if err != nil {
		return err
	}
	whole, err := s.copyFrom(old)
	if err := errors.Join(err, s.Close()); err != nil {
		return fmt.Errorf("rewrite it in the present format: %w", err)
	}
	if !whole {
		if err := files.Rename(roundsFile, setAsideFile); err != nil {
			return err
		}
	}
	if err := files.Rename(migratingFile, roundsFile); err != nil {
		return err
	}
	return files.SyncDir(".")
}

// copyFrom appends the rounds of a file up to the first bad one, and reports whether no good one can follow that.
func (s *Store) copyFrom(old disk.File) (whole bool, err error) {
	var batch []chain.Round
	var offset int64
	for round := uint64(1); ; round++ {
		rec, err := readAt(old, offset, round)
		if isDamage(err) {
			unread, unreadErr := unreadableFrom(old, offset)
			_, _, err = nextRecord(old, offset, round-1)
			return errors.Is(err, io.EOF) && !unread, errors.Join(unlessEOF(err), unreadErr, s.Append(batch...))
		}
		if err != nil {
			return false, err
		}
		batch, offset = append(batch, rec.Round), rec.end
		if len(batch) < migrateBatch {
			continue
		}
		if err := s.Append(batch...); err != nil {
			return false, err
		}
		batch = batch[:0]
		old.DropCache()
	}
}
