package history

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"

	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

const (
	roundsFile = "rounds"
	indexFile  = "rounds.index"
)

// Open opens or makes the history in the root of files. It reads the index and
// the last few hundred rounds, and cuts a torn or damaged tail. A history of the
// first version is rewritten first, which reads all of it.
func Open(files disk.FS, genesis chain.Block) (*Store, error) {
	if err := migrate(files, genesis); err != nil {
		return nil, fmt.Errorf("history: %w", err)
	}
	return openNamed(files, roundsFile, genesis)
}

func openNamed(files disk.FS, rounds string, genesis chain.Block) (*Store, error) {
	s := &Store{genesis: chain.Round{Block: genesis}}
	var err error
	s.rounds, err = openOrCreate(files, rounds)
	if err == nil {
		s.index, err = openOrCreate(files, indexFile)
	}
	if err == nil {
		s.roots, err = openOrCreate(files, RootsFile)
	}
	if err == nil {
		err = files.SyncDir(".")
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("history: %w", err), s.Close())
	}
	if err := s.load(math.MaxUint64); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

func openOrCreate(files disk.FS, name string) (disk.File, error) {
	f, err := files.Open(name)
	if errors.Is(err, fs.ErrNotExist) {
		return files.Create(name)
	}
	return f, err
}

// Repair replaces the round that a DamageError named, or a latest round that is
// thin, with a peer's copy, whose certificate the caller has verified. If the round before is damaged too, it
// returns that DamageError. Where the index and a record under it are both
// damaged, it can only cut the history there: Latest then goes back.
func (s *Store) Repair(r chain.Round) error {
	s.writing.Lock()
	defer s.writing.Unlock()
	v, round := s.view.Load(), r.Header.Round
	if s.broken != nil || round == 0 || round > v.latest.Header.Round {
		return s.broken
	}
	start, startErr := s.offset(v, round)
	end, endErr := s.offset(v, round+1)
	if startErr != nil || endErr != nil {
		s.broken = s.load(math.MaxUint64)
		return s.broken
	}
	parent, err := s.read(v, round-1)
	if err != nil {
		return err
	}
	if err := errors.Join(r.CheckThin(), r.Follows(parent.Block), s.checkHeld(v, r)); err != nil {
		return fmt.Errorf("history: %w", err)
	}
	rec := parent.child(r)
	if round == v.latest.Header.Round && v.latest.Thin() {
		return s.fillLatest(*v, rec.Roots)
	}
	data := rec.append(nil)
	if int64(len(data)) != end-start {
		return fmt.Errorf("history: this round %d is not the one that was stored", round)
	}
	return s.write(data, start)
}

// fillLatest gives a thin latest round its roots, unless they are nil.
func (s *Store) fillLatest(v view, roots *proof.Roots) error {
	if roots == nil {
		return nil
	}
	v.latest.Roots = roots
	if err := s.writeRoots(v.latest); err != nil {
		return err
	}
	s.view.Store(&v)
	return nil
}

func otherNetwork(h proof.Header) error {
	return fmt.Errorf("the stored rounds are of network %s: use that network's folder, or an empty one", h.Network)
}

// load recovers the intact rounds up to limit, and durably cuts the rest. Its
// caller holds writing, or has not shared s yet.
func (s *Store) load(limit uint64) error {
	v, err := s.scan(limit)
	for damage := new(DamageError); errors.As(err, &damage); {
		v, err = s.scan(damage.Round - 1) // the latest round depends on this one
	}
	if err != nil {
		return err
	}
	if v.latest.Header.Network != s.genesis.Header.Network {
		return fmt.Errorf("history: %w", otherNetwork(v.latest.Header))
	}
	s.view.Store(v) // first, so that no new reader looks at what is being cut
	if err := cut(s.index, int64(v.pages)*pageSize); err != nil {
		return err
	}
	if err := cut(s.rounds, v.end); err != nil {
		return err
	}
	indexed := *v
	s.writePages(&indexed)
	s.view.Store(&indexed)
	return nil
}

func cut(f disk.File, size int64) error {
	err := f.Truncate(size)
	if err == nil {
		err = f.Sync()
	}
	if err != nil {
		return fmt.Errorf("history: %w", err)
	}
	return nil
}

// scan reads records from the last index page that it can trust, until limit
// or the first bad one.
func (s *Store) scan(limit uint64) (*view, error) {
	v, err := s.lastGoodPage(limit)
	if err != nil {
		return nil, err
	}
	for round := v.pages*pageRounds + 1; round <= limit; round++ {
		rec, end, err := readAt(s.rounds, v.end, round)
		if isDamage(err) {
			break
		} else if err != nil {
			return nil, err
		}
		v.advance(rec, end)
	}
	v.latest, err = s.readStored(v, v.latest.Header.Round)
	if err == nil {
		v.latest.Roots, err = s.ring().read(v.latest)
	}
	if err != nil {
		return nil, err
	}
	v.handovers, err = s.readHandovers(v)
	return v, err
}

// lastGoodPage returns a view that ends just before a page whose first round is
// readable and within limit, or else the view of an empty store.
func (s *Store) lastGoodPage(limit uint64) (*view, error) {
	v := &view{latest: record{Round: s.genesis}}
	for v.pages*pageRounds < limit {
		if _, err := s.readPage(v.pages); err != nil {
			break
		}
		v.pages++
	}
	for v.pages > 1 {
		first := (v.pages-1)*pageRounds + 1
		offset, err := s.offset(v, first)
		if err == nil {
			_, _, err = readAt(s.rounds, offset, first)
		}
		v.pages--
		if err == nil {
			v.end = offset
			return v, nil
		} else if !isDamage(err) {
			return nil, err
		}
	}
	return &view{latest: record{Round: s.genesis}}, nil
}

// readHandovers follows the links back from the latest round.
func (s *Store) readHandovers(v *view) ([]proof.Handover, error) {
	var handovers []proof.Handover
	for rec := v.latest; rec.Header.Round > 0; {
		if handover, ok := rec.Handover(); ok {
			handovers = append(handovers, handover)
		}
		var err error
		rec, err = s.read(v, rec.handover)
		if err != nil {
			return nil, err
		}
	}
	slices.Reverse(handovers)
	return handovers, nil
}
