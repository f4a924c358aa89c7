package ledger

import (
	"errors"
	"fmt"
	"time"

	"keelstone.example/keelstone/internal/consensus/rounds"
	"keelstone.example/keelstone/internal/store/history"
	"keelstone.example/keelstone/internal/store/leafstore"
	"keelstone.example/keelstone/internal/store/tree"
	"keelstone.example/keelstone/internal/sys/disk"
)

// reloadAfter is the pause before a reload that only time or a peer can make succeed.
const reloadAfter = time.Second

// Repairer replaces a ledger that cannot go on.
type Repairer interface {
	// Reload retires the ledger, and loads another.
	Reload(why string)
	// ReloadPast is Reload, at this round or a later one.
	ReloadPast(round uint64, why string)
	// Distrust has the next reload set a subtree aside and get it again.
	Distrust(subtree uint8)
}

// NoteDamage reports whether err is damaged data, and if so starts its repair.
func (l *Ledger) NoteDamage(err error) bool {
	subtree, ok := damagedSubtree(err)
	if !ok {
		return rounds.IsDamage(err)
	}
	l.cfg.Repairer.Distrust(subtree)
	// Later on the loop, so that all the damage that one job found is set aside at once.
	l.After(0, func() { l.cfg.Repairer.Reload(err.Error()) })
	if !l.Retired() {
		l.state, l.view.Snapshot = damaged, nil
	}
	return true
}

func damagedSubtree(err error) (uint8, bool) {
	if damage, ok := errors.AsType[*leafstore.DamageError](err); ok {
		return damage.Subtree, true
	}
	if damage, ok := errors.AsType[*tree.DamageError](err); ok {
		return damage.Subtree, true
	}
	return 0, false
}

// Fail starts a repair if err is damage, and otherwise stops the node.
func (l *Ledger) Fail(err error) {
	repairing := l.NoteDamage(err)
	if !repairing {
		l.env.Fail(err)
	}
}

// NoteFailedRead is Fail for a read of this replica's disk that may also fail for harmless reasons.
func (l *Ledger) NoteFailedRead(err error) {
	if !l.NoteDamage(err) && disk.IsMediaError(err) {
		l.env.Fail(err)
	}
}

// FailLoading is Fail for the work of loading, which starts again after an
// error that time or a peer can mend.
func (l *Ledger) FailLoading(err error) {
	passing := errors.Is(err, disk.ErrFull) || errors.Is(err, history.ErrNotYet) || errors.Is(err, errNoRoots) || rounds.IsDamage(err)
	if passing {
		l.After(reloadAfter, func() { l.cfg.Repairer.Reload(err.Error()) })
		return
	}
	l.Fail(fmt.Errorf("load the tree: %w", err))
}
