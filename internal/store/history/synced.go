package history

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"keelstone.example/keelstone/internal/sys/disk"
)

// syncedFile starts with a record: the number of a round up to which "rounds" has been synced.
// It is written after that sync and is not synced itself, so it may be behind or missing,
// but never ahead. Zeros before that round are damage; after it they may be a torn append.
const syncedFile = "rounds.synced"

// readSynced returns 0 if the file does not say.
func readSynced(file disk.File) (round uint64, err error) {
	payload, err := disk.ReadRecordAt(file, 0, 8)
	if isDamage(err) || err == nil && len(payload) != 8 {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	return binary.BigEndian.Uint64(payload), nil
}

func (s *Store) noteSynced(v *view) {
	if v.count() > v.synced {
		v.synced = v.count()
		_, _ = s.synced.WriteAt(disk.AppendRecord(nil, binary.BigEndian.AppendUint64(nil, v.synced)), 0) // or else it stays behind
	}
}

// Unsure returns why Latest may not be the newest round that was stored here, or nil.
func (s *Store) Unsure() error {
	switch v := s.view.Load(); {
	case v.unreadEnd:
		return fmt.Errorf("history: what follows round %d: %w", v.count(), disk.ErrUnreadable)
	case v.count() < v.synced:
		return errCutShort(v.count(), v.synced)
	}
	return nil
}

// Reached returns the last round that is known to have been stored here, even if it no longer is.
func (s *Store) Reached() uint64 {
	v := s.view.Load()
	return max(v.count(), v.synced)
}

func errCutShort(latest, synced uint64) error {
	return fmt.Errorf("the stored rounds end at %d, but once reached %d: %w", latest, synced, disk.ErrCorrupt)
}

// Reread takes in the rounds after Latest, if they could not be read and now can.
func (s *Store) Reread() error {
	s.writing.Lock()
	defer s.writing.Unlock()
	v := s.view.Load().fork()
	if !v.unreadEnd || s.broken != nil {
		return nil
	}
	before := v.count()
	if err := s.extend(&v); err != nil || v.count() < before {
		return err
	}
	s.view.Store(&v)
	return nil
}

// unreadableFrom reports whether a block from offset on cannot be read.
func unreadableFrom(file disk.File, offset int64) (bool, error) {
	window := make([]byte, searchBytes)
	for at := offset / disk.Align * disk.Align; ; at += searchBytes {
		n, err := file.ReadAt(window, at)
		if err != nil && !errors.Is(err, io.EOF) {
			return false, err
		}
		if unread := at+int64(n) > offset && disk.HasUnreadable(window[:n]); unread || err != nil {
			return unread, nil
		}
	}
}
