package history

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

const (
	roundsFile = "rounds"
	indexFile  = "rounds.index"
)

// Open opens or makes the history in the root of files. It reads only
// the last few hundred rounds. Damage does not fail it: see Damaged. A history of
// the first version is rewritten first, which reads all of it.
func Open(files disk.FS, genesis chain.Block) (*Store, error) {
	if err := migrate(files, genesis); err != nil {
		return nil, fmt.Errorf("history: %w", err)
	}
	return openNamed(files, roundsFile, genesis)
}

func openNamed(files disk.FS, rounds string, genesis chain.Block) (*Store, error) {
	s := &Store{genesis: chain.Round{Block: genesis}, files: files, damage: damageSet{rounds: map[uint64]bool{}}}
	var err error
	s.rounds, err = openOrCreate(files, rounds)
	if err == nil {
		s.index, err = openOrCreate(files, indexFile)
	}
	if err == nil {
		s.roots, err = openOrCreate(files, RootsFile)
	}
	if err == nil {
		s.synced, err = openOrCreate(files, syncedFile)
	}
	if err == nil {
		s.splits, err = openOrCreate(files, SplitsFile)
	}
	if err == nil {
		err = files.SyncDir(".")
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("history: %w", err), s.Close())
	}
	if err := s.load(); err != nil {
		return nil, errors.Join(fmt.Errorf("history: %w", err), s.Close())
	}
	return s, nil
}

// openOrCreate returns a file in which a round's copy can take the place of a bad block.
func openOrCreate(files disk.FS, name string) (disk.File, error) {
	f, err := files.Open(name)
	if errors.Is(err, fs.ErrNotExist) {
		f, err = files.Create(name)
	}
	return disk.Overwriting(f), err
}

func otherNetwork(h proof.Header) error {
	return fmt.Errorf("the stored rounds are of network %s: use that network's folder, or an empty one", h.Network)
}

// load finds the stored rounds, and makes durable what a killed process left.
func (s *Store) load() error {
	if err := s.sync(s.rounds); err != nil {
		return err
	}
	indexed, err := s.index.Size()
	if err != nil {
		return err
	}
	s.found, err = s.rounds.Size()
	if err != nil {
		return err
	}
	if err := s.loadWaiting(); err != nil {
		return err
	}
	v := new(view)
	if v.synced, err = readSynced(s.synced); err != nil {
		return err
	}
	if s.slots, err = readStoredSlots(s.synced); err != nil {
		return err
	}
	if v.pages, err = s.wholePages(uint64(indexed / pageSize)); err != nil {
		return err
	}
	if err := s.settle(v); err != nil {
		return err
	}
	if err := s.extend(v); err != nil {
		return err
	}
	if v.latest.Header.Network != s.genesis.Header.Network {
		return otherNetwork(v.latest.Header)
	}
	s.writePages(v)
	s.noteSynced(v)
	s.last.read(s.rounds, v.end)
	s.view.Store(v)
	return s.pinEarlierSplits(v)
}

// extend adds the records that lie after a view's end, and passes over damage among them.
//
// It stops at a torn append, though. Those rounds were never stored, so it may be that no
// peer has them, and that the sequencer must first carry on from the round before.
// Only what comes after the last round that is known to have been synced can be torn.
func (s *Store) extend(v *view) error {
	for {
		if c, ok := s.waiting.get(v.count() + 1); ok && c.offset == v.end {
			v.tail, v.end = append(v.tail, c.offset), c.offset+int64(len(c.data))
			continue
		}
		rec, start, err := nextRecord(s.rounds, v.end, v.count())
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return err
		}
		lost := rec.Header.Round - v.count() - 1
		if lost > 0 {
			if torn, err := looksTorn(s.rounds, v.end, start); err != nil {
				return err
			} else if torn && rec.Header.Round-1 > v.synced {
				break
			}
			for n := range lost {
				s.damage.add(v.count() + 1 + n)
			}
		}
		v.tail, v.end = appendOffsets(v.tail, v.end, lost, start), rec.end
	}
	err := s.settle(v)
	if err == nil {
		v.latest.Roots, err = s.ring().read(v.latest)
	}
	if err == nil {
		v.unreadEnd, err = unreadableFrom(s.rounds, v.end)
	}
	if err != nil {
		return err
	}
	return s.readHandovers(v)
}

// settle ends a view at its newest round that can be read whole.
func (s *Store) settle(v *view) (err error) {
	for {
		v.latest, err = s.withCut(v, v.count())
		if !isDamage(err) {
			break
		}
		if len(v.tail) == 0 {
			v.pages--
			v.tail, _, err = s.page(v.pages)
			if err != nil {
				return err
			}
		}
		v.tail = v.tail[:len(v.tail)-1]
	}
	v.end = v.latest.end
	s.damage.remove(func(round uint64) bool { return round > v.count() }) // Append brings those
	return err
}

// readHandovers follows the links back from the latest round. It keeps only the
// handovers before the first that is damaged, since each is verified by the one before.
func (s *Store) readHandovers(v *view) error {
	var handovers []proof.Handover
	for round := v.count(); round > 0; {
		rec, err := s.readRecord(v, round)
		if isDamage(err) {
			s.noteDamage(v, round)
			handovers, round = nil, round-1 // which has the same link, or is the next handover itself
			continue
		} else if err != nil {
			return err
		}
		if handover, ok := rec.Handover(); ok {
			handovers = append(handovers, handover)
		}
		round = rec.handover
	}
	slices.Reverse(handovers)
	v.handovers = handovers
	return nil
}
