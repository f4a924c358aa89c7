package archive

import (
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"slices"
	"sync"

	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/store/bucket"
	"keelstone.example/keelstone/proof"
)

// This file serves a writer that reads its work back. It parses objects as a
// recovery does, but one at a time, so that the writer can mend a hole and go on.

// IsHole reports whether err names an object that is missing or cannot be used.
// Any other error is a failure of the bucket, and says nothing of what it holds.
func IsHole(err error) bool {
	_, named := errors.AsType[*ObjectError](err)
	return named || errors.Is(err, errBadSector)
}

// errBadSector is about an object that has failed bucket.BadSectorAfter reads. That takes some seconds, of a writer's pauses or a patient reader's.
var errBadSector = errors.New("it keeps failing to be read")

// failures counts those reads, by object.
type failures struct {
	mu     sync.Mutex
	counts map[string]int
}

// judgeRead returns the error of a read, with errBadSector if it has lasted.
func (a *Archive) judgeRead(ctx context.Context, name string, err error) error {
	if errors.Is(err, bucket.ErrLostZip) {
		return fmt.Errorf("%w: %w", errBadSector, err)
	}
	if a.failed == nil {
		return err
	}
	alone := bucket.IsUnreadable(err)
	if alone && name != labelName {
		_, labelErr := a.bucket.Read(ctx, labelName, maxLabel)
		alone = labelErr == nil
	}
	a.failed.mu.Lock()
	defer a.failed.mu.Unlock()
	if !alone {
		delete(a.failed.counts, name)
		return err
	}
	if a.failed.counts[name]++; a.failed.counts[name] < bucket.BadSectorAfter {
		return err
	}
	return fmt.Errorf("%w: %w", errBadSector, err)
}

// Stored is a run of either chain, as it was read.
type Stored struct {
	Run                  // of a chain of rounds, only its Link is set
	Rounds []chain.Round // not verified
	Size   int
	Packed bool
}

// Read returns the run that starts at a round.
func (c Chain) Read(ctx context.Context, first uint64) (Stored, error) {
	o, err := c.archive.get(ctx, c.address(first))
	if err != nil {
		return Stored{}, err
	}
	s := Stored{Run: Run{Link: Link{First: o.First, Last: o.Last}}, Size: len(o.body), Packed: o.packed}
	if c.kind == kindRounds {
		s.Rounds, err = parseRounds(o)
	} else {
		s.Run, err = parseRun(o)
	}
	return s, err
}

// Link reads only the header of the run that starts at a round.
func (c Chain) Link(ctx context.Context, first uint64) (Link, error) {
	o, err := c.archive.getStart(ctx, c.address(first), headerSize)
	if err != nil {
		return Link{}, err
	}
	return Link{o.First, o.Last, o.Extra}, nil
}

// End is Find for a writer, who must be able to continue a chain whose last run
// is damaged. Such a run counts as holding its first round alone.
func (c Chain) End(ctx context.Context, round uint64) (link Link, damaged bool, err error) {
	if err := c.archive.CheckLabel(ctx); err != nil {
		return Link{}, false, err
	}
	first, found, err := c.archive.floor(ctx, c.series, round)
	if !found {
		return Link{}, false, err
	}
	link, err = c.Link(ctx, first)
	if IsHole(err) {
		return Link{First: first, Last: first}, true, nil
	}
	return link, false, err
}

// After returns the first round above one that names a run, or Newest if none does.
func (c Chain) After(ctx context.Context, round uint64) (uint64, error) {
	return c.archive.above(ctx, c.series, round)
}

// Skim passes over the runs from first on that one listing shows to be in place:
// each is more than a header, and the very next round names another. It returns
// the first run that has to be read to tell, which is at most limit.
func (c Chain) Skim(ctx context.Context, first, limit uint64) (uint64, error) {
	names, err := c.archive.siblings(ctx, c.series, first, 0)
	i := slices.IndexFunc(names, func(name listed) bool { return name.round == first })
	for i >= 0 && i+1 < len(names) && first < limit && names[i].size > headerSize && names[i+1].round == first+1 {
		i, first = i+1, first+1
	}
	return first, err
}

// Sum is a checksum of a set of leaves, whatever their order. It tells damage, not
// lies, and means something only within one process.
type Sum uint64

var sumSeed = maphash.MakeSeed()

// Add adds leaves.
func (s *Sum) Add(leaves ...proof.Leaf) {
	for i := range leaves {
		*s += Sum(maphash.Comparable(sumSeed, leaves[i]))
	}
}

// CheckBase reads a base, and requires that its leaves have a sum, which the caller
// has from a tree that it trusts.
func (a *Archive) CheckBase(ctx context.Context, subtree uint8, round uint64, want Sum) (size int, err error) {
	var sum Sum
	err = a.scanBase(ctx, subtree, round, func(leaves []proof.Leaf) error {
		sum.Add(leaves...)
		size += len(leaves) * proof.LeafSize
		if a.pace != nil {
			a.pace(len(leaves) * proof.LeafSize)
		}
		return nil
	})
	if err == nil && sum != want {
		err = &ObjectError{basesOf(subtree).name(round), fmt.Errorf("%w: its leaves are not the certified ones", ErrDamaged)}
	}
	return size, err
}
