package archive

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"

	"keelstone.example/keelstone/internal/store/bucket"
	"keelstone.example/keelstone/internal/sys/parallel"
)

// A pack holds copies of one folder's small runs, byte for byte, so that a thousand
// rounds take a few requests to read and one file to keep. It starts as any object
// does, with an index for its body. The copies follow that, in order of name.
//
// Readers ask for a run by its own name, and get the same bytes whether it is loose,
// packed or both. So packing, and deleting what is packed, changes nothing for them.
// A folder's pack is created once, and never replaced or deleted. Whatever comes later,
// such as a mended run, stays loose. So do gap markers, which may yet be replaced.
const (
	// packName comes after any run's name, so a listing that misses a deleted run has its pack.
	packName = bucket.Pack
	// maxPacked is the size from which an object costs more in bytes than as a request.
	maxPacked = 1<<16 - 1
	// maxEntries leaves room for the spends of writers that lost a race.
	maxEntries = 2 * maxPerFolder
	maxIndex   = headerSize + maxEntries*indexEntrySize
)

// packAfter is how many rounds a series must have gone past a folder. By then its writers have read it back.
func packAfter() uint64 { return PerFolder / 5 }

func (k kind) packable() bool { return k != kindBase && k != kindPart }

// indexEntry is big-endian.
type indexEntry struct {
	First  uint16 // after the folder's first round
	Rounds uint32 // of spends, whose name has their last
	Size   uint16
}

const indexEntrySize = 2 + 4 + 2

// packEntry is where a pack has an object.
type packEntry struct {
	listed
	offset int
}

// in returns what some bytes from an offset of its pack have of the object.
func (e packEntry) in(data []byte, offset int) []byte {
	start := min(e.offset-offset, len(data))
	return slices.Clip(data[start:min(start+int(e.size), len(data))])
}

func findEntry(entries []packEntry, name listed) (packEntry, bool) {
	i, found := slices.BinarySearchFunc(entries, name, func(e packEntry, name listed) int { return byName(e.listed, name) })
	if !found {
		return packEntry{}, false
	}
	return entries[i], true
}

// parseIndex reads the start of a pack. Each copy's own header says whether it belongs here.
func parseIndex(data []byte) (entries []packEntry, err error) {
	h, err := parseHeader(data)
	if err != nil {
		return nil, err
	}
	if h.Kind != kindPack || h.BodySize > maxIndex {
		return nil, fmt.Errorf("%w: it is no pack", ErrForeign)
	}
	offset := min(len(data), headerSize+int(h.BodySize))
	if err := h.checkBody(data[headerSize:offset]); err != nil {
		return nil, err
	}
	index := make([]indexEntry, h.BodySize/indexEntrySize)
	_, _ = binary.Decode(data[headerSize:], binary.BigEndian, index) // there is enough
	for _, e := range index {
		name := listed{round: h.First + uint64(e.First), size: int64(e.Size), packed: true}
		if e.Rounds > 0 {
			name.last = name.round + uint64(e.Rounds) - 1
		}
		entries, offset = append(entries, packEntry{name, offset}), offset+int(e.Size)
	}
	return entries, nil
}

// salvageIndex finds a whole pack's copies by their headers, so that a flipped bit in the index loses none.
func salvageIndex(data []byte) (entries []packEntry) {
	for offset := 0; offset < len(data); {
		skip := bytes.Index(data[offset:], magic[:])
		if skip < 0 {
			break
		}
		offset += skip
		h, err := parseHeader(data[offset:])
		if err != nil || h.Kind == kindPack || h.BodySize > maxPacked {
			offset++
			continue
		}
		name := listed{round: h.First, size: headerSize + int64(h.BodySize), packed: true}
		if h.Kind == kindSpends || h.Kind == kindTally {
			name.last = h.Last
		}
		entries, offset = append(entries, packEntry{name, offset}), offset+int(name.size)
	}
	slices.SortStableFunc(entries, func(a, b packEntry) int { return byName(a.listed, b.listed) })
	return entries
}

// original is a loose object that is whole, and may be packed.
type original struct {
	listed
	data []byte
}

// readOriginals reads a folder's small objects. It returns those that may be packed, and an error for each damaged one.
func (a *Archive) readOriginals(ctx context.Context, s series, loose []listed) (originals []original, damage []error, err error) {
	originals, damage = make([]original, len(loose)), make([]error, len(loose))
	err = parallel.Run(len(loose), maxWorkers, func(i int) error {
		at := s.address(loose[i])
		data, err := a.read(ctx, at.name, maxPacked)
		var o object
		if err == nil {
			o, err = a.parseWhole(at, data)
		}
		switch {
		case err == nil && o.Kind != kindGap:
			originals[i] = original{loose[i], data}
		case errors.Is(err, ErrMissing): // a prune was quicker
		case IsHole(err):
			damage[i] = err
		default:
			return err
		}
		return nil
	})
	originals = slices.DeleteFunc(originals, func(o original) bool { return o.data == nil })
	return originals, slices.DeleteFunc(damage, func(err error) bool { return err == nil }), err
}

func (a *Archive) parseWhole(at address, data []byte) (object, error) {
	o, err := a.parse(object{name: at.name}, at, data)
	if err != nil {
		return o, err
	}
	return o, o.blame(o.checkBody(o.body))
}

// listPackable lists the loose objects of a folder that an index has room for. It leaves out the spends that end before a round.
func (a *Archive) listPackable(ctx context.Context, s series, folder, spendsFrom uint64) (small []listed, hasPack bool, err error) {
	// The members of a folder's zip cannot be deleted, so a pack of them would only double their bytes.
	if zipped, err := bucket.IsZipped(ctx, a.bucket, s.path(folder, 1)); zipped || err != nil {
		return nil, false, err
	}
	loose, packSize, err := a.listLoose(ctx, s, folder, 0)
	small = slices.DeleteFunc(loose, func(l listed) bool { return l.size > maxPacked || l.last > 0 && l.last < spendsFrom })
	if len(small) < 2 && packSize == 0 { // nothing would be gained
		small = nil
	}
	return small[:min(len(small), maxEntries)], packSize > 0, err
}

func (s series) packOf(folder uint64) string { return path.Join(s.path(folder, 1), packName) }

// buildPack points the originals at their copies, so that a replica need not hold both.
func (a *Archive) buildPack(folder uint64, originals []original) []byte {
	pieces := [][]byte{newObject(len(originals) * indexEntrySize)}
	for _, o := range originals {
		e := indexEntry{First: uint16(o.round - folder), Size: uint16(len(o.data))}
		if o.last > 0 {
			e.Rounds = uint32(o.last - o.round + 1)
		}
		pieces[0], _ = binary.Append(pieces[0], binary.BigEndian, e) // cannot fail
		pieces = append(pieces, o.data)
	}
	seal(pieces[0], header{Kind: kindPack, Network: a.network, First: folder, Last: folder + PerFolder - 1})
	pack, offset := slices.Concat(pieces...), len(pieces[0])
	for i, o := range originals {
		originals[i].data, offset = pack[offset:offset+len(o.data)], offset+len(o.data)
	}
	return pack
}

// packableBefore returns the first round of the first folder that is too new to pack, in a series that has reached a round.
func packableBefore(newest uint64) uint64 {
	return (newest - min(newest, packAfter())) / PerFolder * PerFolder
}

// Pack packs the folder that holds a round, unless it has a pack, and returns the next folder's first round.
// If the folder is too near the run that starts at newest, it returns the same round.
func (c Chain) Pack(ctx context.Context, round, newest uint64) (next uint64, size int, err error) {
	if round >= packableBefore(newest) {
		return round, 0, nil
	}
	a, folder := c.archive, round-round%PerFolder
	small, hasPack, err := a.listPackable(ctx, c.series, folder, 0)
	var originals []original
	if err == nil && !hasPack {
		originals, _, err = a.readOriginals(ctx, c.series, small)
	}
	if err == nil && len(originals) > 0 {
		data := a.buildPack(folder, originals)
		size, err = len(data), a.write(ctx, c.series.packOf(folder), data)
	}
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return round, 0, err
	}
	return folder + PerFolder, size, nil
}
