package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"keelstone.example/keelstone/internal/store/bucket"
	"keelstone.example/keelstone/internal/sys/parallel"
)

// windowSize is how much of a pack one request reads.
const windowSize = 1 << 20

// pack is the index of a folder's pack. It has no entries if the folder has none.
type pack struct {
	name    string
	entries []packEntry
	used    atomic.Bool
}

// readPackedOrLoose returns an object's first bytes, from wherever they are.
//
// A whole copy in the pack comes first. Once a prune has deleted a run, a writer
// that was long paused could create its name again, and end it at another round.
func (a *Archive) readPackedOrLoose(ctx context.Context, at address, limit int) (data []byte, packed bool, err error) {
	if !at.kind.packable() {
		data, err = a.read(ctx, at.name, limit)
		return data, false, err
	}
	copied, unread := a.readCopy(ctx, at, a.packs.indexes.get)
	if unread == nil {
		if _, err := a.parseWhole(at, copied); err == nil {
			return copied[:min(len(copied), limit)], true, nil
		}
	}
	if data, err = a.read(ctx, at.name, limit); !errors.Is(err, ErrMissing) {
		return data, false, err
	}
	if unread != nil && !IsHole(unread) { // a second try at once would hasten the verdict of a bad sector
		return nil, false, unread
	}
	data, err = a.readCopy(ctx, at, a.packs.indexes.reload) // it may have been packed since, or its pack put back
	return data[:min(len(data), limit)], true, err
}

// checkNotPacked follows the writing of a run, which a whole copy in the pack hides. Its name may have been free only
// because a prune had deleted the first run of that name. The writer has then lost the race, and must not go on from
// its own run's end. One who meant to replace that run has failed if the chain would now break after it.
func (a *Archive) checkNotPacked(ctx context.Context, at address, written []byte) error {
	copied, err := a.readCopy(ctx, at, a.packs.indexes.reload)
	var packed object
	if err == nil {
		packed, err = a.parseWhole(at, copied)
	}
	if err == nil && a.replace {
		if own, _ := parseHeader(written); own.Last == packed.Last {
			return nil
		}
		chain := a.LeavesChain(at.owner)
		if at.kind == kindRounds {
			chain = a.RoundsChain()
		}
		if _, err := chain.Link(ctx, packed.Last+1); !errors.Is(err, ErrMissing) {
			return err
		}
	}
	switch {
	case err == nil:
		return fmt.Errorf("write %s to the archive: %w: %w in a pack", at.name, ErrOvertaken, fs.ErrExist)
	case IsHole(err):
		return nil
	}
	return err
}

// readCopy returns what its folder's pack has of an object, unchecked. find is the cache's get or reload.
func (a *Archive) readCopy(ctx context.Context, at address, find func(string, int, func() (*pack, error)) (*pack, error)) ([]byte, error) {
	a.packs.note(at)
	folder := path.Dir(at.name)
	p, err := find(folder, a.packs.room(), func() (*pack, error) { return a.readIndex(ctx, folder) })
	if err != nil {
		return nil, err
	}
	_, suffix, _ := strings.Cut(at.name, "-")
	last, _ := strconv.ParseUint(suffix, 10, 64) // only spends and tallies have one
	e, found := findEntry(p.entries, listed{round: at.first, last: last})
	if !found {
		return nil, &ObjectError{at.name, ErrMissing}
	}
	alone := func() ([]byte, error) {
		return a.judged(ctx, at.name+", in its pack", func() ([]byte, error) { return a.bucket.ReadAt(ctx, p.name, e.offset, int(e.size)) })
	}
	if !p.used.Swap(true) { // the first may be the only one that is wanted
		return alone()
	}
	start := e.offset - e.offset%windowSize
	data, err := a.packs.windows.get(window{p, start}, a.packs.room(), func() ([]byte, error) {
		return a.readAt(ctx, p.name, start, windowSize+maxPacked)
	})
	if bucket.IsUnreadable(err) || errors.Is(err, ErrDamaged) { // the bad sector may be under another copy
		return alone()
	}
	return slices.Clone(e.in(data, start)), err
}

func (a *Archive) readIndex(ctx context.Context, folder string) (*pack, error) {
	p := &pack{name: path.Join(folder, packName)}
	// Its folder cannot even be listed without it, so any reader waits for the verdict on a bad sector.
	// Its failures are counted apart, or each salvage would start the count again.
	data, err := a.Patient().judged(ctx, p.name+", its index", func() ([]byte, error) { return a.bucket.Read(ctx, p.name, maxIndex) })
	switch {
	case errors.Is(err, ErrMissing):
		return p, nil
	case err != nil && !IsHole(err):
		return p, err
	}
	if p.entries, err = parseIndex(data); err != nil {
		data, err = a.readPastBadSectors(ctx, p.name)
		p.entries = salvageIndex(data)
	}
	if IsHole(err) {
		err = nil
	}
	return p, err
}

var errDamagedIndex = fmt.Errorf("%w in its index, which readers get past until more of it is damaged: put it back from a copy", ErrDamaged)

// DamagedIndexes names each pack, or zip of an earlier release, whose index is damaged. It opens none of the spends before a round.
func (a *Archive) DamagedIndexes(ctx context.Context, spendsFrom uint64) (damage []error, err error) {
	all, err := a.seriesOfRuns(ctx)
	for i := 0; i < len(all) && err == nil; i++ {
		s, from := all[i], uint64(0)
		if kinds[s.top()] == kindSpends {
			from = spendsFrom - spendsFrom%PerFolder
		}
		err = a.folders(ctx, s, from, Newest, func(folders []listed) error {
			names := make([]string, len(folders))
			err := parallel.Run(len(folders), maxWorkers, func(i int) (err error) {
				names[i], err = a.damagedIndex(ctx, s, folders[i].round)
				return err
			})
			for _, name := range names {
				if name != "" {
					damage = append(damage, &ObjectError{name, errDamagedIndex})
				}
			}
			return err
		})
	}
	return damage, err
}

func (a *Archive) damagedIndex(ctx context.Context, s series, folder uint64) (name string, err error) {
	data, err := a.Patient().read(ctx, s.packOf(folder), maxIndex)
	if err == nil {
		_, err = parseIndex(data)
	}
	switch {
	case Unreachable(err):
		return "", err
	case err != nil && !errors.Is(err, ErrMissing):
		return s.packOf(folder), nil
	}
	if name, err = bucket.DamagedZip(ctx, a.bucket, s.path(folder, 1)); err != nil {
		return "", outage{fmt.Errorf("read the zip in %s: %w", s.path(folder, 1), err)}
	}
	return name, nil
}

// A failing disk may take seconds over each bad sector, so a reading ends at the last of maxBadSectors.
const sectorSize, maxBadSectors = 4096, 64

// readPastBadSectors returns an object, with zeros for what cannot be read.
func (a *Archive) readPastBadSectors(ctx context.Context, name string) ([]byte, error) {
	return a.judged(ctx, name, func() ([]byte, error) {
		if whole, err := a.bucket.Read(ctx, name, maxObject); !bucket.IsUnreadable(err) {
			return whole, err
		}
		var data []byte
		for bad := 0; bad < maxBadSectors; {
			sector, err := a.bucket.ReadAt(ctx, name, len(data), sectorSize)
			if bucket.IsUnreadable(err) {
				sector, err, bad = make([]byte, sectorSize), nil, bad+1
			}
			if data = append(data, sector...); err != nil || len(sector) < sectorSize {
				return data, err
			}
		}
		return data, nil
	})
}

// listPacked lists what a folder's pack holds, given its size in a listing. It reads the
// pack afresh, so that whoever goes over an archive again and again reads its bucket.
func (a *Archive) listPacked(ctx context.Context, folder string, size int64) (names []listed, err error) {
	p, err := a.packs.indexes.reload(folder, a.packs.room(), func() (*pack, error) {
		if size == 0 {
			return new(pack), nil
		}
		return a.readIndex(ctx, folder)
	})
	for _, e := range p.entries {
		if int64(e.offset)+e.size <= size {
			names = append(names, e.listed)
		}
	}
	return names, err
}

// ForgetPacks is for whoever reads the same runs again, with no listing, to find damage.
func (a *Archive) ForgetPacks() { a.packs.indexes.clear() }

// packCache holds what was last read of packs, since their runs are mostly wanted in order.
type packCache struct {
	indexes recent[string, *pack] // by folder
	windows recent[window, []byte]

	seen   sync.Map     // the series that have been read, by kind and owner
	series atomic.Int32 // their number
}

type window struct {
	pack   *pack
	offset int
}

// room returns how many indexes or windows to keep. A mirror reads all shards side by side, and a replica only its own.
func (c *packCache) room() int { return 6 + 2*int(c.series.Load()) }

func (c *packCache) note(at address) {
	if _, seen := c.seen.LoadOrStore(address{kind: at.kind, owner: at.owner}, true); !seen {
		c.series.Add(1)
	}
}
