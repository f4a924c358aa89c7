package ledger

import (
	"context"
	"time"

	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/store/tree"
	"keelstone.example/keelstone/proof"
)

// A subtree that came from the outline was loaded without reading its leaves.
// That is safe, as each bucket is checked whenever it is read. But damage should
// be found while peers still have a good copy, so the leaves are all checked
// after the start, a little at a time.
const (
	scrubLeaves = 1 << 18 // a job goes on to another subtree until it has read so many
	scrubRest   = 9       // times as long as the last job took, so a tenth of one core
)

// scrubLater rests for work that took so long, and then checks the leaves of
// some subtrees, up to a round, against its roots.
func (l *Ledger) scrubLater(subtrees []uint8, round chain.Round, took time.Duration) {
	if len(subtrees) > 0 {
		l.After(scrubRest*took, func() { l.scrub(subtrees, round) })
	}
}

func (l *Ledger) scrub(subtrees []uint8, round chain.Round) {
	span, began := l.Span(), l.env.Elapsed()
	l.Run(func() error {
		for read := 0; read < scrubLeaves && len(subtrees) > 0; subtrees = subtrees[1:] {
			if !span.Has(subtrees[0]) { // a split has taken it
				continue
			}
			leaves, err := l.CheckLeaves(subtrees[0], round.Header.Round, round.Roots[subtrees[0]])
			if err != nil {
				return err
			}
			read += leaves
		}
		return nil
	}, func(err error) {
		switch {
		case err != nil:
			l.Fail(err)
		case len(subtrees) == 0:
			l.env.Log.Info("the stored leaves are checked", "round", round.Header.Round)
		default:
			l.scrubLater(subtrees, round, l.env.Elapsed()-began)
		}
	})
}

// CheckLeaves runs in a job. It reads a subtree's stored leaves up to a round, and
// returns how many there are. It is damage if they do not reach root.
func (l *Ledger) CheckLeaves(subtree uint8, round uint64, root proof.Hash) (leaves int, err error) {
	stored, leaves, err := l.storedRoot(subtree, round)
	if err == nil && stored != root {
		err = &tree.DamageError{Subtree: subtree}
	}
	return leaves, err
}

// storedRoot runs in a job. It hashes a subtree's stored leaves up to a round.
func (l *Ledger) storedRoot(subtree uint8, round uint64) (root proof.Hash, leaves int, err error) {
	root, err = tree.SubtreeRoot(l.env.Shape, func(visit func([]proof.Leaf) error) error {
		return l.store.Scan(subtree, 0, round, func(batch []proof.Leaf) error {
			if l.jobs.unwanted.Load() { // a large subtree takes over a minute, and a repair waits for this job
				return context.Canceled
			}
			leaves += len(batch)
			return visit(batch)
		})
	})
	return root, leaves, err
}
