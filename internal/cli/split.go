package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/ops/operator"
	"keelstone.example/keelstone/internal/ops/operator/changes"
	"keelstone.example/keelstone/internal/ops/setup"
)

func init() { register(groupOperate, newSplitCommand) }

func newSplitCommand() *cobra.Command {
	var (
		f              operatorFlags
		parent         uint16
		first          uint8
		replicas       int
		hostsFile      string
		count          int
		cancel, noWait bool
	)
	cmd := &cobra.Command{
		Use:   "split --dir D (--shard S | --to N | --cancel)",
		Short: "Split shards onto new replicas, while the network runs",
		Long: `Gives the upper half of a shard's state IDs to a new shard. It writes folders for
the new replicas, and waits until they have copied their leaves and a certified
round names them. The root does not change, and spends go on meanwhile.

With --to, one roster splits the widest shards until there are that many, which may
be twice as many as now. They split in turn, with no further use of the operator's
key, even if this command ends. "keelstone status" shows how far that is.

--cancel calls off the splits that have not happened, or with --shard only that
shard's, and shuts their new replicas out. If one happens first, it exits with 1.` + rerunHelp,
		Example: `  keelstone split --dir net --shard 0
  keelstone split --dir net --shard 2 --hosts new-machines.txt
  keelstone split --dir net --to 8 --hosts machines.txt --no-wait
  keelstone split --dir net --cancel`,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if cmd.Flags().Changed("at") && first == 0 {
				return usagef("--at must be from 1 to 255")
			}
			if err := setup.CheckReplicas("--replicas", replicas); err != nil && cmd.Flags().Changed("replicas") {
				return usageError{err}
			}
			if cmd.Flags().Changed("to") && (count < 2 || count > roster.MaxShards) {
				return usagef("--to must be from 2 to %d", roster.MaxShards)
			}
			if err := checkSplitFlags(cmd.Flags().Changed, cancel); err != nil {
				return err
			}
			hosts, err := readHosts(hostsFile)
			if err != nil {
				return err
			}
			return f.run(cmd, func(ctx context.Context, o *operator.Operator) (any, string, error) {
				switch {
				case cancel && cmd.Flags().Changed("shard"):
					return describeCancellation(changes.CancelSplits(ctx, o, &parent))
				case cancel:
					return describeCancellation(changes.CancelSplits(ctx, o, nil))
				case count != 0:
					return describeShards(changes.SplitTo(ctx, o, count, replicas, hosts, !noWait))
				}
				r, err := changes.Split(ctx, o, parent, first, replicas, hosts)
				result := map[string]any{"parent": parent, "shard": r.Shard.Shard, "first": r.Shard.First, "last": r.Shard.Last, "round": r.Round}
				return result, fmt.Sprintf("as of round %d, shard %d holds subtrees %d to %d, and shard %d holds %d to %d",
					r.Round, parent, r.Parent.First, r.Parent.Last, r.Shard.Shard, r.Shard.First, r.Shard.Last), err
			})
		},
	}
	f.addPlacing(cmd)
	cmd.Flags().Uint16Var(&parent, "shard", 0, "the `number` of the shard to split")
	cmd.Flags().Uint8Var(&first, "at", 0, "the new shard's first `subtree`, which is the first byte of its IDs (default: the middle)")
	cmd.Flags().IntVar(&replicas, "replicas", 0, "number of replicas of the new shard (default: as many as the old one has, or for shard 0 as shard 1 has)")
	cmd.Flags().StringVar(&hostsFile, "hosts", "", "a `file` of the machines for the new replicas, as for init")
	cmd.Flags().IntVar(&count, "to", 0, "split shards in turn until there are this `many`")
	cmd.Flags().BoolVar(&noWait, "no-wait", false, "with --to, end once the roster is published and the folders are written")
	cmd.Flags().BoolVar(&cancel, "cancel", false, "call off splits that have not happened")
	return cmd
}

func checkSplitFlags(given func(flag string) bool, cancel bool) error {
	switch {
	case cancel && (given("to") || given("at") || given("replicas") || given("hosts")):
		return usagef("--cancel goes with --shard, or alone")
	case given("to") && (given("shard") || given("at")):
		return usagef("--to chooses the shards and halves them, so it takes no --shard or --at")
	case given("no-wait") && !given("to"):
		return usagef("--no-wait goes with --to")
	case !cancel && !given("to") && !given("shard"):
		return usagef("one of --shard, --to and --cancel is required")
	}
	return nil
}

func describeShards(s changes.Shards, err error) (any, string, error) {
	text, queued := fmt.Sprintf("as of round %d, the network has %d shards", s.Round, s.Count), []uint16{}
	for _, split := range s.Queued {
		queued = append(queued, split.Shard)
	}
	if len(queued) > 0 {
		text += fmt.Sprintf(", and %d to come", len(queued))
	}
	return map[string]any{"shards": s.Count, "queued_shards": queued, "round": s.Round}, text, err
}

func describeCancellation(c changes.Cancellation, err error) (any, string, error) {
	text := "no split is called off"
	if len(c.Cancelled) > 0 {
		text = "called off " + nameShards(c.Cancelled) + ", whose replicas are shut out"
	}
	if err == nil && len(c.TooLate) > 0 {
		err = fmt.Errorf("too late for %s, which the committee had already voted for; %s", nameShards(c.TooLate), text)
	}
	return map[string]any{"cancelled_shards": c.Cancelled}, text, err
}

// nameShards writes "shard 4" or "shards 4, 5, 6".
func nameShards(shards []uint16) string {
	if len(shards) == 1 {
		return fmt.Sprint("shard ", shards[0])
	}
	return "shards " + strings.ReplaceAll(strings.Trim(fmt.Sprint(shards), "[]"), " ", ", ")
}

// queuedShards lists the shards that have replicas, and are in no round yet.
func queuedShards(s client.Status) (queued []uint16) {
	for _, node := range s.Nodes {
		if n, ok := roster.ParseName(node.Name); ok && n.Role == roster.Aggregator && n.Index == 0 && !slices.Contains(s.Shards, n.Shard) {
			queued = append(queued, n.Shard)
		}
	}
	if s.Checkpoint.Round == 0 || len(s.Shards) == 0 { // the gateway has heard of no round
		return nil
	}
	return queued
}

// describeQueue is the line of status for those.
func describeQueue(queued []uint16) string {
	switch len(queued) {
	case 0:
		return ""
	case 1:
		return fmt.Sprintf("splits  1 to go: making shard %d\n", queued[0])
	}
	return fmt.Sprintf("splits  %d to go: making shard %d, then %s\n", len(queued), queued[0], nameShards(queued[1:]))
}
