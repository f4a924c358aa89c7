package ledger

import (
	"errors"
	"fmt"
	"time"

	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/shard/flow"
	"keelstone.example/keelstone/internal/store/history"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/internal/sys/fault"
)

const (
	// How many rounds replay may run ahead of each kind of upkeep.
	maxUnfolded, maxUnflushed = 3, 10
	// upkeepWait lets a busy round's first proofs, which have waited longest, go first.
	upkeepWait   = 30 * time.Millisecond
	minBusyRound = 2048 // leaves
)

// upkeep is the work that follows each applied round, off the path to its proofs.
type upkeep struct {
	unfolded, unflushed int // rounds
	folding, flushing   bool
	diskFull            bool
	giveBack            bool        // the store is to return its spare space, as a range has gone or the disk is short
	flushAll            bool        // make everything durable, not just a share
	keepFlushed         bool        // do so after every round
	durable             chain.Round // the tree on disk is whole at this round
}

func (u *upkeep) behind() bool {
	return u.unfolded > maxUnfolded || u.unflushed > maxUnflushed && !u.diskFull
}

// Durable returns the round at which the tree on disk is whole.
func (l *Ledger) Durable() chain.Round { return l.upkeep.durable }

// FlushAll has the next upkeep make every applied round durable.
func (l *Ledger) FlushAll() { l.upkeep.flushAll = true }

// KeepFlushed says whether each round is to be durable at once, so that a start has none to replay.
func (l *Ledger) KeepFlushed(on bool) {
	u := &l.upkeep
	u.keepFlushed = on
	u.flushAll = u.flushAll || on && !u.flushing && u.durable.Header.Round < l.Round()
}

// Busy reports whether a round is being built, or upkeep is behind.
func (l *Ledger) Busy() bool { return l.building || l.upkeep.behind() }

// oweUpkeep follows each applied round.
func (l *Ledger) oweUpkeep(leaves int) {
	l.upkeep.unfolded++
	l.upkeep.unflushed++
	if l.cfg.Host.Urgency() == Critical && leaves >= minBusyRound {
		l.After(upkeepWait, l.Maintain)
		return
	}
	l.Maintain()
}

// Maintain folds applied overlays into the tree, writes their leaves' share to
// disk, and lets the log forget what the disk then holds.
func (l *Ledger) Maintain() {
	u := &l.upkeep
	if !l.Loaded() {
		return
	}
	if u.unfolded > 0 && !u.folding {
		l.fold()
	}
	if (u.unflushed > 0 || u.flushAll) && !u.flushing {
		l.flush()
	}
}

func (l *Ledger) fold() {
	u := &l.upkeep
	owed := u.unfolded
	u.folding = true
	l.runAndAdvance(func() error {
		l.outline.Fold()
		return nil
	}, func(error) bool {
		u.folding = false
		u.unfolded -= owed
		l.Maintain()
		return true
	})
}

func (l *Ledger) flush() {
	u, span, placement := &l.upkeep, l.Span(), l.Placement()
	all, owed, wasDurable := u.flushAll || u.keepFlushed, u.unflushed, u.durable.Header.Round
	write := l.store.Maintain
	if all {
		write = l.store.Flush
	}
	if l.cfg.MemoryCap > 0 {
		l.store.LimitMemtable(flow.MemtableBytes(l.cfg.MemoryCap, l.tree.MemoryBytes()))
	}
	u.flushing = true
	giveBack, more := u.giveBack, false
	u.giveBack = false
	var durable chain.Round
	l.runAndAdvance(func() (err error) {
		l.noteOutlineError(l.outline.Write(wasDurable))
		if giveBack {
			if more, err = l.store.GiveBack(); err != nil {
				return err
			}
		}
		if err := write(); err != nil {
			return err
		}
		fault.Point("kill.after-flush")
		durable, err = l.ReadDurable(span, placement)
		return err
	}, func(err error) bool {
		u.giveBack = u.giveBack || more
		u.flushing, u.diskFull = false, errors.Is(err, disk.ErrFull)
		if u.diskFull || errors.Is(err, history.ErrNotYet) {
			return false
		}
		u.unflushed -= owed
		if err != nil {
			l.Fail(fmt.Errorf("write leaves: %w", err))
			return false
		}
		u.durable, u.flushAll = durable, u.flushAll && !all
		l.cfg.Log.Compact(l.SpanIn(durable).Position)
		l.Maintain()
		return true
	})
}

// ReadDurable runs in a job. It returns the newest round up to which the store
// holds all that the shard owned, given that it holds span at all.
func (l *Ledger) ReadDurable(span Span, p Placement) (chain.Round, error) {
	lowest, _ := l.StoredRound(span)
	// A range that a split took counts until the round of that split is on disk.
	for subtree := range span.Above {
		round, held := l.store.Round(subtree)
		if !held || round >= lowest {
			continue
		}
		owned, err := l.ownedAt(round, subtree, p)
		if err != nil {
			return chain.Round{}, err
		}
		if owned {
			lowest = round
		}
	}
	return l.cfg.Rounds.Get(lowest)
}

// ownedAt runs in a job. It reports whether a round's cut gives the shard a subtree.
func (l *Ledger) ownedAt(round uint64, subtree uint8, p Placement) (bool, error) {
	then, err := l.cfg.Rounds.Get(round)
	return err == nil && p.Span(then.Cut).Has(subtree), err
}
