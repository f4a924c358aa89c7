package archive

import (
	"context"
	"fmt"
	"hash/maphash"

	"keelstone.example/keelstone/internal/store/bucket"
)

// maxWalked bounds a walk to a few requests. It has room for a million pruned rounds, or for thirty bases of each subtree.
const maxWalked = 8 * maxPerFolder

// Vetted is for a sweep that looks through a chain's listings for lost objects, over and over. That takes
// several requests for each folder. But a folder that lists the same names and sizes as when it was found
// sound has lost nothing since, and one walk shows that of a thousand pruned or idle ones.
//
// The sweep calls Skip before each step, and Passed after it.
type Vetted struct {
	sound  map[uint64]uint64 // the checksum of each folder's listing, by its first round
	walked map[uint64]uint64 // the same from the last walk; nil if that gave up
	// That walk was of the rounds from start to before end, which is zero before a pass's first.
	start, end uint64
	written    uint64 // the chain's last round before that walk, whose listing of later folders may lack anything
	since      uint64 // the pass has found no loss from this round on
}

// Begin starts a pass at a round, before which nothing is needed.
func (v *Vetted) Begin(round uint64) {
	if v.end, v.since = 0, round; round == 1 {
		v.since = 0 // its folder has no other
	}
}

// Skip returns the first round from the given one whose folder must be looked through.
// If it has come to the end of its walk instead, it reports that, and should be called again after a rest.
// The chain must have been written up to the round written.
func (v *Vetted) Skip(ctx context.Context, c Chain, round, written uint64) (next uint64, atEnd bool, err error) {
	if round >= v.end {
		if err := v.walk(ctx, c, round); err != nil {
			return round, false, err
		}
		v.written = written
	}
	for v.walked != nil && round < v.end {
		folder := round - round%PerFolder
		if sum, vetted := v.sound[folder]; !vetted || sum != v.walked[folder] {
			break
		}
		round, v.since = folderAfter(round), folderAfter(round)
	}
	return round, round >= v.end, nil
}

// Passed notes that a step has looked up to before a round. Nothing more may be due there.
func (v *Vetted) Passed(next uint64, sound bool) {
	if !sound {
		v.since = max(v.since, next)
		return
	}
	if v.sound == nil {
		v.sound = map[uint64]uint64{}
	}
	first := (max(v.since, v.start) + PerFolder - 1) / PerFolder * PerFolder
	for folder := first; v.walked != nil && folderAfter(folder) <= min(next, v.end, v.written+1); folder += PerFolder {
		v.sound[folder], v.since = v.walked[folder], folderAfter(folder)
	}
}

// walk lists the top folder that holds a round. For a shard, it includes the spends.
func (v *Vetted) walk(ctx context.Context, c Chain, round uint64) error {
	all := []series{c.series}
	if c.kind == kindLeaves {
		all = append(all, spendsOf(c.shard))
	}
	start, sums := round-round%roundsUnder(2), map[uint64]uint64{}
	for _, s := range all {
		top := s.path(round, 2)
		entries, err := c.archive.walk(ctx, top, maxWalked)
		if err != nil {
			return err
		}
		if entries == nil {
			sums = nil
			break
		}
		for _, e := range entries {
			var folder uint64
			_, _ = fmt.Sscanf(e.Name, "%d/", &folder) // a stray object counts for the first
			sums[start+folder*PerFolder] += maphash.Comparable(sumSeed, bucket.Entry{Name: top + e.Name, Size: e.Size})
		}
	}
	v.walked, v.start, v.end = sums, start, start+roundsUnder(2)
	return nil
}
