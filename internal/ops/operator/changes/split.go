package changes

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/ops/operator"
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
func Split(ctx context.Context, o *operator.Operator, parent uint16, first uint8, replicas int, hosts []setup.Host) (SplitResult, error) {
	if err := o.CheckHosts(hosts != nil, "--hosts"); err != nil {
		return SplitResult{}, err
	}
	var shard uint16
	request := fmt.Sprintf(operator.SplitRequest+"%d at %d", parent, first)
	change, err := o.Begin(ctx, request, func(d *operator.Draft, s *operator.Survey) error {
		for _, earlier := range o.Roster.Splits {
			if earlier.Parent == parent && earlier.First == first {
				shard = earlier.Shard
				o.Say(fmt.Sprintf("this is the split that made shard %d, and no new one", shard))
				return errDone
			}
		}
		if first == 0 {
			if err := checkLastSplitIsOwn(o, s, parent); err != nil {
				return err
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
	err = o.Await(ctx, fmt.Sprintf("shard %d to copy its leaves and take over", shard), func(s *operator.Survey) (born bool) {
		result.Round = s.Latest.Header.Round
		result.Parent, _ = s.Latest.Cut.Of(parent)
		result.Shard, born = s.Latest.Cut.Of(shard)
		newReplicas := o.Roster.Replicas(shard)
		return born && 2*s.CountReady(newReplicas, "") > len(newReplicas)
	})
	if err != nil {
		return result, err
	}
	// It may have been begun in other words.
	return result, o.ForgetWhere(func(c *operator.Change) bool { return c.SplitsOff() == shard })
}

// checkLastSplitIsOwn asks where to split if another copy of the operator's folder began the shard's last split.
// Only that copy knows whether its command was interrupted, so this one may be a repeat, and no split can be undone.
func checkLastSplitIsOwn(o *operator.Operator, s *operator.Survey, parent uint16) error {
	own, err := o.Own()
	if err != nil {
		return err
	}
	span, _ := s.Latest.Cut.Of(parent)
	for _, last := range o.Roster.Splits {
		if last.Parent == parent && int(last.First) == int(span.Last)+1 && span.First < span.Last && len(own.Replicas(last.Shard)) == 0 {
			return operator.ChoiceError(fmt.Sprintf("another copy of %s has already split shard %d from shard %d. Run this command again: "+
				"with --at %d if you meant that split, or with --at %d for another", o.Dir, last.Shard, parent, last.First, middle(span)))
		}
	}
	return nil
}

func middle(span proof.ShardCut) uint8 {
	return span.First + uint8((int(span.Last)-int(span.First)+1)/2)
}

func planSplit(d *operator.Draft, s *operator.Survey, parent uint16, first uint8, replicas int, hosts []setup.Host) error {
	if !s.RoundIsKnown() {
		return operator.ErrNoRound
	}
	if awaited := operator.AwaitedSplits(d.Roster.Splits, s.Latest.Cut); len(awaited) > 0 {
		return fmt.Errorf("an earlier split is not finished: start its replicas, and wait for it by running this command with --shard %d --at %d",
			awaited[0].Parent, awaited[0].First)
	}
	span, ok := s.Latest.Cut.Of(parent)
	if first == 0 {
		first = middle(span)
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
	for shards := d.Roster.Shards(); slices.Contains(shards, split.Shard); {
		split.Shard++
	}
	d.Joining = roster.NewReplicas(split.Shard, 0, cmp.Or(replicas, usualReplicas(d.Roster, parent)))
	d.Roster.Splits = append(d.Roster.Splits, split)
	return d.Enlist(hosts)
}

// usualReplicas is the size of a shard that is split from parent. Shard 0 may be
// larger than the rest for the sequencer's sake, which stays behind.
func usualReplicas(r *roster.Roster, parent uint16) int {
	if shards := r.Shards(); parent == 0 && len(shards) > 1 {
		return len(r.Replicas(shards[1]))
	}
	return len(r.Replicas(parent))
}
