package ledger

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/store/leafstore"
	"keelstone.example/keelstone/internal/store/tree"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/internal/sys/parallel"
	"keelstone.example/keelstone/proof"
)

// Dir is the folder of the leaves in a replica's data folder.
const Dir = "leaves"

// maxLoaders bounds the subtrees that load at once, and so the memory for it.
const maxLoaders = 16

// mostRecentRounds bounds the rounds that a proof looks through before it reads the disk.
const mostRecentRounds = 20

// Open closes the store and tree of a retired ledger that no job uses, opens
// the store afresh, and sets some subtrees aside.
func (l *Ledger) Open(previous *Ledger, options leafstore.Options, suspects Suspects, done func(error)) {
	l.store, l.tree, l.outline = previous.store, previous.tree, previous.outline // so that they are closed even if this job never runs
	l.Run(func() error {
		old := l.store
		if l.tree != nil {
			l.tree.Close()
			_ = l.store.Close() // what it had not synced is replayed
			_ = l.outline.Close()
			l.store, l.tree, l.outline = nil, nil, nil
		}
		files, err := disk.Sub(l.env.FS, Dir)
		if err != nil {
			return err
		}
		options.LagRounds = cmp.Or(options.LagRounds, int(l.env.Network.Rounds(leafstore.DefaultLagRounds*time.Second)))
		store, err := leafstore.Open(files, options)
		if err != nil {
			return err
		}
		for _, damage := range store.Damaged() {
			l.env.Log.Warn("stored leaves are damaged", "error", damage)
		}
		l.env.Log.Info("opened the leaves")
		l.store = store
		l.tree, l.outline = l.cfg.Early.Adopt(l.env.FS, l.env.Shape, store, l.cfg.MinOutline)
		l.tree.KeepRecent(min(l.env.Network.Rounds(tree.RecentRounds*time.Second), mostRecentRounds))
		store.CheckReplacements(l.checkCopy)
		l.setAside(suspects, old)
		return nil
	}, func(err error) {
		l.opened = err == nil
		done(err)
	})
}

// Origin says where the leaves came from that a tree is about to be loaded over.
type Origin int

// The origins.
const (
	// OwnDisk leaves reached a certified root once, so they can be checked after the start.
	OwnDisk Origin = iota
	// Copied leaves may be anything, and are checked first.
	Copied
)

// Load builds the tree at a round that the store holds, and compares every root
// with the certified one. If all agree it calls done, with what Begin takes.
func (l *Ledger) Load(round chain.Round, origin Origin, done func(*tree.Snapshot)) {
	span, began := l.SpanIn(round), l.env.Elapsed()
	workers := min(parallel.Cores(), maxLoaders)
	var snapshot *tree.Snapshot
	var outlined []uint8
	var errs [proof.Subtrees]error
	l.Run(func() error {
		if origin == OwnDisk {
			outlined = l.outline.Restore(round.Header.Round, span.First, span.Last, round.Roots, workers)
		}
		var group errgroup.Group
		group.SetLimit(workers)
		for subtree := range span.Subtrees {
			if slices.Contains(outlined, subtree) || origin == Copied && l.preloaded[subtree] == round.Header.Hash() {
				continue
			}
			group.Go(func() error {
				errs[subtree] = l.loadSubtree(subtree, round)
				return errs[subtree]
			})
		}
		err := group.Wait()
		if err == nil {
			snapshot = l.tree.Start(round.Header.Round, span.First, span.Last, round.Roots)
			l.noteOutlineError(l.outline.Begin(round.Header.Round))
		}
		return err
	}, func(err error) {
		if err == nil {
			if len(outlined) > 0 {
				l.env.Log.Info("took subtrees from the stored outline", "subtrees", len(outlined))
			}
			l.scrubLater(outlined, round, l.env.Elapsed()-began)
			done(snapshot)
			return
		}
		for _, err := range errs {
			if err != nil {
				l.Fail(fmt.Errorf("load the tree: %w", err))
			}
		}
	})
}

// Preload runs in a job. It does one copied subtree's share of Load, while the others
// are still on their way. Load does it again if anything is wrong, and reports that.
func (l *Ledger) Preload(subtree uint8, round chain.Round) {
	if l.preloaded[subtree] = (proof.Hash{}); !round.Thin() && l.loadSubtree(subtree, round) == nil {
		l.preloaded[subtree] = round.Header.Hash()
	}
}

func (l *Ledger) noteOutlineError(err error) {
	if err != nil {
		l.env.Log.Warn("cannot keep the tree's outline, so the next start will read every leaf", "error", err)
	}
}

func (l *Ledger) loadSubtree(subtree uint8, round chain.Round) error {
	root, err := l.tree.Load(subtree, round.Header.Round, func(visit func([]proof.Leaf) error) error {
		return l.store.Scan(subtree, 0, round.Header.Round, visit)
	})
	if err == nil && root != round.Roots[subtree] {
		return &tree.DamageError{Subtree: subtree}
	}
	return err
}

// Begin puts the ledger into service at the round that Load built.
func (l *Ledger) Begin(snapshot *tree.Snapshot, round chain.Round) {
	span := l.SpanIn(round)
	l.state = loaded
	l.setApplied(snapshot, round, span)
	l.tail, l.upkeep = tail{after: span.Index}, upkeep{durable: round}
	l.MeasureRoom()
	l.cfg.Log.Restore(span.Position)
}

// Missing lists the subtrees of a span that the store holds nothing of.
func (l *Ledger) Missing(span Span) (subtrees []uint8) {
	for subtree := range span.Subtrees {
		if _, held := l.store.Round(subtree); !held {
			subtrees = append(subtrees, subtree)
		}
	}
	return subtrees
}

// DropStale runs in a job, after a copy that may have skipped a split. What the
// store still holds of that split's range then stops short of the split for good,
// and would keep the durable round, and so the log, from ever moving on.
func (l *Ledger) DropStale(span Span, p Placement) error {
	var stale []uint8
	for subtree := range span.Above {
		round, held := l.store.Round(subtree)
		if !held {
			continue
		}
		owned, err := l.ownedAt(round, subtree, p)
		if err != nil {
			return err
		}
		if owned {
			stale = append(stale, subtree)
		}
	}
	if len(stale) == 0 {
		return nil
	}
	return l.store.Drop(stale...)
}

// DropRange deletes what the store still holds of a range that a split took. It
// does nothing while a job that began before the split may yet read it.
func (l *Ledger) DropRange(span Span) {
	gone := len(l.Missing(span)) > int(span.Last-span.First)
	for subtree := range span.Subtrees {
		_, aside := l.store.Aside(subtree)
		gone = gone && !aside
	}
	inUse := l.upkeep.flushing || l.building || l.jobs.beforeSplit > 0
	if gone || inUse {
		return
	}
	l.upkeep.flushing = true
	l.Run(func() error { return l.store.Drop(slices.Collect(span.Subtrees)...) }, func(err error) {
		l.upkeep.flushing, l.upkeep.giveBack = false, true
		l.env.Log.Info("dropped the range that another shard took", "shard", span.Shard, "error", err)
	})
}
