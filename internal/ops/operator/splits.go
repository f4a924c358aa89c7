package operator

import (
	"cmp"
	"errors"
	"io/fs"
	"slices"
	"strings"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/proof"
)

// A split cannot be undone, and the same words ask for another. So one that was interrupted is
// remembered until a repeat has reported it, whatever other changes replace its record meanwhile.

const unreportedFile = "unreported-splits.json"

// unreportedSplits is that file.
type unreportedSplits struct {
	Version int `json:"version"`
	// Shards has the shard that each request makes.
	Shards map[string]uint16 `json:"shards"`
}

// Unreported returns the shard that each unreported split makes, by request.
func (o *Operator) Unreported() (map[string]uint16, error) {
	file := unreportedSplits{Shards: map[string]uint16{}}
	if err := config.ReadJSON(o.Path(unreportedFile), &file); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return file.Shards, nil
}

// EditUnreported changes and stores those.
func (o *Operator) EditUnreported(edit func(map[string]uint16)) error {
	shards, err := o.Unreported()
	if err != nil {
		return err
	}
	edit(shards)
	return config.WriteJSON(o.Path(unreportedFile), unreportedSplits{config.Version, shards})
}

// SplitRequest begins the Request of a split.
const SplitRequest = "split "

// SplitsOff returns the shard that a split makes, and zero for any other change.
func (c *Change) SplitsOff() uint16 {
	if !strings.HasPrefix(c.Request, SplitRequest) {
		return 0
	}
	return c.Joining[0].Shard
}

// noteSplit remembers the pending change, if it is a split.
func (o *Operator) noteSplit(c *Change) error {
	if c.SplitsOff() == 0 {
		return nil
	}
	return o.EditUnreported(func(shards map[string]uint16) { shards[c.Request] = c.SplitsOff() })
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
