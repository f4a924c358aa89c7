package archive

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"path"
	"slices"
	"strconv"
	"strings"

	"keelstone.example/keelstone/internal/store/bucket"
)

// series is a folder of objects that are named by a round. The round is spread
// over three levels, as in 000012/345/678, so that no folder lists more than a
// thousand names and any round is found in a few listings.
type series string

const roundsSeries series = "rounds"

func leavesOf(shard uint16) series  { return series(fmt.Sprintf("leaves/%03d", shard)) }
func spendsOf(shard uint16) series  { return series(fmt.Sprintf("spends/%03d", shard)) }
func talliesOf(shard uint16) series { return series(fmt.Sprintf("tallies/%03d", shard)) }
func basesOf(subtree uint8) series  { return series(fmt.Sprintf("bases/%03d", subtree)) }
func partsOf(subtree uint8) series  { return series(fmt.Sprintf("parts/%03d", subtree)) }

// top returns the archive's own folder that the series is in.
func (s series) top() string {
	top, _, _ := strings.Cut(string(s), "/")
	return top
}

var kinds = map[string]kind{"rounds": kindRounds, "leaves": kindLeaves, "spends": kindSpends, "tallies": kindTally, "bases": kindBase, "parts": kindPart}

// address returns that of an object in a listing.
func (s series) address(l listed) address {
	owner, _ := strconv.ParseUint(path.Base(string(s)), 10, 16) // rounds have none
	at := address{s.name(l.round), kinds[s.top()], uint16(owner), l.round}
	if at.kind == kindSpends || at.kind == kindTally || at.kind == kindPart {
		at.name = fmt.Sprintf("%s-%d", at.name, l.last)
	}
	return at
}

func spendsName(shard uint16, first, last uint64) string {
	return fmt.Sprintf("%s-%d", spendsOf(shard).name(first), last)
}

func partName(subtree uint8, round, part uint64) string {
	return fmt.Sprintf("%s-%d", partsOf(subtree).name(round), part)
}

// PerFolder is how many names a folder has. It is part of the format, and only tests change it.
var PerFolder uint64 = maxPerFolder

const (
	maxPerFolder = 1000
	levels       = 3
	// Newest stands for the last round that there is.
	Newest = math.MaxUint64
)

func (s series) name(round uint64) string { return s.path(round, 0) }

// path returns the name of a round's object at level 0, of its folder at level 1,
// and so on up to the series itself.
func (s series) path(round uint64, level int) string {
	digits := fmt.Sprintf("%06d/%03d/%03d", round/PerFolder/PerFolder, round/PerFolder%PerFolder, round%PerFolder)
	return strings.Join(append([]string{string(s)}, strings.Split(digits, "/")[:levels-level]...), "/")
}

// folderAfter returns the first round of the folder after a round's.
func folderAfter(round uint64) uint64 { return round - round%PerFolder + PerFolder }

// roundsUnder is how many rounds one name covers at a level.
func roundsUnder(level int) uint64 { return [levels]uint64{1, PerFolder, PerFolder * PerFolder}[level] }

// listed is an object or a folder, by the first round that it covers.
type listed struct {
	round  uint64
	last   uint64 // the number after the dash: the last round of a run's spends, or a part's own
	size   int64
	packed bool
}

func byName(a, b listed) int {
	return cmp.Or(cmp.Compare(a.round, b.round), cmp.Compare(a.last, b.last))
}

// siblings lists, in order, the names at a level that share a folder with round's, be they loose or in its pack.
func (a *Archive) siblings(ctx context.Context, s series, round uint64, level int) ([]listed, error) {
	names, packSize, err := a.listLoose(ctx, s, round, level)
	if err != nil || level > 0 || !kinds[s.top()].packable() {
		return names, err
	}
	packed, err := a.listPacked(ctx, s.path(round, 1), packSize)
	if err != nil {
		return nil, err
	}
	names = append(packed, names...)
	slices.SortStableFunc(names, byName)
	return slices.CompactFunc(names, func(a, b listed) bool { return byName(a, b) == 0 }), nil
}

func (a *Archive) list(ctx context.Context, folder string) ([]bucket.Entry, error) {
	entries, err := a.bucket.List(ctx, folder)
	if err != nil {
		return nil, outage{fmt.Errorf("list %s in the archive: %w", folder, err)}
	}
	return entries, nil
}

// walk is bucket.Walk.
func (a *Archive) walk(ctx context.Context, folder string, limit int) ([]bucket.Entry, error) {
	entries, err := bucket.Walk(ctx, a.bucket, folder, limit)
	if err != nil {
		return nil, outage{fmt.Errorf("list %s in the archive: %w", folder, err)}
	}
	return entries, nil
}

// listLoose is siblings without what the folder's pack holds. It returns the size of that, if there is one.
func (a *Archive) listLoose(ctx context.Context, s series, round uint64, level int) (found []listed, packSize int64, err error) {
	folder := s.path(round, level+1)
	entries, err := a.list(ctx, folder)
	var start uint64
	if level+1 < levels {
		start = round - round%roundsUnder(level+1)
	}
	for _, e := range entries {
		digits, suffix, _ := strings.Cut(e.Name, "-")
		n, _ := strconv.ParseUint(digits, 10, 32)
		last, _ := strconv.ParseUint(suffix, 10, 63)
		l := listed{round: start + n*roundsUnder(level), last: last, size: e.Size}
		name := s.address(l).name
		if level > 0 {
			name = s.path(l.round, level)
		}
		switch { // anything else is not ours, such as a copy that is under way
		case name == folder+"/"+e.Name:
			found = append(found, l)
		case level == 0 && e.Name == packName:
			packSize = e.Size
		}
	}
	slices.SortFunc(found, byName)
	return found, packSize, err
}

// floor returns the highest round up to limit that names an object. It looks in
// limit's own folder first, so the usual cost is one listing.
func (a *Archive) floor(ctx context.Context, s series, limit uint64) (round uint64, found bool, err error) {
	if limit == Newest {
		return a.floorAmong(ctx, s, limit, levels-1, false)
	}
	for level := 0; level < levels && !found && err == nil; level++ {
		round, found, err = a.floorAmong(ctx, s, limit, level, level > 0)
	}
	return round, found, err
}

// floorAmong searches what is in the same folder as limit at a level, from limit
// down. skipOwn leaves out the folder that holds limit itself.
func (a *Archive) floorAmong(ctx context.Context, s series, limit uint64, level int, skipOwn bool) (uint64, bool, error) {
	names, err := a.siblings(ctx, s, limit, level)
	if err != nil {
		return 0, false, err
	}
	for _, name := range slices.Backward(names) {
		end := name.round + roundsUnder(level) - 1
		if name.round > limit || skipOwn && end >= limit {
			continue
		}
		if level == 0 {
			return name.round, true, nil
		}
		round, found, err := a.floorAmong(ctx, s, min(end, limit), level-1, false)
		if found || err != nil {
			return round, found, err
		}
	}
	return 0, false, nil
}

// above returns the lowest round over limit that names an object, or Newest if there is none.
func (a *Archive) above(ctx context.Context, s series, limit uint64) (uint64, error) {
	return a.lowestAmong(ctx, s, limit+1, levels-1)
}

// lowestAmong searches what is in the same folder as from at a level, from there up.
func (a *Archive) lowestAmong(ctx context.Context, s series, from uint64, level int) (uint64, error) {
	names, err := a.siblings(ctx, s, from, level)
	for _, name := range names {
		if name.round+roundsUnder(level) <= from {
			continue
		}
		if level == 0 {
			return name.round, nil
		}
		round, err := a.lowestAmong(ctx, s, max(from, name.round), level-1)
		if round != Newest || err != nil {
			return round, err
		}
	}
	return Newest, err
}
