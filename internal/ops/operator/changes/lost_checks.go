package changes

import (
	"context"
	"fmt"
	"slices"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/ops/operator"
	"keelstone.example/keelstone/proof"
)

// checkSurvivors reports why the network could not bring up successors to the lost nodes, or would lose data with them.
func checkSurvivors(ctx context.Context, o *operator.Operator, s *operator.Survey, lost []roster.Node, kept *keptCopies) error {
	for _, n := range lost {
		if s.CaughtUp[n.Name] {
			return fmt.Errorf("%s on %s runs and has caught up, so it is not lost: stop it first, or name only what is lost", n.Name, n.Machine())
		}
		if o.IsJoining(n.Name, s) {
			return fmt.Errorf("%s on %s runs and is still joining, so it is not lost: stop it first, or name only what is lost", n.Name, n.Machine())
		}
		if n.Role == roster.Certifier && o.Committee() != o.Wanted().Committee() {
			return fmt.Errorf("%s cannot move while a seat is passing to a new key: finish that `keelstone certifier replace` first, or call it off with --cancel", n.Name)
		}
	}
	if ready := s.CountCaughtUp(o.Roster.Certifiers(), ""); ready < proof.Quorum {
		return fmt.Errorf("%d certifiers must be ready, and %d are: %w", proof.Quorum, ready, operator.ErrTooFewReady)
	}
	for _, n := range lost {
		if n.Role != roster.Aggregator {
			continue
		}
		if err := checkShardWithout(o.Roster, s, n); err != nil {
			return err
		}
	}
	if at := slices.IndexFunc(lost, func(n roster.Node) bool { return n.Seat() >= 0 }); at >= 0 {
		return kept.check(ctx, o, s, lost[at].Name)
	}
	return nil
}

// checkShardWithout reports why a replica's name cannot go to an empty one.
func checkShardWithout(r *roster.Roster, s *operator.Survey, old roster.Node) error {
	replicas := r.Replicas(old.Shard)
	need, ready := len(replicas)/2+1, s.CountCaughtUp(replicas, old.Name)
	born := !s.Unborn(old.Shard)
	switch {
	case len(replicas) < 3:
		return fmt.Errorf("shard %d cannot do without %s while its successor catches up: moving needs three replicas", old.Shard, old.Name)
	case born && ready < need: // before its split ends, a shard holds nothing of its own
		return fmt.Errorf("shard %d needs %d other replicas to be ready, and has %d: %w, or if they are lost, use `keelstone recover`", old.Shard, need, ready, operator.ErrTooFewReady)
	case born && r.Archive != "" && s.AloneHasUnarchived(replicas, old.Name):
		return fmt.Errorf("only %s may have signed spends that the archive lacks: %w", old.Name, operator.ErrUnarchived)
	}
	return nil
}

// keptCopies guards what a certifier or checker keeps for the archive. No recovery would ask one that is
// shut out, so the archive must first have the rounds up to the first check.
type keptCopies struct{ goal *chain.Block }

func (k *keptCopies) check(ctx context.Context, o *operator.Operator, s *operator.Survey, keeper string) error {
	switch {
	case o.Roster.Archive == "":
		return nil
	case k.goal == nil && !s.RoundIsKnown():
		return operator.ErrNoRound
	case k.goal == nil:
		k.goal = &s.Latest
	}
	for _, span := range k.goal.Cut {
		if err := o.CheckArchived(ctx, s, span, k.goal.Header.Round); err != nil {
			return fmt.Errorf("%s may keep spends of shard %d that the archive lacks, as %w", keeper, span.Shard, err)
		}
	}
	return nil
}
