package archive

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strconv"
	"sync"

	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/store/bucket"
	"keelstone.example/keelstone/internal/sys/parallel"
	"keelstone.example/keelstone/proof"
)

// Prune deletes what an archive has twice. There are two rules, and nothing else is ever deleted:
//
//   - A loose run goes once this prune has read the same bytes back from its folder's pack, which an earlier
//     one wrote. A read just after the write may come from a cache, and say nothing of what the store has kept.
//   - A base goes once this prune has read two later ones of its subtree, and each gave its certified root.
//
// No prune deletes a pack, or a subtree's last two sound bases. So what one prune has read stays
// true whatever another does, and they need no lock. Each may stop at any step.
type Prune struct {
	Bucket  bucket.Deleter
	Network *proof.Network
	Shape   proof.Shape
	// DryRun reads and counts the same, but changes nothing.
	DryRun bool
	// Waiting is told what is being done. It may be called concurrently.
	Waiting func(string)
}

// Pruned is the account of a Prune.
type Pruned struct {
	// Folders has an entry for each of PrunedFolders.
	Folders map[string]*Change
	Bases   []BaseName // that were deleted
	// Problems are the damaged objects that it met.
	Problems []error
}

// PrunedFolders are the archive's folders in which a prune deletes.
var PrunedFolders = []string{"bases", "parts", "leaves", "spends", "tallies", "rounds"}

// Change is what a prune did to one of the archive's folders.
type Change struct {
	Deleted      uint64 `json:"objects_deleted"`
	DeletedBytes uint64 `json:"bytes_deleted"`
	Packs        uint64 `json:"packs_written"`
	PackBytes    uint64 `json:"bytes_written"`
}

func newAccount() Pruned {
	account := Pruned{Folders: map[string]*Change{}}
	for _, folder := range PrunedFolders {
		account.Folders[folder] = new(Change)
	}
	return account
}

// Total adds up the changes to all folders.
func (p Pruned) Total() (sum Change) {
	for _, c := range p.Folders {
		sum = Change{sum.Deleted + c.Deleted, sum.DeletedBytes + c.DeletedBytes, sum.Packs + c.Packs, sum.PackBytes + c.PackBytes}
	}
	return sum
}

// BaseName names a base.
type BaseName struct {
	Subtree uint8  `json:"subtree"`
	Round   uint64 `json:"round"`
}

// pruning is one run of a Prune.
type pruning struct {
	Prune
	*Archive
	verifier   *proof.Verifier
	rounds     recent[uint64, chain.Round] // of the bases
	spendsFrom uint64                      // earlier ones may be in cold storage, and are not packed
	firstBases map[uint8]uint64            // as they were recorded when it began

	mu      sync.Mutex
	account Pruned
	noRoom  error // why some bases were left
}

// Run prunes the archive. Even with an error, it returns what it has done.
func (p Prune) Run(ctx context.Context) (_ Pruned, err error) {
	run := &pruning{Prune: p, verifier: proof.NewShapedVerifier(p.Network, p.Shape), account: newAccount()}
	run.Archive, err = Open(ctx, p.Bucket, p.Network.ID)
	if err == nil { // all that it deletes comes before its packs, which makes room in a place that is full
		run.Archive = run.Patient()
		err = run.pruneBases(ctx)
	}
	if err == nil {
		err = run.pruneRuns(ctx)
	}
	err = cmp.Or(err, run.noRoom)
	slices.SortFunc(run.account.Bases, func(a, b BaseName) int {
		return cmp.Or(cmp.Compare(a.Subtree, b.Subtree), cmp.Compare(a.Round, b.Round))
	})
	slices.SortFunc(run.account.Problems, func(a, b error) int { return cmp.Compare(a.Error(), b.Error()) })
	return run.account, err
}

func (p *pruning) record(change func(*Pruned)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	change(&p.account)
}

func (p *pruning) report(problems ...error) {
	for _, problem := range problems {
		p.record(func(account *Pruned) { note(&account.Problems, problem) })
	}
}

// delete removes some objects of one folder.
func (p *pruning) delete(ctx context.Context, s series, objects []listed) error {
	if len(objects) == 0 {
		return nil
	}
	var names []string
	var size int64
	for _, o := range objects {
		names, size = append(names, path.Base(s.address(o).name)), size+o.size
	}
	if folder := s.path(objects[0].round, 1); !p.DryRun {
		if err := p.Bucket.Delete(ctx, folder, names); err != nil {
			return outage{fmt.Errorf("delete from %s in the archive: %w", folder, err)}
		}
	}
	p.record(func(account *Pruned) {
		account.Folders[s.top()].Deleted += uint64(len(names))
		account.Folders[s.top()].DeletedBytes += uint64(size)
	})
	return nil
}

// folders visits the first rounds of a series' lowest folders that start in the rounds from to before, up to a thousand at a time.
func (a *Archive) folders(ctx context.Context, s series, from, before uint64, visit func([]listed) error) error {
	tops, err := a.siblings(ctx, s, 0, 2)
	for _, top := range tops {
		if top.round+roundsUnder(2) <= from || top.round >= before {
			continue
		}
		folders, err := a.siblings(ctx, s, top.round, 1)
		folders = slices.DeleteFunc(folders, func(f listed) bool { return f.round < from || f.round >= before })
		if len(folders) > 0 {
			err = visit(folders)
		}
		if err != nil {
			return err
		}
	}
	return err
}

// progress is what prunes leave for later ones, and for the replicas' metric.
type progress struct {
	// Round is the archive's last when a prune last went through all of it.
	Round uint64 `json:"round"`
	// Packed has the first folder of each series that is still to be packed, or whose packed objects are still to be deleted.
	Packed map[series]uint64 `json:"packed"`
}

// readProgress takes one that is missing or damaged for none.
func (a *Archive) readProgress(ctx context.Context) (p progress, err error) {
	text, err := a.read(ctx, progressName, maxProgress)
	if json.Unmarshal(text, &p) != nil || p.Packed == nil {
		p = progress{Packed: map[series]uint64{}}
	}
	if IsHole(err) {
		err = nil
	}
	return p, err
}

func (p *pruning) putProgress(ctx context.Context, reached progress) error {
	if p.DryRun {
		return nil
	}
	text, _ := json.Marshal(reached) // cannot fail
	return p.Replacing().write(ctx, progressName, text)
}

// LastPruned returns the archive's last round when a prune last finished, or zero if none has.
func (a *Archive) LastPruned(ctx context.Context) (uint64, error) {
	p, err := a.readProgress(ctx)
	return p.Round, err
}

const (
	// progressName is the object that spares a prune the listing of every old folder. Nothing is deleted on its word.
	progressName = "pruned.json"
	maxProgress  = 1 << 20
	// packers is how many folders are packed at once.
	packers = 4
)

// pruneRuns goes through each series' folders, from where the last prune stopped. It deletes in those that have a pack, and then packs the others.
func (p *pruning) pruneRuns(ctx context.Context) error {
	all, err := p.seriesOfRuns(ctx)
	if err != nil {
		return err
	}
	reached, err := p.readProgress(ctx)
	if err = cmp.Or(err, p.readSpendsFrom(ctx)); err != nil {
		return err
	}
	var unpacked []seriesFolder
	for _, s := range all {
		found, err := p.pruneSeries(ctx, s, reached)
		if err != nil {
			return err
		}
		unpacked = append(unpacked, found...)
	}
	err = parallel.Run(len(unpacked), packers, func(i int) error {
		s, folder := unpacked[i].series, unpacked[i].first
		p.Waiting("packing " + s.path(folder, 1))
		packed, err := p.packFolder(ctx, s, folder)
		if packed {
			p.mu.Lock()
			defer p.mu.Unlock()
			reached.Packed[s] = min(reached.Packed[s], folder) // the next prune deletes there
		}
		return cmp.Or(err, ctx.Err())
	})
	if err != nil {
		return err
	}
	if reached.Round, _, err = p.floor(ctx, roundsSeries, Newest); err != nil {
		return err
	}
	return p.putProgress(ctx, reached)
}

func (p *pruning) readSpendsFrom(ctx context.Context) (err error) {
	if p.spendsFrom, err = p.SpendsFrom(ctx); IsHole(err) {
		p.report(err)
		return nil
	}
	return err
}

// seriesOfRuns goes by the archive and not by a roster, which may be from before a split.
func (a *Archive) seriesOfRuns(ctx context.Context) ([]series, error) {
	all := []series{roundsSeries}
	shards, err := a.list(ctx, leavesOf(0).top())
	for _, e := range shards {
		if shard, err := strconv.ParseUint(e.Name, 10, 16); err == nil && path.Base(string(leavesOf(uint16(shard)))) == e.Name {
			all = append(all, leavesOf(uint16(shard)), spendsOf(uint16(shard)), talliesOf(uint16(shard)))
		}
	}
	return all, err
}

// seriesFolder is one of a series' lowest folders, by its first round.
type seriesFolder struct {
	series series
	first  uint64
}

// pruneSeries deletes what the packs have, and returns the folders that need one.
func (p *pruning) pruneSeries(ctx context.Context, s series, reached progress) (unpacked []seriesFolder, err error) {
	newest, _, err := p.floor(ctx, s, Newest)
	if err != nil {
		return nil, err
	}
	err = p.folders(ctx, s, reached.Packed[s], packableBefore(newest), func(folders []listed) error {
		needsPack := make([]bool, len(folders))
		err := parallel.Run(len(folders), packers, func(i int) (err error) {
			p.Waiting("reading back " + s.path(folders[i].round, 1))
			needsPack[i], err = p.deletePacked(ctx, s, folders[i].round)
			return cmp.Or(err, ctx.Err())
		})
		for i, folder := range folders {
			if needsPack[i] {
				unpacked = append(unpacked, seriesFolder{s, folder.round})
			}
		}
		reached.Packed[s] = folders[len(folders)-1].round + PerFolder
		return err
	})
	return unpacked, err
}

func (p *pruning) markPruned(ctx context.Context) error {
	l, err := p.readLabel(ctx)
	if err != nil || l.Version == prunedVersion || p.DryRun {
		return err
	}
	return p.Replacing().putLabel(ctx, prunedVersion)
}

// deletePacked deletes the loose objects that a folder's pack has, or reports that the folder needs a pack.
func (p *pruning) deletePacked(ctx context.Context, s series, folder uint64) (needsPack bool, err error) {
	small, hasPack, err := p.listPackable(ctx, s, folder, p.spendsFrom)
	if err != nil || !hasPack {
		return len(small) > 0, err
	}
	originals, damage, err := p.readOriginals(ctx, s, small)
	p.report(damage...)
	if err != nil || len(originals) == 0 {
		return false, err
	}
	data, err := p.read(ctx, s.packOf(folder), maxObject)
	if err != nil && !IsHole(err) {
		return false, err
	}
	copied, damaged := copiedIn(data, originals)
	if damaged != nil {
		p.report(cmp.Or[error](err, &ObjectError{s.packOf(folder), damaged}))
	}
	if err := p.markPruned(ctx); err != nil {
		return false, err
	}
	return false, cmp.Or(p.delete(ctx, s, copied), p.putBack(ctx, s, originals, copied))
}

// packFolder gives a folder a pack, and deletes nothing. It reports whether a later prune may have something to delete there.
func (p *pruning) packFolder(ctx context.Context, s series, folder uint64) (packed bool, err error) {
	small, hasPack, err := p.listPackable(ctx, s, folder, p.spendsFrom)
	if err != nil || hasPack {
		return hasPack, err
	}
	originals, damage, err := p.readOriginals(ctx, s, small)
	p.report(damage...)
	if err != nil || len(originals) == 0 {
		return false, err
	}
	if err := p.markPruned(ctx); err != nil { // now, as the packs may leave no room for it
		return false, err
	}
	if err := p.putPack(ctx, s, folder, p.buildPack(folder, originals)); err != nil || p.DryRun {
		return true, err
	}
	// A later prune would take a pack that the store has dropped or emptied for one that is still to be written.
	start, err := p.read(ctx, s.packOf(folder), 1)
	if IsHole(err) || err == nil && len(start) == 0 {
		p.report(cmp.Or[error](err, &ObjectError{s.packOf(folder), ErrTruncated}))
		return false, nil
	}
	return true, err
}

// putBack follows a deletion, which may have hung for any time. It writes again what the pack has lost in that time,
// since the objects that went may have been put there to mend just that.
func (p *pruning) putBack(ctx context.Context, s series, originals []original, deleted []listed) error {
	if p.DryRun || len(deleted) == 0 {
		return nil
	}
	name := s.packOf(deleted[0].round)
	pack, err := p.read(ctx, name, maxObject)
	if err != nil && !IsHole(err) {
		return err
	}
	kept, _ := copiedIn(pack, originals)
	lost := slices.DeleteFunc(originals, func(o original) bool { return slices.Contains(kept, o.listed) || !slices.Contains(deleted, o.listed) })
	if len(lost) > 0 {
		p.report(cmp.Or[error](err, &ObjectError{name, fmt.Errorf("%w since it was read back: its loose runs are written again", ErrDamaged)}))
	}
	for _, o := range lost {
		if err := p.write(ctx, s.address(o.listed).name, o.data); err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
	return nil
}

func (p *pruning) putPack(ctx context.Context, s series, folder uint64, data []byte) (err error) {
	if !p.DryRun {
		err = p.write(ctx, s.packOf(folder), data)
	}
	if errors.Is(err, fs.ErrExist) { // another's will do, for what it has
		return nil
	}
	if err == nil {
		p.record(func(account *Pruned) {
			account.Folders[s.top()].Packs++
			account.Folders[s.top()].PackBytes += uint64(len(data))
		})
	}
	return err
}

// copiedIn returns the originals that a pack has byte for byte, where its index says. It also says if any differs.
func copiedIn(pack []byte, originals []original) (copied []listed, err error) {
	entries, err := parseIndex(pack)
	for _, o := range originals {
		switch e, found := findEntry(entries, o.listed); {
		case found && bytes.Equal(e.in(pack, 0), o.data):
			copied = append(copied, o.listed)
		case found:
			err = fmt.Errorf("%w, or its run from round %d has been written again: the loose one is kept", ErrDamaged, o.round)
		}
	}
	return copied, err
}

// InFolder reports whether the archive is a folder, whose file system has only so many files.
func (a *Archive) InFolder() bool { return bucket.FolderDeleter(a.bucket) != nil }

// NextFolder returns the first round of the folder after the one that holds a round.
func NextFolder(round uint64) uint64 { return folderAfter(round) }

// PruneFolder does one prune's packing or deleting for the runs that share a folder with a round's, and their spends.
// It reports whether it has written a pack, whose originals a later call deletes.
// The archive must be InFolder. What is damaged stays loose, and is for the caller's checks to find.
func (c Chain) PruneFolder(ctx context.Context, round, spendsFrom uint64) (packed bool, err error) {
	p := &pruning{Prune: Prune{Bucket: bucket.FolderDeleter(c.archive.bucket)}, Archive: c.archive, spendsFrom: spendsFrom, account: newAccount()}
	all := []series{c.series}
	if c.kind == kindLeaves {
		all = append(all, spendsOf(c.shard), talliesOf(c.shard))
	}
	for _, s := range all {
		needsPack, failed := p.deletePacked(ctx, s, round-round%PerFolder)
		if needsPack {
			needsPack, failed = p.packFolder(ctx, s, round-round%PerFolder)
		}
		packed, err = packed || needsPack && failed == nil, errors.Join(err, failed)
	}
	return packed, err
}
