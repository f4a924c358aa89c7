package leafstore

import (
	"errors"
	"fmt"
	iofs "io/fs"

	"keelstone.example/keelstone/internal/sys/disk"
)

// A manifest that reads wrongly may read well later, and its leaves may by then be the only copy. So the store
// keeps that former manifest, and every block that the data file had, until a whole copy has taken their place.
// If it reads well before then, Open goes back to it.

// formerName has the size of the data file, so that one rename records both.
const formerName = manifestName + ".%d.damaged"

// former is such a manifest. The zero value is none.
type former struct {
	name  string
	bytes int64
}

// findFormer looks for one that an earlier run has kept. If that reads well now, it takes the present one's place.
func (s *Store) findFormer() error {
	names, err := s.fs.List(".")
	for _, name := range names {
		var bytes int64
		if _, err := fmt.Sscanf(name, formerName, &bytes); err == nil {
			s.former = former{name, bytes}
		}
	}
	if s.former.name == "" {
		return err
	}
	if m, _ := parseManifest(disk.InspectCell(s.fs, s.former.name, func(string, error) {})); m == nil {
		return nil
	}
	if err := s.fs.Rename(s.former.name, manifestName); err != nil {
		return err
	}
	s.former = former{}
	return s.fs.SyncDir(".")
}

func (s *Store) formerBlocks() []uint32 {
	blocks := make([]uint32, s.former.bytes/s.space.blockBytes())
	for i := range blocks {
		blocks[i] = uint32(i)
	}
	return blocks
}

// setManifestAside frees the name of a manifest that is lost. It keeps the first such, which names the most leaves.
func (s *Store) setManifestAside() error {
	kept, err := s.fs.Open(s.former.name)
	if errors.Is(err, iofs.ErrNotExist) {
		return s.fs.Rename(manifestName, s.former.name)
	}
	if err != nil {
		return err
	}
	return errors.Join(kept.Close(), disk.SetAside(s.fs, manifestName))
}

// ManifestLost reports whether the store keeps the leaves of a manifest that it could not read.
func (s *Store) ManifestLost() bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.former.name != ""
}

// DropFormer frees those leaves. Call it only once the store holds, and has verified, all that they could give.
func (s *Store) DropFormer() error {
	s.work.Lock()
	defer s.work.Unlock()
	if s.failed != nil || s.former.name == "" {
		return s.failed
	}
	if err := s.commit(); err != nil {
		return err
	}
	if err := errors.Join(s.fs.Remove(s.former.name), s.fs.SyncDir(".")); err != nil {
		return s.fail(err)
	}
	s.space.free(s.formerBlocks())
	s.mu.Lock()
	defer s.mu.Unlock()
	s.former = former{}
	return nil
}
