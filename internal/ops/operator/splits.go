package operator

import (
	"cmp"
	"slices"
	"strings"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/proof"
)

// SplitRequest begins the Request of a split.
const SplitRequest = "split "

// SplitsOff returns the shard that a split makes, and zero for any other change.
func (c *Change) SplitsOff() uint16 {
	if !strings.HasPrefix(c.Request, SplitRequest) {
		return 0
	}
	return c.Joining[0].Shard
}

// AwaitedSplits lists, one for each shard, the splits that have not happened and still
// can. Ranges only shrink, so one that is outside its parent's range never will.
func AwaitedSplits(splits []roster.Split, cut proof.Cut) (awaited []roster.Split) {
	spans := slices.Clone(cut)
	for _, s := range InOrder(splits) {
		_, taken := spans.Of(s.Shard)
		parent, _ := spans.Of(s.Parent)
		if !taken && parent.First < s.First && s.First <= parent.Last {
			awaited = append(awaited, s)
			spans = append(spans, proof.ShardCut{Shard: s.Shard, First: s.First, Last: parent.Last})
		}
	}
	return awaited
}

// InOrder sorts splits by their new shards, which puts each after the one that made its parent.
func InOrder(splits []roster.Split) []roster.Split {
	return slices.SortedStableFunc(slices.Values(splits), func(a, b roster.Split) int { return cmp.Compare(a.Shard, b.Shard) })
}
