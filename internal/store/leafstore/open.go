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
	s.space.holes = make([]bool, len(s.space.used))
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
	if s.lacksAnIndex() {
		s.unlisted = s.space.claimRest()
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
	damage := make([]error, len(m.parts))
	if err := parallel.Run(len(m.parts), s.options.Fillers, func(subtree int) error {
		runs := runsOf(m.parts[subtree])
		err := parallel.Run(len(runs), s.options.Fillers, func(i int) error { return runs[i].loadIndex(s.space) })
		if errors.Is(err, disk.ErrCorrupt) {
			damage[subtree], err = err, nil
		}
		return err
	}); err != nil {
		return err
	}
	for i, parts := range m.parts {
		switch lost, err := s.claimRuns(runsOf(parts)), damage[i]; {
		case lost != nil:
			s.damaged = append(s.damaged, blame(uint8(i), lost))
		case err != nil:
			s.damaged, s.subtrees[i].aside = append(s.damaged, blame(uint8(i), err)), parts
		default:
			s.subtrees[i].parts = parts
		}
	}
	return nil
}

// claimRuns claims the blocks of all the runs, or of none.
func (s *Store) claimRuns(runs []*run) error {
	var blocks []uint32
	for _, r := range runs {
		r.retain()
		blocks = append(blocks, r.blocks...)
	}
	return s.space.claim(blocks)
}
