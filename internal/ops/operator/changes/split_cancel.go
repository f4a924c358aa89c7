package changes

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"keelstone.example/keelstone/internal/certifier"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/consensus/ballot"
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
	if earlier, _ := o.Pending(); earlier != nil && earlier.Request == settleRequest {
		return settle(ctx, o, nil)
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
	final := cancellationIsFinal()
	err = o.Await(ctx, "the rounds in flight to be certified", func(s *operator.Survey) bool {
		decided = s.Latest.Cut
		return final(o.Roster, s, askSeats(ctx, o))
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

// settle publishes the second roster, given a cut that has decided. It needs none if that roster is pending.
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
	result := Cancellation{Cancelled: []uint16{}, TooLate: slices.DeleteFunc(asked, o.Roster.CallsOff)}
	for _, n := range change.Dropped {
		if n.Index == 0 {
			result.Cancelled = append(result.Cancelled, n.Shard)
		}
	}
	err = o.ForgetWhere(func(c *operator.Change) bool {
		return slices.ContainsFunc(c.Joining, func(n roster.Node) bool { return n.Role == roster.Aggregator && o.Roster.CallsOff(n.Shard) })
	})
	if err != nil {
		return result, err
	}
	return result, o.Await(ctx, "the nodes to take the roster", func(s *operator.Survey) bool { return len(s.Current) > 0 })
}

// locks holds what each seat knows. It is nil for one that is down, or whose lock names no holders.
type locks [roster.Seats]*certifier.Knowledge

func askSeats(ctx context.Context, o *operator.Operator) (all locks) {
	var calls sync.WaitGroup
	for _, seat := range o.Roster.Certifiers() {
		calls.Go(func() {
			replies, _ := o.Consult(ctx, seat, &certifier.Inquiry{Nonce: 1, Epoch: o.Epoch()}) // one that is down has none
			for _, reply := range replies {
				if k, ok := reply.(*certifier.Knowledge); ok && k.Open != nil && k.Lock.Holders() != nil {
					all[seat.Index] = k
				}
			}
		})
	}
	calls.Wait()
	return all
}

// cancellationIsFinal returns a test for successive surveys. The seats that have the roster count only once
// the sequencer's record names it, since one that is restored before that could forget it unnoticed.
func cancellationIsFinal() func(*roster.Roster, *operator.Survey, locks) bool {
	var first [roster.Seats]ballot.Rank // of the locks that name the roster, in each seat's newest ballot
	var recorded ballot.Seats
	passed := flightsPassed()
	return func(r *roster.Roster, s *operator.Survey, now locks) bool {
		decided := recorded.Quorum() && passed(s)
		for seat, k := range now {
			if k == nil || k.Lock.CancelEdition() != r.CancelEdition() {
				continue
			}
			round := k.Lock.Block.Header.Round
			if first[seat].Round == 0 || first[seat].Ballot != k.Lock.Ballot {
				first[seat] = ballot.Rank{Ballot: k.Lock.Ballot, Round: round}
			}
			if round > first[seat].Round+ballot.MaxAncestors { // so that ballot has certified the first
				recorded.Add(seat)
			}
		}
		return decided
	}
}
