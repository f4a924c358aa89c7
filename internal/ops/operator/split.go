package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/ops/setup"
	"keelstone.example/keelstone/proof"
)

// errDone ends a plan whose result the network already shows.
var errDone = errors.New("already done")

// SplitResult is the two shards after a split, as of a certified round.
type SplitResult struct {
	Parent, Shard proof.ShardCut
	Round         uint64
}

// Split gives parent's subtrees from first on to a new shard on new replicas,
// and waits until a certified cut shows it. If first is zero it takes the upper
// half, and if replicas is zero, the usual number. hosts are the machines for the new replicas, and nil on a local network.
func (o *Operator) Split(ctx context.Context, parent uint16, first uint8, replicas int, hosts []setup.Host) (SplitResult, error) {
	if err := o.checkHosts(hosts != nil, "--hosts"); err != nil {
		return SplitResult{}, err
	}
	var shard uint16
	request := fmt.Sprintf(splitRequest+"%d at %d", parent, first)
	change, err := o.begin(ctx, request, func(d *draft, s *Survey) error {
		unreported, err := o.unreported()
		if err != nil {
			return err
		}
		for _, earlier := range o.Roster.Splits {
			if earlier.Parent == parent && (earlier.First == first || earlier.Shard == unreported[request]) {
				shard = earlier.Shard
				o.Say(fmt.Sprintf("this is the split that made shard %d, and no new one", shard))
				return errDone
			}
		}
		return planSplit(d, s, parent, first, replicas, hosts)
	})
	if err == nil {
		shard = change.Joining[0].Shard
	} else if !errors.Is(err, errDone) {
		return SplitResult{}, err
	}
	var result SplitResult
	err = o.await(ctx, fmt.Sprintf("shard %d to copy its leaves and take over", shard), func(s *Survey) (born bool) {
		result.Round = s.Latest.Header.Round
		result.Parent, _ = s.Latest.Cut.Of(parent)
		result.Shard, born = s.Latest.Cut.Of(shard)
		newReplicas := o.Roster.Replicas(shard)
		return born && 2*s.countReady(newReplicas, "") > len(newReplicas)
	})
	if err != nil {
		return result, err
	}
	// The pending change may be this split under other words.
	var pending Change
	if config.ReadJSON(o.Path(filepath.Join(pendingDir, recordFile)), &pending) == nil && pending.splitsOff() == shard {
		if err := o.forget(); err != nil {
			return result, err
		}
	}
	return result, o.editUnreported(func(shards map[string]uint16) {
		maps.DeleteFunc(shards, func(_ string, made uint16) bool { return made == shard })
	})
}

// splitRequest begins the Request of a split.
const splitRequest = "split "

// splitsOff returns the shard that a split makes, and zero for any other change.
func (c *Change) splitsOff() uint16 {
	if !strings.HasPrefix(c.Request, splitRequest) {
		return 0
	}
	return c.Joining[0].Shard
}

// noteSplit remembers the pending change, if it is a split.
func (o *Operator) noteSplit(c *Change) error {
	if c.splitsOff() == 0 {
		return nil
	}
	return o.editUnreported(func(shards map[string]uint16) { shards[c.Request] = c.splitsOff() })
}

func planSplit(d *draft, s *Survey, parent uint16, first uint8, replicas int, hosts []setup.Host) error {
	if !s.RoundIsKnown() {
		return errNoRound
	}
	if awaited := awaitedSplits(d.roster.Splits, s.Latest.Cut); len(awaited) > 0 {
		return fmt.Errorf("an earlier split is not finished: start its replicas, and wait for it with `keelstone split --shard %d --at %d`",
			awaited[0].Parent, awaited[0].First)
	}
	span, ok := s.Latest.Cut.Of(parent)
	if first == 0 {
		first = span.First + uint8((int(span.Last)-int(span.First)+1)/2)
	}
	switch {
	case !ok:
		return fmt.Errorf("there is no shard %d", parent)
	case span.First == span.Last:
		return fmt.Errorf("shard %d has only one subtree, and cannot be split", parent)
	case first <= span.First || first > span.Last:
		return fmt.Errorf("shard %d holds subtrees %d to %d, so --at must be from %d to %d", parent, span.First, span.Last, span.First+1, span.Last)
	}
	split := roster.Split{Parent: parent, Shard: parent + 1, First: first}
	for shards := d.roster.Shards(); slices.Contains(shards, split.Shard); {
		split.Shard++
	}
	d.Joining = roster.NewReplicas(split.Shard, 0, cmp.Or(replicas, usualReplicas(d.roster, parent)))
	d.roster.Splits = append(d.roster.Splits, split)
	return d.enlist(hosts)
}

// awaitedSplits lists, one for each shard, the splits that have not happened and still
// can. Ranges only shrink, so one that is outside its parent's range never will.
func awaitedSplits(splits []roster.Split, cut proof.Cut) (awaited []roster.Split) {
	spans := slices.Clone(cut)
	for _, s := range inOrder(splits) {
		_, taken := spans.Of(s.Shard)
		parent, _ := spans.Of(s.Parent)
		if !taken && parent.First < s.First && s.First <= parent.Last {
			awaited = append(awaited, s)
			spans = append(spans, proof.ShardCut{Shard: s.Shard, First: s.First, Last: parent.Last})
		}
	}
	return awaited
}

// inOrder sorts splits by their new shards, which puts each after the one that made its parent.
func inOrder(splits []roster.Split) []roster.Split {
	return slices.SortedStableFunc(slices.Values(splits), func(a, b roster.Split) int { return cmp.Compare(a.Shard, b.Shard) })
}

// usualReplicas is the size of a shard that is split from parent. Shard 0 may be
// larger than the rest for the sequencer's sake, which stays behind.
func usualReplicas(r *roster.Roster, parent uint16) int {
	if shards := r.Shards(); parent == 0 && len(shards) > 1 {
		return len(r.Replicas(shards[1]))
	}
	return len(r.Replicas(parent))
}

// enlist gives the joining nodes, whose names are new, their keys and addresses.
func (d *draft) enlist(hosts []setup.Host) (err error) {
	var placed map[string]setup.Host
	if hosts != nil {
		placed, err = setup.Place(d.Joining, d.roster.Servers(), hosts)
		if err != nil {
			return err
		}
	}
	d.site.SkipBusyPorts(2 * len(d.Joining))
	for i := range d.Joining {
		n := &d.Joining[i]
		n.Key = d.site.NewKey(n.Name)
		if err := d.site.Locate(n, placed[n.Name].Name); err != nil {
			return err
		}
	}
	d.roster.Nodes = append(d.roster.Nodes, d.Joining...)
	return nil
}

// checkHosts requires that machines are named exactly when the network has many.
func (o *Operator) checkHosts(given bool, flag string) error {
	switch {
	case given && !o.Spread():
		return fmt.Errorf("this network binds to loopback, so it cannot use %s: only one made with `init --hosts` can", flag)
	case !given && o.Spread():
		return fmt.Errorf("this network runs on many machines: say where with %s", flag)
	}
	return nil
}
