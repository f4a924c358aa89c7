package changes

import (
	"cmp"
	"context"
	"errors"
	"fmt"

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
	if err := o.CheckPlaces("--hosts", hosts...); err != nil {
		return SplitResult{}, err
	}
	var shard uint16
	request := fmt.Sprintf(operator.SplitRequest+"%d at %d", parent, first)
	change, err := o.Begin(ctx, request, func(d *operator.Draft, s *operator.Survey) error {
		for _, earlier := range o.Roster.Splits {
			if earlier.Parent == parent && !o.Roster.CallsOff(earlier.Shard) && earlier.First == first {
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
		hosts, err := hostsOrSpares(ctx, o, hosts, nil)
		if err != nil {
			return err
		}
		return planSplit(d, s, parent, first, replicas, hosts)
	})
	if err == nil {
		shard = change.Joining[0].Shard
	} else if !errors.Is(err, errDone) {
		return SplitResult{}, err
	}
	var result SplitResult
	err = o.Await(ctx, fmt.Sprintf("shard %d to copy its leaves and take over", shard), func(s *operator.Survey) bool {
		result.Round = s.Latest.Header.Round
		result.Parent, _ = s.Latest.Cut.Of(parent)
		result.Shard, _ = s.Latest.Cut.Of(shard)
		return serves(o.Roster, s, shard)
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

func planSplit(d *operator.Draft, s *operator.Survey, parent uint16, first uint8, replicas int, hosts []setup.Host) error {
	if err := checkNoSplitAwaited(d.Roster, s); err != nil {
		return err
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
	addSplit(d, parent, first, replicas)
	return d.Enlist(hosts)
}

// checkNoSplitAwaited reports why the certified cut may not be the one that a new split will meet.
func checkNoSplitAwaited(r *roster.Roster, s *operator.Survey) error {
	switch queue := r.SplitQueue(s.Latest.Cut); {
	case !s.RoundIsKnown():
		return operator.ErrNoRound
	case len(r.Cancelling()) > 0:
		return fmt.Errorf("a split is half called off: finish that with `keelstone split --cancel --shard %d`", parentOf(r, r.Cancelling()[0]))
	case len(queue) > 0:
		last := queue[len(queue)-1]
		return fmt.Errorf("an earlier split is not finished: start its replicas, and wait for it by running this command with --shard %d --at %d, or call it off with --cancel",
			last.Parent, last.First)
	}
	return nil
}

func parentOf(r *roster.Roster, shard uint16) uint16 {
	origin, _ := r.Origin(shard)
	return origin.Parent
}

func width(span proof.ShardCut) int { return int(span.Last) - int(span.First) + 1 }

func middle(span proof.ShardCut) uint8 { return span.First + uint8(width(span)/2) }

// addSplit puts a split in the draft, with replicas that are still to be enlisted.
func addSplit(d *operator.Draft, parent uint16, first uint8, replicas int) {
	shard := d.Roster.AddSplit(parent, first)
	d.Joining = append(d.Joining, roster.NewReplicas(shard, 0, cmp.Or(replicas, usualReplicas(d.Roster, parent)))...)
}

// serves reports whether a certified round names a shard, and most of its replicas are ready.
func serves(r *roster.Roster, s *operator.Survey, shard uint16) bool {
	_, born := s.Latest.Cut.Of(shard)
	return born && 2*s.CountReady(r.Replicas(shard), "") > len(r.Replicas(shard))
}

// usualReplicas is the size of a shard that is split from parent. Shard 0 may be
// larger than the rest for the sequencer's sake, which stays behind.
func usualReplicas(r *roster.Roster, parent uint16) int {
	if shards := r.Shards(); parent == 0 && len(shards) > 1 {
		return len(r.Replicas(shards[1]))
	}
	return len(r.Replicas(parent))
}
