package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strconv"

	"golang.org/x/sync/semaphore"

	"keelstone.example/keelstone/internal/crypto/spendbatch"
	"keelstone.example/keelstone/internal/sys/parallel"
	"keelstone.example/keelstone/proof"
)

// branchBytes bounds the objects that a Branch has in memory.
const branchBytes = maxObject / 2

// Branch copies an archive as it would be if the network had stopped after a round. A network that gives up
// its later rounds certifies their numbers again, so no object of theirs may be where its replicas write or read.
// The original is only read, and stays as evidence. A copy that was interrupted goes on when it is run again.
type Branch struct {
	From, To *Archive
	// Want names the round, and must be for every subtree.
	Want Want
	// Waiting is told what is being done. It may be called concurrently.
	Waiting func(string)
}

// branching is one run of a Branch.
type branching struct {
	Branch
	last       uint64
	spendsFrom uint64 // earlier ones may be in cold storage, and are left out
	memory     *semaphore.Weighted
}

// Run makes the copy.
func (b Branch) Run(ctx context.Context) error {
	b.From = b.From.Patient()
	run := &branching{Branch: b, last: b.Want.Round.Header.Round, memory: semaphore.NewWeighted(branchBytes)}
	if err := run.copyRecords(ctx); err != nil {
		return err
	}
	runs, err := b.From.seriesOfRuns(ctx)
	if err != nil {
		return err
	}
	// A prune may run meanwhile, and deletes a base's end before its parts. So an end that is copied second has them all.
	var parts, bases []series
	for subtree := range proof.Subtrees {
		parts, bases = append(parts, partsOf(uint8(subtree))), append(bases, basesOf(uint8(subtree)))
	}
	for _, all := range [][]series{runs, parts, bases} {
		if err := parallel.Run(len(all), packers, func(i int) error { return run.copySeries(ctx, all[i]) }); err != nil {
			return err
		}
	}
	return run.replaceLaterBases(ctx)
}

// copyRecords copies what lies outside the series.
func (b *branching) copyRecords(ctx context.Context) error {
	l, err := b.From.readLabel(ctx)
	if err == nil {
		err = b.To.Replacing().putLabel(ctx, l.Version)
	}
	if err == nil {
		b.spendsFrom, err = b.From.SpendsFrom(ctx)
	}
	if b.spendsFrom = min(b.spendsFrom, b.last+1); err == nil && b.spendsFrom > 1 {
		err = unlessThere(b.To.write(ctx, spendsFromName, fmt.Appendln(nil, b.spendsFrom)))
	}
	if err != nil {
		return err
	}
	first, err := b.From.recordedFirstBases(ctx)
	for subtree, round := range first {
		if err == nil && round <= b.last {
			err = b.To.recordFirstBase(ctx, subtree, round)
		}
	}
	return err
}

func unlessThere(err error) error {
	if errors.Is(err, fs.ErrExist) {
		return nil
	}
	return err
}

// copySeries copies whole folders as they are, packs and all. Only the last can have anything of later rounds.
func (b *branching) copySeries(ctx context.Context, s series) error {
	final, found, err := b.From.floor(ctx, s, b.last)
	if !found {
		return err
	}
	var from uint64
	if kinds[s.top()] == kindSpends {
		if from, _, err = b.From.floor(ctx, s, b.spendsFrom); err != nil {
			return err
		}
	}
	err = b.From.folders(ctx, s, from-from%PerFolder, final-final%PerFolder, func(folders []listed) error {
		return parallel.Run(len(folders), packers, func(i int) error { return b.copyFolder(ctx, s, folders[i].round) })
	})
	if err != nil {
		return err
	}
	return b.copyLastFolder(ctx, s, final)
}

func (b *branching) copyFolder(ctx context.Context, s series, folder uint64) error {
	names, _, err := b.From.listLoose(ctx, s, folder, 0)
	if err == nil {
		err = b.copyObjects(ctx, s, folder, names)
	}
	if err != nil {
		return err
	}
	// The pack comes last, as a prune may have made it since the listing.
	if _, err := b.To.read(ctx, s.packOf(folder), 1); !errors.Is(err, ErrMissing) {
		return err
	}
	return b.copyObject(ctx, s.packOf(folder), branchBytes/packers, func() ([]byte, error) { return b.From.read(ctx, s.packOf(folder), maxObject) })
}

// copyLastFolder copies the objects that end by the round, and writes the first part of a run that goes past it.
func (b *branching) copyLastFolder(ctx context.Context, s series, final uint64) error {
	names, err := b.From.siblings(ctx, s, final, 0)
	if err != nil {
		return err
	}
	at := s.address(listed{round: final})
	var end Link
	if at.kind == kindRounds || at.kind == kindLeaves {
		if end, _, err = (Chain{b.From, s, at.kind, at.owner}).End(ctx, final); err != nil {
			return err
		}
	}
	names = slices.DeleteFunc(names, func(l listed) bool {
		return l.round > b.last || at.kind != kindPart && l.last > b.last || l.round == final && end.Last > b.last
	})
	switch err := b.copyObjects(ctx, s, final, names); {
	case err != nil || end.Last <= b.last:
		return err
	case at.kind == kindRounds:
		return unlessThere(b.cutRounds(ctx, at))
	}
	return unlessThere(b.cutRun(ctx, at))
}

// copyObjects copies those of some objects of one folder that the copy lacks.
func (b *branching) copyObjects(ctx context.Context, s series, folder uint64, names []listed) error {
	b.Waiting("copying " + s.path(folder, 1) + " to the new archive")
	there, err := b.To.siblings(ctx, s, folder, 0)
	if err != nil {
		return err
	}
	return parallel.Run(len(names), maxWorkers, func(i int) error {
		if _, copied := slices.BinarySearchFunc(there, names[i], byName); copied {
			return nil
		}
		at := s.address(names[i])
		return b.copyObject(ctx, at.name, names[i].size, func() ([]byte, error) {
			if !names[i].packed {
				if data, err := b.From.read(ctx, at.name, maxObject); !errors.Is(err, ErrMissing) {
					return data, err
				}
			}
			data, _, err := b.From.readPackedOrLoose(ctx, at, maxObject)
			return data, err
		})
	})
}

// copyObject copies damage too. Whoever reads the copy then reports it, or gets past it, as in the original.
func (b *branching) copyObject(ctx context.Context, name string, size int64, read func() ([]byte, error)) error {
	size = min(size, branchBytes)
	if err := b.memory.Acquire(ctx, size); err != nil {
		return err
	}
	defer b.memory.Release(size)
	data, err := read()
	if errors.Is(err, ErrDamaged) {
		data, err = b.From.readPastBadSectors(ctx, name)
	}
	if errors.Is(err, ErrMissing) {
		return nil
	}
	if err != nil {
		return err
	}
	return unlessThere(b.To.write(ctx, name, data))
}

func (b *branching) cutRounds(ctx context.Context, at address) error {
	o, err := b.From.get(ctx, at)
	if err != nil {
		return err
	}
	rounds, err := parseRounds(o)
	if err == nil {
		_, err = b.To.PutRounds(ctx, proof.Header{}, rounds[:b.last-o.First+1])
	}
	return err
}

func (b *branching) cutRun(ctx context.Context, at address) error {
	run, spends, err := b.From.SignedRun(ctx, at.owner, at.first, b.last)
	if err == nil && run.Last == 0 { // it is a gap, or has lost its signed spends
		run, err = b.From.RunsFrom(at.owner, at.first).Next(ctx)
		run = run.upTo(b.last)
	}
	if err == nil {
		_, err = b.To.PutRun(ctx, run, spends)
	}
	return err
}

// replaceLaterBases gives a subtree a base of the round if it has one of a later round. That may be all that leads past a gap.
func (b *branching) replaceLaterBases(ctx context.Context) error {
	newest, err := b.From.NewestBases(ctx, 0, proof.Subtrees-1)
	if err != nil {
		return err
	}
	later := slices.DeleteFunc(b.Want.subtrees(), func(subtree uint8) bool { return newest[subtree] <= b.last })
	if len(later) == 0 {
		return nil
	}
	b.Waiting(fmt.Sprintf("writing %d bases of round %d to the new archive", len(later), b.last))
	source, err := b.From.Source(ctx, b.Want)
	if err == nil {
		err = source.check(later, scanners(), ignore)
	}
	if err != nil {
		return err
	}
	return parallel.Run(len(later), scanners(), func(i int) error {
		_, err := b.To.PutBase(ctx, later[i], b.last, func(visit func([]proof.Leaf) error) error { return source.Scan(later[i], visit) })
		return err
	})
}

// SpendsPast visits each object of signed spends that has any of the rounds after one. It may have earlier ones too.
// An object that is damaged is given as an error, since the others are still of use.
func (a *Archive) SpendsPast(ctx context.Context, round uint64, visit func(spends spendbatch.Batch, damage error) error) error {
	shards, err := a.list(ctx, spendsOf(0).top())
	for _, e := range shards {
		if shard, bad := strconv.ParseUint(e.Name, 10, 16); err == nil && bad == nil && path.Base(string(spendsOf(uint16(shard)))) == e.Name {
			err = a.shardsSpendsPast(ctx, uint16(shard), round, visit)
		}
	}
	return err
}

func (a *Archive) shardsSpendsPast(ctx context.Context, shard uint16, round uint64, visit func(spendbatch.Batch, error) error) error {
	for next := round + 1; next != Newest; {
		link, err := a.spendsAt(ctx, shard, next)
		if err != nil {
			return err
		}
		if link.Last < next {
			if next, err = a.SpendsAfter(ctx, shard, next); err != nil {
				return err
			}
			continue
		}
		o, err := a.get(ctx, address{spendsName(shard, link.First, link.Last), kindSpends, shard, link.First})
		switch {
		case err == nil:
			err = visit(o.body, nil)
		case IsHole(err):
			err = visit(nil, err)
		}
		if err != nil {
			return err
		}
		next = link.Last + 1
	}
	return nil
}
