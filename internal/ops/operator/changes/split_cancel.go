package changes

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/ops/operator"
	"keelstone.example/keelstone/proof"
)

// A split may be certified at any moment, so no survey shows that it is safe to drop one. It takes two rosters.
// The first forbids the split, and leaves its replicas at work, in case a round with it is prepared already.
// The certified rounds then decide, and the second roster says what they decided. The replicas that it drops are
// missed by nobody: until a round names their shard, they neither sequence nor keep the sequencer's record.

const settleRequest = "settle the splits that are called off"

// Cancellation is how the calling off of splits has ended, by their new shards.
type Cancellation struct {
	Cancelled, TooLate []uint16
}

// CancelSplits calls off the splits that have not happened, of one shard or, if parent is nil, of all.
// It also finishes any calling off that was interrupted.
func CancelSplits(ctx context.Context, o *operator.Operator, parent *uint16) (Cancellation, error) {
	if _, err := o.Settle(ctx); err != nil {
		return Cancellation{}, err
	}
	for _, earlier := range o.Granted() {
		if earlier.Request == settleRequest {
			o.Ask(settleRequest)
			return reportSettled(ctx, o, nil, &earlier)
		}
	}
	request := "call off the splits"
	if parent != nil {
		request += fmt.Sprint(" of shard ", *parent)
	}
	_, err := o.Begin(ctx, request, func(d *operator.Draft, s *operator.Survey) error { return planCancellation(d.Roster, s, parent) })
	if err != nil && !errors.Is(err, errDone) {
		return Cancellation{}, err
	}
	var decided proof.Cut
	final := flightsPassed()
	err = o.Await(ctx, "the rounds in flight to be certified", func(s *operator.Survey) bool {
		decided = s.Latest.Cut
		return final(s)
	})
	if err != nil {
		return Cancellation{}, err
	}
	operator.CrashPoint("decided")
	return settle(ctx, o, decided)
}

func planCancellation(r *roster.Roster, s *operator.Survey, parent *uint16) error {
	if !s.RoundIsKnown() {
		return operator.ErrNoRound
	}
	before := len(r.Cancelled)
	for _, split := range roster.InOrder(r.Splits) {
		meant := parent == nil || split.Parent == *parent || r.CallsOff(split.Parent)
		if meant && s.Unborn(split.Shard) && !r.CallsOff(split.Shard) {
			r.Cancelled = append(r.Cancelled, split.Shard)
		}
	}
	switch {
	case len(r.Cancelled) > before:
		return nil
	case len(r.Cancelling()) > 0:
		return errDone
	case parent != nil:
		return fmt.Errorf("shard %d is not waiting to be split, and a split that has happened cannot be undone", *parent)
	}
	return errors.New("no shard is waiting to be split, and a split that has happened cannot be undone")
}

// settle publishes the second roster, given a cut that has decided.
func settle(ctx context.Context, o *operator.Operator, decided proof.Cut) (Cancellation, error) {
	asked := o.Roster.Cancelling()
	change, err := o.Begin(ctx, settleRequest, func(d *operator.Draft, s *operator.Survey) error {
		if len(s.Latest.Cut) > len(decided) {
			decided = s.Latest.Cut
		}
		d.Dropped = d.Roster.SettleCancellations(decided)
		return nil
	})
	if err != nil {
		return Cancellation{}, err
	}
	return reportSettled(ctx, o, asked, change)
}

// reportSettled is given the shards that were being called off before the second roster.
func reportSettled(ctx context.Context, o *operator.Operator, asked []uint16, change *operator.Change) (Cancellation, error) {
	result := Cancellation{Cancelled: []uint16{}, TooLate: slices.DeleteFunc(asked, o.Roster.CallsOff)}
	for _, n := range change.Dropped {
		if n.Index == 0 {
			result.Cancelled = append(result.Cancelled, n.Shard)
		}
	}
	err := o.ForgetWhere(func(c *operator.Change) bool {
		return slices.ContainsFunc(c.Joining, func(n roster.Node) bool { return n.Role == roster.Aggregator && o.Roster.CallsOff(n.Shard) })
	})
	if err != nil {
		return result, err
	}
	return result, o.Await(ctx, "the nodes to take the roster", func(s *operator.Survey) bool { return len(s.Current) > 0 })
}
