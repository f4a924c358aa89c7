package history

import (
	"errors"
	"fmt"
	"io"
	"io/fs"

	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/sys/disk"
)

// A copy of a history needs these two files and SplitsFile, which can be read while a node appends.
// RoundsFile only grows, and RootsFile changes only in its oldest rounds.
const (
	RoundsFile = roundsFile
	RootsFile  = "roots"
)

// Inspect reads every stored round up to limit, and checks its checksum and its
// link to the one before. It changes nothing, and carries on past damage. visit
// gets each good round, which may be thin.
// The result is the size of RoundsFile up to the last of them.
func Inspect(files disk.FS, genesis chain.Block, limit uint64, visit func(chain.Round) error, report disk.Report) (int64, error) {
	file, err := files.Open(roundsFile)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	defer file.Close()
	kept := ring{genesis: genesis.Roots}
	for name, reader := range map[string]*io.ReaderAt{RootsFile: &kept.file, SplitsFile: &kept.splits} {
		roots, err := files.Open(name)
		if err == nil {
			defer roots.Close()
			*reader = roots
		} else if !errors.Is(err, fs.ErrNotExist) {
			return 0, err
		}
	}
	start := record{Round: chain.Round{Block: genesis}} // the last anchor that was read
	parent, end := record{Round: chain.Round{Block: genesis}}, int64(0)
	var known *knownCut // the last cut that could be read
	for parent.Header.Round < limit {
		rec, err := inspectNext(file, end, parent.Header.Round, report)
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return end, err
		}
		switch {
		case !rec.Thin():
		case rec.Header.Root == parent.Header.Root:
			rec.Roots = parent.Roots
		case rec.version != firstVersion:
			rec.Roots, err = kept.read(rec)
		}
		if err != nil {
			return end, err
		}
		switch anchor(rec.Header.Round) {
		case 0:
		case start.Header.Round:
			copy(rec.Frontier, start.Frontier)
		default: // its anchor is lost, and that has been reported
			rec.Frontier = nil
		}
		if rec.Header.Round%anchorEvery == 0 {
			start = rec
		}
		switch err := rec.unpackCut(known, rec.repeatedCode); {
		case errors.Is(err, errLostBase):
		case err != nil:
			report(roundsFile, fmt.Errorf("the cut of round %d: %w", rec.Header.Round, err))
		default:
			known = rec.known
		}
		if rec.Cut == nil {
			parent, end = rec, rec.end
			continue
		}
		if err := rec.follows(parent); err != nil {
			report(roundsFile, fmt.Errorf("round %d: %w", rec.Header.Round, err))
		}
		if err := visit(rec.Round); err != nil {
			return end, err
		}
		parent, end = rec, rec.end
	}
	return end, nil
}

// errLostBase means that a cut cannot be read because of damage that has been reported.
var errLostBase = errors.New("its base is lost")

// repeatedCode returns a base's code if the record repeats it.
func (rec record) repeatedCode(base uint64) (cutCode, error) {
	if its, repeats := baseOf(rec.Header.Round); its != base || !repeats {
		return nil, errLostBase
	}
	return rec.baseCode, nil
}

// inspectNext is nextRecord, and reports what that passes over. A last record
// that is cut short is no damage: a kill leaves one.
func inspectNext(file disk.File, offset int64, after uint64, report disk.Report) (record, error) {
	rec, start, err := nextRecord(file, offset, after)
	if err == nil && (start > offset || rec.Header.Round > after+1) {
		report(roundsFile, lostRounds(after+1, rec.Header.Round-1, offset))
	}
	if !errors.Is(err, io.EOF) {
		return rec, err
	}
	size, err := file.Size()
	if err != nil {
		return record{}, err
	}
	if _, err := readAt(file, offset, after+1); offset < size && err != nil && !errors.Is(err, disk.ErrTorn) {
		report(roundsFile, fmt.Errorf("nothing after round %d can be read, from byte %d on: %w", after, offset, disk.ErrCorrupt))
	}
	return record{}, io.EOF
}

func lostRounds(first, last uint64, offset int64) error {
	if first < last {
		return fmt.Errorf("rounds %d to %d, from byte %d on: %w", first, last, offset, disk.ErrCorrupt)
	}
	return fmt.Errorf("round %d, at byte %d: %w", first, offset, disk.ErrCorrupt)
}

// follows checks as much as damage before rec has left possible.
func (rec record) follows(parent record) error {
	switch {
	case rec.Frontier == nil:
		return nil
	case parent.Header.Round+1 != rec.Header.Round || parent.Frontier == nil && parent.Header.Round > 0:
		return rec.CheckThin()
	case rec.version != firstVersion && rec.links != parent.linksOfChild(rec.Header):
		return errLayout
	}
	return errors.Join(rec.CheckThin(), rec.Follows(parent.Block))
}

// InspectEnd reports a history whose latest good round is before one that it is known to have stored,
// and damage to the rounds that wait to be written there.
func InspectEnd(files disk.FS, latest uint64, report disk.Report) error {
	disk.InspectFile(files, waitingFile, report)
	file, err := files.Open(syncedFile)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	synced, err := readSynced(file)
	if latest < synced {
		report(roundsFile, errCutShort(latest, synced))
	}
	return errors.Join(err, file.Close())
}

// InspectRoots reports a round that Inspect found thin, if that is because its subtree roots are damaged or gone.
func InspectRoots(files disk.FS, round uint64, report disk.Report) error {
	file, err := files.Open(roundsFile)
	if err != nil {
		return err
	}
	defer file.Close()
	var rec record
	for rec.Header.Round < round {
		if rec, _, err = nextRecord(file, rec.end, rec.Header.Round); err != nil {
			return err
		}
	}
	lost, err := lostRoots(files, rec)
	if lost {
		report(RootsFile, fmt.Errorf("the subtree roots of round %d: %w", round, disk.ErrCorrupt))
	}
	return err
}

func lostRoots(files disk.FS, thin record) (bool, error) {
	roots, err := files.Open(RootsFile)
	if errors.Is(err, fs.ErrNotExist) {
		return thin.version != firstVersion, nil
	} else if err != nil {
		return false, err
	}
	defer roots.Close()
	if damaged, err := (ring{file: roots}).damaged(thin); damaged || err != nil {
		return damaged, err
	}
	synced, err := files.Open(syncedFile)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	defer synced.Close()
	stored, err := readStoredSlots(synced)
	// The note may be behind, so it says nothing of a slot that the ring may have come round to.
	return stored.has(thin.changes) && stored.last-thin.changes < KeptRoots/2, err
}

// InspectIndex checks the checksum of each whole page of the index.
func InspectIndex(files disk.FS, report disk.Report) error {
	index, err := files.Open(indexFile)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer index.Close()
	size, err := index.Size()
	s := &Store{index: index}
	for p := range uint64(size / pageSize) {
		if _, err := s.readPage(p); err != nil {
			report(indexFile, fmt.Errorf("page %d, which the node will rebuild when it next needs it: %w", p, err))
		}
	}
	return err
}
