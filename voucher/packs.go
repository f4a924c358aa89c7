package voucher

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
)

// A forgotten receipt's marker must stay for good, as any old backup may have the receipt. So that a listing stays
// short, Sync gathers each store's markers into packs. A shelf shows a pack's markers as if each were still a record.
//
// A marker or a pack is deleted only once a larger pack has all of it, so devices that pack at the same time lose none.
const (
	fullPack   = 1024 // markers, from which a pack is never rewritten
	markerSize = 1 + 2*tagSize
	// maxListings bounds how often a store is listed again, because a pack went into a larger one before it was read.
	maxListings = 3
)

var isPackable = regexp.MustCompile(`^d[pa][0-9a-f]{64}$`).MatchString

func encodePack(markers []string) (data []byte) {
	for _, marker := range markers {
		data, _ = hex.AppendDecode(append(data, marker[1]), []byte(marker[2:])) // which isPackable has checked
	}
	return data
}

func parsePack(data []byte) (markers []string, err error) {
	if len(data)%markerSize != 0 {
		return nil, fmt.Errorf("%w: a pack of %d bytes", ErrDamaged, len(data))
	}
	for marker := range slices.Chunk(data, markerSize) {
		markers = append(markers, doneRecord+string(marker[:1])+hex.EncodeToString(marker[1:]))
	}
	return markers, nil
}

// readPack returns nil if the pack is gone.
func (r records) readPack(ctx context.Context, name string) ([]string, error) {
	if markers, known := r.fullPacks.Load(name); known {
		return markers.([]string), nil
	}
	data, err := r.get(ctx, name)
	if err != nil {
		return nil, err
	}
	markers, err := parsePack(data)
	if len(markers) >= fullPack {
		r.fullPacks.Store(name, markers)
	}
	return markers, err
}

// unpack adds the markers in its packs to a new listing, and reports whether each pack was still
// there. It passes over one that cannot be read, which costs only its markers, unless the store seems to be down.
func (s *shelf) unpack(ctx context.Context, names map[string]bool) (whole bool, err error) {
	var packs, loose []string
	for name := range names {
		if name[:1] == packRecord {
			packs = append(packs, name)
		} else if name[:1] == doneRecord && isPackable(name) {
			loose = append(loose, name)
		}
	}
	contents, problems := make([][]string, len(packs)), make([]error, len(packs))
	var failedReads atomic.Int64
	err = each(ctx, packs, func(i int, name string) error {
		contents[i], problems[i] = s.records.readPack(ctx, name)
		failed := problems[i] != nil && !errors.Is(problems[i], ErrDamaged)
		if failed && (ctx.Err() != nil || failedReads.Add(1) > maxFailedReads) {
			return problems[i]
		}
		return nil
	})
	if err != nil {
		return false, fmt.Errorf("read the markers of forgotten receipts: %w", err)
	}
	s.names, s.unpacked, s.badPacks, whole = names, map[string][]string{}, map[string]error{}, true
	for _, name := range loose {
		s.unpacked[name] = []string{name}
	}
	for i, markers := range contents {
		if problems[i] != nil {
			s.badPacks[packs[i]] = fmt.Errorf("read the record %s: %w", packs[i], problems[i])
		}
		if whole = whole && (markers != nil || problems[i] != nil); markers != nil && len(markers) < fullPack {
			s.unpacked[packs[i]] = markers
		}
		for _, marker := range markers {
			names[marker] = true
		}
	}
	return whole, nil
}

// hiddenMarkers fails if the store may have markers that the listing lacks. Those of a damaged pack are not hidden, but lost.
func (s *shelf) hiddenMarkers() error {
	for _, name := range slices.Sorted(maps.Keys(s.badPacks)) {
		if err := s.badPacks[name]; !errors.Is(err, ErrDamaged) {
			return err
		}
	}
	return nil
}

// mendPacks replaces each bad pack that the other store has sound, and leaves the rest to be reported.
// It comes before either store is packed, which may take that copy into a larger pack.
func (all shelves) mendPacks(ctx context.Context) error {
	for _, s := range all {
		maps.Copy(s.unread, s.badPacks)
	}
	var failures []error
	for _, s := range all {
		for _, name := range slices.Sorted(maps.Keys(s.unread)) {
			if name[:1] == packRecord && s.names[name] {
				failures = append(failures, all.copyTo(ctx, s, name))
			}
		}
	}
	return errors.Join(failures...)
}

// pack gathers the store's loose markers and small packs, and some markers that it lacks.
func (s *shelf) pack(ctx context.Context, lacking []string) error {
	var markers, replaced []string
	write := func() error {
		slices.Sort(markers)
		markers = slices.Compact(markers)
		data := encodePack(markers)
		name := packRecord + s.records.tag(data)
		if err := s.put(ctx, name, data); err != nil {
			return err
		}
		replaced = slices.DeleteFunc(replaced, func(old string) bool { return old == name })
		if err := s.records.delete(ctx, replaced...); err != nil {
			return err
		}
		for _, old := range replaced {
			delete(s.unpacked, old)
			delete(s.names, old)
		}
		for _, marker := range markers {
			s.names[marker] = true
		}
		if len(markers) < fullPack {
			s.unpacked[name] = markers
		}
		markers, replaced = nil, nil
		return nil
	}
	parts := slices.Sorted(maps.Keys(s.unpacked))
	if len(lacking) == 0 && (len(parts) == 0 || len(parts) == 1 && strings.HasPrefix(parts[0], packRecord)) {
		return nil
	}
	for i, name := range append(parts, lacking...) {
		if i < len(parts) {
			markers, replaced = append(markers, s.unpacked[name]...), append(replaced, name)
		} else {
			markers = append(markers, name)
		}
		if len(markers) >= fullPack || i == len(parts)+len(lacking)-1 {
			if err := write(); err != nil {
				return err
			}
		}
	}
	return nil
}
