package inspect

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"path/filepath"
	"runtime"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/consensus/rounds"
	"keelstone.example/keelstone/internal/consensus/shardlog"
	"keelstone.example/keelstone/internal/consensus/shardlog/wal"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/crypto/votes"
	"keelstone.example/keelstone/internal/sequencer"
	"keelstone.example/keelstone/internal/shard/ledger"
	"keelstone.example/keelstone/internal/store/genesis"
	"keelstone.example/keelstone/internal/store/history"
	"keelstone.example/keelstone/internal/store/leafstore"
	"keelstone.example/keelstone/internal/store/tree"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// maxWorkers bounds the subtrees or certificates that are checked at once.
const maxWorkers = 8

func workers() int { return min(runtime.GOMAXPROCS(0), maxWorkers) }

// replica is the check of an aggregator's folder.
type replica struct {
	*Result
	folder   *config.Folder
	progress Progress
	// mayCopy says that a replica with peers may be part of the way through its first copy, which a backup may not.
	mayCopy bool
}

// Frozen returns one of the folders under a node's data folder, for reading.
func Frozen(f *config.Folder, dir string) disk.FS {
	return disk.Frozen(filepath.Join(f.Path(config.DataDir), dir))
}

func (c *replica) check(ctx context.Context) error {
	report := c.in(config.DataDir, ledger.Dir)
	store, err := leafstore.Inspect(Frozen(c.folder, ledger.Dir), report)
	if err != nil {
		return err
	}
	defer store.Close()
	at, cut, err := c.checkRounds(ctx, store)
	if err != nil {
		return err
	}
	c.checkLeaves(ctx, store, at, report)
	c.checkRange(store, cut, report)
	c.checkShare(ctx)
	return c.checkLog(store, at, cut)
}

// reached is what the history has of a round that some subtree is at.
type reached struct {
	cut proof.Cut
	// The newest round up to it that is stored with its subtree roots. Those that a
	// replica took from certifiers have none, and neither have old ones.
	withRoots chain.Round
}

// checkRounds returns what it found of the rounds that the subtrees are at, and the newest cut.
func (c *replica) checkRounds(ctx context.Context, store *leafstore.Store) (map[uint64]*reached, proof.Cut, error) {
	at, highest := map[uint64]*reached{}, uint64(1)
	for s := range proof.Subtrees {
		round, _ := store.Round(uint8(s))
		at[round], highest = nil, max(highest, round)
	}
	newest := reached{c.folder.Genesis.Cut, chain.Round{Block: c.folder.Genesis}}
	at[0] = new(newest)
	files, report := Frozen(c.folder, rounds.Dir), c.in(config.DataDir, rounds.Dir)
	var splits []chain.Block
	_, err := Rounds(c.folder, math.MaxUint64, workers(), func(round chain.Round) error {
		if len(round.Cut) > len(newest.cut) && round.Header.Round == c.Latest.Round+1 {
			splits = append(splits, round.Block)
		}
		c.Latest, newest.cut = round.Header, round.Cut
		if !round.Thin() {
			newest.withRoots = round
		}
		if _, wanted := at[round.Header.Round]; wanted {
			at[round.Header.Round] = new(newest)
		}
		c.progress("verifying rounds", min(1, float64(round.Header.Round)/float64(highest)))
		return ctx.Err()
	}, report)
	if err != nil {
		return nil, nil, err
	}
	for _, round := range slices.Sorted(maps.Keys(at)) {
		if at[round] != nil && at[round].withRoots.Header.Round < round {
			err = errors.Join(err, history.InspectRoots(files, round, report))
		}
	}
	return at, newest.cut, errors.Join(err, history.InspectEnd(files, c.Latest.Round, report), history.InspectIndex(files, report), history.InspectSplits(files, splits, report))
}

// checkLog also requires the log to lead from the stored leaves to the newest cut, unless a peer can.
func (c *replica) checkLog(store *leafstore.Store, at map[uint64]*reached, cut proof.Cut) error {
	disk.InspectCell(disk.Frozen(c.folder.Path(config.DataDir)), sequencer.RecordFile, c.in(config.DataDir))
	base, last, err := wal.Inspect(Frozen(c.folder, shardlog.Dir), c.in(config.DataDir, shardlog.Dir))
	if err != nil {
		return err
	}
	c.LogEntries = int(last - base)
	shard := c.folder.Self().Shard
	span, born := cut.Of(shard)
	stored := span.Index // how far in the log every subtree is
	for s := int(span.First); born && s <= int(span.Last); s++ {
		if round, held := store.Round(uint8(s)); held && at[round] != nil {
			then, _ := at[round].cut.Of(shard)
			stored = min(stored, then.Index)
		}
	}
	short := stored < span.Index && (base > stored || last < span.Index)
	c.NeedsPeer = c.NeedsPeer || short
	if short && len(c.folder.Roster.Replicas(shard)) == 1 {
		c.in(config.DataDir)(shardlog.Dir, fmt.Errorf("round %d needs the entries %d to %d, but the log has %d to %d, and the shard has no other replica",
			c.Latest.Round, stored+1, span.Index, base+1, last))
	}
	return nil
}

// Rounds is history.Inspect for an aggregator's folder, with every certificate
// verified by the time that it returns. report must be safe for concurrent use.
func Rounds(f *config.Folder, limit uint64, workers int, visit func(chain.Round) error, report disk.Report) (size int64, err error) {
	verifier := proof.NewVerifier(f.Network)
	blame := func(round chain.Round, err error) {
		if err != nil {
			report(history.RoundsFile, fmt.Errorf("the certificate of round %d: %w", round.Header.Round, err))
		}
	}
	var group errgroup.Group
	group.SetLimit(workers)
	var batch []chain.Round
	verifyBatch := func() {
		rounds := batch
		batch = nil
		group.Go(func() error {
			for i, err := range votes.Verify(verifier, rounds) {
				blame(rounds[i], err)
			}
			return nil
		})
	}
	size, err = history.Inspect(Frozen(f, rounds.Dir), f.Genesis, limit, func(round chain.Round) error {
		if handover, ok := round.Handover(); ok { // before any round of the next epoch
			blame(round, verifier.Learn(handover))
			return visit(round)
		}
		if batch = append(batch, round); len(batch) == votes.Batch {
			verifyBatch()
		}
		return visit(round)
	}, report)
	verifyBatch()
	return size, errors.Join(err, group.Wait())
}

// Subtree rebuilds a subtree from scan, compares it with its certified root, and
// returns how many leaves it has.
func Subtree(ctx context.Context, root proof.Hash, scan tree.Scan) (leaves uint64, err error) {
	got, err := tree.SubtreeRoot(proof.Standard, func(visit func([]proof.Leaf) error) error {
		return scan(func(batch []proof.Leaf) error {
			if err := ctx.Err(); err != nil {
				return err
			}
			leaves += uint64(len(batch))
			return visit(batch)
		})
	})
	if err == nil && got != root {
		err = fmt.Errorf("its leaves give the root %s, but %s was certified", got, root)
	}
	return leaves, err
}

// eachSubtree runs check for every subtree, several at once.
func (c *replica) eachSubtree(step string, check func(subtree uint8)) {
	var group errgroup.Group
	var done atomic.Int64
	group.SetLimit(workers())
	for s := range proof.Subtrees {
		group.Go(func() error {
			check(uint8(s))
			c.progress(step, float64(done.Add(1))/proof.Subtrees)
			return nil
		})
	}
	_ = group.Wait() // check reports its own errors
}

func (c *replica) checkLeaves(ctx context.Context, store *leafstore.Store, at map[uint64]*reached, report disk.Report) {
	for _, round := range slices.Sorted(maps.Keys(at)) {
		if at[round] == nil {
			report(leafstore.DataFile, fmt.Errorf("a part of the tree cannot be checked, as the history lacks its round, %d", round))
		}
	}
	c.eachSubtree("rebuilding the tree", func(s uint8) {
		round, held := store.Round(s)
		if !held || at[round] == nil {
			return
		}
		known := at[round].withRoots
		leaves, err := Subtree(ctx, known.Roots[s], func(visit func([]proof.Leaf) error) error { return store.Scan(s, 0, known.Header.Round, visit) })
		if err == nil && known.Header.Round < round { // the later leaves have only their pages' checksums
			err = store.Scan(s, known.Header.Round+1, round, func(batch []proof.Leaf) error {
				leaves += uint64(len(batch))
				return ctx.Err()
			})
		}
		if err != nil {
			report(leafstore.DataFile, fmt.Errorf("subtree %d at round %d: %w", s, round, err))
			return
		}
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.Subtrees == 0 || round < c.TreeRound {
			c.TreeRound = round
		}
		c.Subtrees, c.Leaves = c.Subtrees+1, c.Leaves+leaves
		if known.Header.Round < round {
			c.Uncompared++
		}
	})
}

// checkRange reports the shard's subtrees that the store lacks, unless the
// replica has stored nothing yet, or may be copying them.
func (c *replica) checkRange(store *leafstore.Store, cut proof.Cut, report disk.Report) {
	span, born := cut.Of(c.folder.Self().Shard)
	var lacking []int
	for s := int(span.First); born && s <= int(span.Last); s++ {
		if _, held := store.Round(uint8(s)); !held {
			lacking = append(lacking, s)
		}
	}
	hasManifest := config.Exists(filepath.Join(c.folder.Path(config.DataDir), ledger.Dir, leafstore.ManifestFile))
	switch {
	case len(lacking) == 0 || c.Subtrees == 0 && c.Latest.Round == 0:
	case c.mayCopy && hasManifest && len(store.Damaged()) == 0 && len(c.folder.Roster.Replicas(span.Shard)) > 1:
		c.NeedsPeer = true
	default:
		report(leafstore.DataFile, fmt.Errorf("it lacks %d of the shard's subtrees, starting with subtree %d", len(lacking), lacking[0]))
	}
}

func (c *replica) checkShare(ctx context.Context) {
	name := c.folder.Path(config.ShareFile)
	if !config.Exists(name) {
		return
	}
	share, err := genesis.OpenShare(name)
	if err != nil {
		c.in()(config.ShareFile, err)
		return
	}
	defer share.Close()
	first, last := share.Range()
	c.eachSubtree("checking the imported leaves", func(s uint8) {
		if s < first || s > last {
			return
		}
		_, err := Subtree(ctx, c.folder.Genesis.Roots[s], func(visit func([]proof.Leaf) error) error { return share.Scan(s, visit) })
		if err != nil {
			c.in()(config.ShareFile, fmt.Errorf("subtree %d: %w", s, err))
		}
	})
}
