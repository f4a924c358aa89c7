package mirror

import (
	"context"
	"time"

	"keelstone.example/keelstone/internal/store/archive"
	"keelstone.example/keelstone/proof"
)

// lookForBasesEvery is how often a mirror that follows its archive looks for new bases.
const lookForBasesEvery = time.Minute

// A mirror builds its tree from the runs, but a recovery starts from the newest
// bases. So the mirror compares each of those with its own leaves, once.

// checkBases checks the newest bases, but for those of rounds that the mirror has
// not reached. checked has the rounds of those that have passed.
func (m *Mirror) checkBases(ctx context.Context, checked map[uint8]uint64) error {
	newest, err := m.archive.NewestBases(ctx, 0, lastSubtree)
	for i := 0; i < proof.Subtrees && err == nil; i++ {
		subtree := uint8(i)
		round, exists := newest[subtree]
		if last, seen := checked[subtree]; !exists || seen && last == round || round > m.Latest().Round {
			continue
		}
		var sum archive.Sum
		err = m.store.Scan(subtree, 0, round, func(leaves []proof.Leaf) error {
			sum.Add(leaves...)
			return ctx.Err()
		})
		if err == nil {
			_, err = m.archive.CheckBase(ctx, subtree, round, sum)
		}
		if err == nil {
			checked[subtree] = round
		}
	}
	return err
}
