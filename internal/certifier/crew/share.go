package crew

import (
	"cmp"
	"slices"

	"keelstone.example/keelstone/proof"
)

// share gives each shard to one of the fit members. A move costs the shard's leader a
// round's worth of sending, so each has a home that does not depend on who is fit:
// the members divide the subtrees evenly, in order. A shard whose home is not fit goes
// to whichever member then has the fewest subtrees.
func share(spans proof.Cut, members, fit []*member) map[uint16]*member {
	if len(fit) == 0 {
		return nil
	}
	checkerOf, load := map[uint16]*member{}, map[*member]int{}
	give := func(span proof.ShardCut, m *member) {
		checkerOf[span.Shard] = m
		load[m] += int(span.Last-span.First) + 1
	}
	var homeless proof.Cut
	for _, span := range spans {
		home := members[((int(span.First)+1)*len(members)-1)/proof.Subtrees]
		if slices.Contains(fit, home) {
			give(span, home)
		} else {
			homeless = append(homeless, span)
		}
	}
	for _, span := range homeless {
		give(span, slices.MinFunc(fit, func(a, b *member) int { return cmp.Compare(load[a], load[b]) }))
	}
	return checkerOf
}
