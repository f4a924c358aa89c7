package aggregator

import (
	"errors"
	"fmt"

	"keelstone.example/keelstone/internal/leafstore"
	"keelstone.example/keelstone/proof"
)

// The folders under a replica's data folder, besides its log's.
const (
	HistoryDir = "history"
	LeavesDir  = "leaves"
)

// exportLeaves is a page of a backup: about a megabyte.
const exportLeaves = 1 << 14

// Applied returns the newest applied round and the shard's range in it. ok is
// false while the tree is loading.
func (r *Replica) Applied() (header proof.Header, span proof.ShardCut, ok bool) {
	l := r.ledger
	return l.applied.Header, l.span, l.loaded()
}

// Export reads one page of the leaves up to a certified round, for a backup, as
// leafstore's ScanFrom does. It comes after all other work: while a round is
// being built or the replica is behind, it does nothing and reports false. done
// runs on the loop, unless the tree is reloaded first.
func (r *Replica) Export(start proof.Hash, round uint64, done func(leaves []proof.Leaf, next proof.Hash, err error)) bool {
	l := r.ledger
	if !l.loaded() || l.building || round > l.round() || l.upkeep.behind() || l.scans >= maxAuditScans {
		return false
	}
	var leaves []proof.Leaf
	var next proof.Hash
	l.scans++
	l.run(func() (err error) {
		leaves, next, err = l.store.ScanFrom(start, 0, round, exportLeaves)
		return err
	}, func(err error) {
		l.scans--
		r.noteDamage(err)
		if errors.Is(err, leafstore.ErrNotHeld) {
			err = fmt.Errorf("a split has taken subtree %d away", start[0])
		}
		done(leaves, next, err)
	})
	return true
}
