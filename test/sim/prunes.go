package sim

import (
	"context"
	"errors"
	"hash/crc32"
	"maps"
	"path"
	"slices"

	"keelstone.example/keelstone/internal/store/archive"
	"keelstone.example/keelstone/internal/store/bucket"
	"keelstone.example/keelstone/proof"
)

// patchy is the store as a prune that gets only part of its work done sees it. Its changes to some names are
// acknowledged and not made. Those go by the name alone, since a prune's workers run in any order.
type patchy struct {
	*store
	salt, ofFour uint32
}

func (p patchy) skips(name string) bool {
	return crc32.Update(p.salt, crc32.IEEETable, []byte(name))%4 < p.ofFour
}

func (p patchy) Create(ctx context.Context, name string, data []byte) error {
	if p.skips("create " + name) {
		return nil
	}
	return p.store.Create(ctx, name, data)
}

func (p patchy) Delete(ctx context.Context, folder string, names []string) error {
	return p.store.Delete(ctx, folder, slices.DeleteFunc(slices.Clone(names), func(name string) bool { return p.skips(path.Join(folder, name)) }))
}

func (r *run) pruneThrough(b bucket.Deleter) error {
	pruned, err := archive.Prune{Bucket: b, Network: r.Network, Shape: r.Shape, Waiting: func(string) {}}.Run(context.Background())
	r.result.Counts["seen/objects-pruned"] += int(pruned.Total().Deleted)
	r.result.Counts["seen/bases-pruned"] += len(pruned.Bases)
	return err
}

func (r *run) prune() {
	if r.archive.losesAnswer { // which worker's failure ended the prune would be left to chance
		return
	}
	p := patchy{&r.archive.store, r.Rand().Uint32(), oneOf[uint32](r.Rand(), 0, 0, 1, 2)}
	r.injected("prune", r.pruneThrough(p))
}

// addBase renews the bases of the subtrees that have grown, as a leader would if the run were long enough.
func (r *run) addBase() {
	round := r.rounds.issued
	var leaves [proof.Subtrees][]proof.Leaf
	for _, leaf := range slices.SortedFunc(maps.Values(r.rounds.model.leaves), func(a, b proof.Leaf) int { return a.ID.Compare(b.ID) }) {
		if leaf.Round <= round {
			leaves[leaf.ID[0]] = append(leaves[leaf.ID[0]], leaf)
		}
	}
	r.injected("bases-renewed", round)
	for subtree, own := range leaves {
		if slices.ContainsFunc(own, func(leaf proof.Leaf) bool { return leaf.Round > 0 }) {
			// The archive may be down.
			_, _ = r.archive.reader.PutBase(context.Background(), uint8(subtree), round, func(visit func([]proof.Leaf) error) error { return visit(own) })
		}
	}
}

// checkPruned is checkMended, and then prunes while no replica runs, so that none can mend what a prune loses.
func (r *run) checkPruned() {
	number := r.rounds.issued
	if r.checkMended(); r.failed() {
		return
	}
	err := errors.Join(r.pruneThrough(patchy{&r.archive.store, r.Rand().Uint32(), 1}), r.pruneThrough(&r.archive.store), r.pruneThrough(&r.archive.store))
	if err == nil {
		err = r.checkWhole(number)
	}
	if err != nil {
		r.failf("archive-pruned", "%v", err)
	}
}
