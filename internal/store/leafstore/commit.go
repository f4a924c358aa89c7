package leafstore

import (
	"errors"
	"fmt"
	iofs "io/fs"
	"math"

	"keelstone.example/keelstone/internal/sys/disk"
)

// commit syncs the pages written so far, stores the manifest that names them,
// and only then frees what it no longer names. The caller holds work.
func (s *Store) commit() error {
	if err := s.space.sync(); err != nil {
		return s.fail(err)
	}
	s.mu.Lock()
	for i := range s.subtrees {
		s.subtrees[i].beforeSetback = nil
	}
	s.mu.Unlock()
	s.trimmed = append(s.trimmed, s.trimJournal()...)
	s.encoded = s.appendManifest(s.encoded[:0])
	if err := s.makeRoom(len(s.encoded)); errors.Is(err, disk.ErrFull) {
		return err
	} else if err != nil {
		return s.fail(err)
	}
	if err := s.manifest.Store(s.encoded); err != nil {
		return s.fail(err)
	}
	s.space.countWritten(disk.CellCopies * len(s.encoded))

	retired := s.publish()
	for _, r := range retired {
		r.release(s.space)
	}
	s.space.free(s.trimmed)
	s.trimmed, s.unsaved = nil, 0
	if s.unlisted != nil && !s.lacksAnIndex() {
		s.space.free(s.unlisted)
		s.unlisted = nil
	}
	st := s.Stats()
	s.reportMemory(st.MemoryBytes)
	diskBytes.Set(float64(st.DiskBytes))
	return nil
}

// fail does not wrap err, because the store cannot go on even if that is disk.ErrFull.
func (s *Store) fail(err error) error {
	s.lostWrites.Store(true)
	s.failed = fmt.Errorf("%w: %s", ErrFailed, err.Error())
	return s.failed
}

// publish makes Round report what the stored manifest says, and hands over the
// runs that it no longer names.
func (s *Store) publish() (retired []*run) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i := range s.subtrees {
		if t := &s.subtrees[i]; t.held() {
			t.stored, t.durable = true, math.MaxUint64
			for _, p := range t.parts {
				t.durable = min(t.durable, p.onDisk())
			}
		}
	}
	retired, s.retired = s.retired, nil
	return retired
}

// makeRoom opens or enlarges the manifest file so that it can take size bytes.
// It keeps a third in hand, so that a store on a full disk can still commit.
func (s *Store) makeRoom(size int) error {
	if s.manifest != nil && size+size/2 <= s.manifest.Capacity() {
		return nil
	}
	err := s.reopenManifest(2 * size)
	if errors.Is(err, disk.ErrFull) {
		err = s.reopenManifest(size)
	}
	return err
}

func (s *Store) reopenManifest(capacity int) (err error) {
	if err := s.closeManifest(); err != nil {
		return err
	}
	if s.discardOld {
		if err := s.setManifestAside(); err != nil && !errors.Is(err, iofs.ErrNotExist) {
			return err
		}
		s.discardOld = false
	}
	s.manifest, _, err = disk.OpenCell(s.fs, manifestName, capacity)
	return err
}

func (s *Store) closeManifest() error {
	cell := s.manifest
	s.manifest = nil
	if cell == nil {
		return nil
	}
	return cell.Close()
}
