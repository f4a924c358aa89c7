package leafstore

import (
	"errors"
	"fmt"
	iofs "io/fs"

	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/internal/sys/parallel"
)

const (
	dataName     = "leaves.data"
	manifestName = "leaves.manifest"
)

// Open opens the store in the root of fs, or makes an empty one there. It reads
// no leaves but the journal's, and changes nothing in a store that exists.
//
// Damage does not fail it. A damaged subtree is set aside, or is held at an earlier
// round, and Damaged says why. A manifest that cannot be read does fail it.
func Open(fs disk.FS, options Options) (*Store, error) {
	options, err := options.withDefaults()
	if err != nil {
		return nil, err
	}
	file, err := fs.OpenDirect(dataName)
	if errors.Is(err, iofs.ErrNotExist) {
		// Opening the manifest syncs the directory.
		file, err = fs.CreateDirect(dataName)
	}
	if err != nil {
		return nil, fmt.Errorf("opening the leaf store: %w", err)
	}
	s := &Store{fs: fs, options: options, space: &space{fs: fs, file: file, blockPages: options.BlockPages}}
	if err := s.load(); err != nil {
		return nil, errors.Join(fmt.Errorf("opening the leaf store: %w", err), s.Close())
	}
	return s, nil
}

// Damaged lists the damage that Open found. Each error matches disk.ErrCorrupt.
func (s *Store) Damaged() []error { return s.damaged }

func (s *Store) load() error {
	if err := s.findFormer(); err != nil {
		return err
	}
	m, err := s.readManifest()
	if errors.Is(err, disk.ErrCorrupt) {
		damageFound.Inc()
		s.damaged, s.discardOld = append(s.damaged, fmt.Errorf("every subtree must be copied from a peer: %w", err)), true
		m, err = &manifest{blockPages: s.options.BlockPages}, s.closeManifest()
	}
	if err != nil {
		return err
	}
	size, err := s.space.file.Size()
	if err != nil {
		return err
	}
	s.space.blockPages, s.journal = m.blockPages, m.journal
	s.space.used = make([]bool, size/s.space.blockBytes())
	s.former.bytes = min(s.former.bytes, size)
	if s.discardOld && s.former.name == "" {
		s.former = former{fmt.Sprintf(formerName, size), size}
	}
	if err := s.space.claim(s.formerBlocks()); err != nil {
		return err
	}
	s.lastRun.Store(m.lastRun)
	if err := s.loadSubtrees(m); err != nil {
		return err
	}
	if err := s.replayJournal(); err != nil {
		return err
	}
	s.publish()
	for i := range s.subtrees {
		s.subtrees[i].head = s.subtrees[i].durable
	}
	return nil
}

func (s *Store) readManifest() (*manifest, error) {
	// An older manifest names pages that are either still right or fail their checksums.
	cell, encoded, err := disk.OpenCellOrSalvage(s.fs, manifestName, 0, func(err error) {
		damageFound.Inc()
		s.damaged = append(s.damaged, err)
	})
	if err != nil {
		return nil, err
	}
	s.manifest = cell
	if len(encoded) == 0 {
		return &manifest{blockPages: s.options.BlockPages}, nil
	}
	return parseManifest(encoded)
}

// loadSubtrees takes the subtrees whose runs are sound, and sets the others aside.
// One with blocks that the data file does not have is lost.
func (s *Store) loadSubtrees(m *manifest) error {
	errs, claimed := make([]error, len(m.parts)), make([]bool, len(m.parts))
	_ = parallel.Run(len(m.parts), s.options.Fillers, func(i int) error {
		var runs []piece
		runs, errs[i] = s.claimRuns(m.parts[i])
		claimed[i] = errs[i] == nil
		for next := 0; errs[i] == nil && next < len(runs); next++ {
			errs[i] = runs[next].run.loadFences(s.space)
		}
		return nil
	})
	for i, err := range errs {
		switch {
		case err == nil:
			s.subtrees[i].parts = m.parts[i]
		case errors.Is(err, disk.ErrCorrupt):
			s.damaged = append(s.damaged, blame(uint8(i), err))
			if claimed[i] {
				s.subtrees[i].aside = m.parts[i]
			}
		default:
			return err
		}
	}
	return nil
}

// claimRuns claims the blocks of all of a subtree's runs, or of none.
func (s *Store) claimRuns(parts []*partition) (claimed []piece, err error) {
	for _, p := range parts {
		for _, r := range [...]*run{p.base, p.delta} {
			if r == nil {
				continue
			}
			if err := s.space.claim(r.blocks); err != nil {
				s.releasePieces(claimed)
				return nil, err
			}
			r.retain()
			claimed = append(claimed, piece{run: r})
		}
	}
	return claimed, nil
}
