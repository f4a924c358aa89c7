package aggregator

import (
	"errors"
	"fmt"
	"time"

	"keelstone.example/keelstone/internal/chain"
	"keelstone.example/keelstone/internal/disk"
	"keelstone.example/keelstone/internal/fault"
	"keelstone.example/keelstone/proof"
)

const (
	// How many rounds replay may run ahead of each kind of upkeep.
	maxUnfolded, maxUnflushed = 3, 10
	// upkeepWait lets a busy round's first proofs, which have waited longest, go first.
	upkeepWait   = 30 * time.Millisecond
	minBusyRound = 16384 // leaves
)

// upkeep is the work that follows each applied round, off the path to its proofs.
type upkeep struct {
	unfolded, unflushed int // rounds
	folding, flushing   bool
	diskFull            bool
	flushAll            bool        // make everything durable, not just a share
	durable             chain.Round // the tree on disk is whole at this round
}

func (u *upkeep) behind() bool {
	return u.unfolded > maxUnfolded || u.unflushed > maxUnflushed && !u.diskFull
}

// maintain folds applied overlays into the tree, writes their leaves' share to
// disk, and lets the log forget what the disk then holds.
func (r *Replica) maintain() {
	l := r.ledger
	u := &l.upkeep
	if !l.loaded() {
		return
	}
	if owed := u.unfolded; owed > 0 && !u.folding {
		u.folding = true
		l.run(func() error { l.tree.Fold(); return nil }, func(error) {
			u.folding, u.unfolded = false, u.unfolded-owed
			r.maintain()
			r.advance()
		})
	}
	if (u.unflushed > 0 || u.flushAll) && !u.flushing {
		r.flush()
	}
}

func (r *Replica) flush() {
	l := r.ledger
	u, span, placement := &l.upkeep, l.span, r.placement()
	write := l.store.Maintain
	all, owed := u.flushAll, u.unflushed
	if all {
		write = l.store.Flush
	}
	if limit := r.cfg.MemoryCap; limit > 0 {
		l.store.LimitMemtable(limit - min(workingMemory, limit/2) - l.tree.MemoryBytes())
	}
	u.flushing = true
	var durable chain.Round
	l.run(func() (err error) {
		if err = write(); err != nil {
			return err
		}
		fault.Point("kill.after-flush")
		durable, err = r.durableRound(l, span, placement)
		return err
	}, func(err error) {
		u.flushing, u.diskFull = false, errors.Is(err, disk.ErrFull)
		if u.diskFull || isNotYet(err) { // tick tries again
			return
		}
		u.unflushed -= owed
		if err != nil {
			r.recoverFrom(fmt.Errorf("write leaves: %w", err))
			return
		}
		u.durable, u.flushAll = durable, u.flushAll && !all
		r.log.Compact(r.spanOf(durable.Cut).Position)
		r.maintain()
		r.advance()
	})
}

// durableRound runs in a job. It returns the newest round up to which the
// store holds all that the shard owned, given that it holds span at all.
func (r *Replica) durableRound(l *ledger, span proof.ShardCut, p placement) (chain.Round, error) {
	lowest := ^uint64(0)
	for s := int(span.First); s <= int(span.Last); s++ {
		round, _ := l.store.Round(uint8(s))
		lowest = min(lowest, round)
	}
	// A range given away counts until the round that gave it away is on disk.
	for s := int(span.Last) + 1; s < proof.Subtrees; s++ {
		if round, held := l.store.Round(uint8(s)); held && round < lowest {
			if owned, err := r.ownedAt(round, uint8(s), p); err != nil {
				return chain.Round{}, err
			} else if owned {
				lowest = round
			}
		}
	}
	return r.rounds.history.Get(lowest)
}

// ownedAt runs in a job. It reports whether a round's cut gives the shard a subtree.
func (r *Replica) ownedAt(round uint64, subtree uint8, p placement) (bool, error) {
	then, err := r.rounds.history.Get(round)
	return err == nil && within(p.span(then.Cut), subtree), err
}

// dropStale runs in a job, after a copy that may have skipped a split. What the
// store holds of a gift that was released then stops short of the split for good,
// and would keep the durable round, and so the log, from ever moving on.
func (r *Replica) dropStale(l *ledger, span proof.ShardCut, p placement) error {
	for s := int(span.Last) + 1; s < proof.Subtrees; s++ {
		round, held := l.store.Round(uint8(s))
		if !held {
			continue
		}
		stale, err := r.ownedAt(round, uint8(s), p)
		if stale {
			err = l.store.Drop(uint8(s))
		}
		if err != nil {
			return err
		}
	}
	return nil
}
