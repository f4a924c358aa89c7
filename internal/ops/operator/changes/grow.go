package changes

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"keelstone.example/keelstone/internal/cluster/planner"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/ops/operator"
	"keelstone.example/keelstone/internal/ops/setup"
)

// Grow asks that a shard have want replicas, and waits until all are ready. The new ones are learners until they have caught up,
// and then join by pairs. hosts are the machines for them: nil on a local network, or to leave the choice to the seats.
// To ask for as many as the shard has calls off a growth.
func Grow(ctx context.Context, o *operator.Operator, shard uint16, want int, hosts []setup.Host) ([]roster.Node, error) {
	if err := o.CheckPlaces("--hosts", hosts...); err != nil {
		return nil, err
	}
	have := len(o.Roster.Replicas(shard))
	_, err := o.Begin(ctx, fmt.Sprintf("grow %d to %d", shard, want), func(d *operator.Draft, s *operator.Survey) error {
		have = len(d.Roster.Replicas(shard))
		if err := checkGrowth(d.Roster, s, shard, want); err != nil {
			return err
		}
		for index := want; index < roster.MaxReplicas; index++ {
			d.Drop(shard, index)
		}
		d.Roster.Grow(shard, want)
		for index := have; index < want; index++ {
			if _, listed := d.Roster.Learner(shard, index); !listed {
				d.Joining = append(d.Joining, roster.NewNode(roster.Learner, shard, index))
			}
		}
		if hosts != nil || !o.Spread() {
			return d.Enlist(hosts)
		}
		places := d.Joining
		d.Joining = nil
		return checkSparesFor(d.Roster, places)
	})
	if err != nil && !errors.Is(err, errDone) {
		return nil, err
	}
	if _, err := awaitPlaces(ctx, o, roster.NewReplicas(shard, min(have, want), want)); err != nil {
		return nil, err
	}
	return o.Roster.Replicas(shard), o.Await(ctx, fmt.Sprintf("the replicas of shard %d to be ready", shard), func(s *operator.Survey) bool {
		return !slices.ContainsFunc(o.Roster.Replicas(shard), func(n roster.Node) bool { return !s.Ready[n.Name] })
	})
}

// checkSparesFor chooses a spare for each of a growth's learners in turn, as the seats will. If they ran
// out, a learner would wait for its partner for ever, on a machine that no repair could then use.
func checkSparesFor(r *roster.Roster, learners []roster.Node) error {
	trial := r.Next()
	for _, n := range learners {
		if n.Index >= len(trial.Replicas(n.Shard))+2 { // the pair before it has joined by then
			trial = trial.Settled()
		}
		if err := checkSpares(trial, n.Shard, n.Index); err != nil {
			return err
		}
		n, err := trial.Place(n, roster.Offer{Machine: planner.Spares(trial, n.Shard, n.Index)[0].Name})
		if err != nil {
			return err
		}
		trial.Put(n)
	}
	return nil
}

// checkGrowth refuses one that could not end as things stand, and returns errDone if it has been asked for.
func checkGrowth(r *roster.Roster, s *operator.Survey, shard uint16, want int) error {
	present := r.Replicas(shard)
	have, ready := len(present), s.CountCaughtUp(present, "")
	switch majority := (have+2)/2 + 1; {
	case have == 0:
		return fmt.Errorf("there is no shard %d", shard)
	case r.DesiredReplicas(shard) == want:
		return errDone
	case have > want:
		return fmt.Errorf("shard %d has %d replicas, and cannot shrink", shard, have)
	case have == want:
		return nil
	case s.Unborn(shard):
		return fmt.Errorf("the split that makes shard %d is not finished", shard)
	case have < roster.FewestToChange:
		return fmt.Errorf("the new replicas of shard %d would be a majority by themselves: growing needs three", shard)
	case ready < majority: // the newcomers start again as they join, and the others must carry the shard meanwhile
		return fmt.Errorf("shard %d needs %d replicas to be ready, and has %d: %w", shard, majority, ready, operator.ErrTooFewReady)
	}
	return nil
}
