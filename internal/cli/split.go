package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"keelstone.example/keelstone/internal/ops/operator"
	"keelstone.example/keelstone/internal/ops/operator/changes"
	"keelstone.example/keelstone/internal/ops/setup"
)

func init() { register(groupOperate, newSplitCommand) }

func newSplitCommand() *cobra.Command {
	var (
		f         operatorFlags
		parent    uint16
		first     uint8
		replicas  int
		hostsFile string
	)
	cmd := &cobra.Command{
		Use:   "split --dir D --shard S",
		Short: "Split a shard onto new replicas, while the network runs",
		Long: `Gives the upper half of a shard's state IDs to a new shard. It writes folders for
the new replicas, and waits until they have copied their leaves and a certified
round names them. The root does not change, and spends go on meanwhile.` + rerunHelp,
		Example: `  keelstone split --dir net --shard 0
  keelstone split --dir net --shard 2 --hosts new-machines.txt`,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if cmd.Flags().Changed("at") && first == 0 {
				return usagef("--at must be from 1 to 255")
			}
			if err := setup.CheckReplicas("--replicas", replicas); err != nil && cmd.Flags().Changed("replicas") {
				return usageError{err}
			}
			hosts, err := readHosts(hostsFile)
			if err != nil {
				return err
			}
			return f.run(cmd, func(ctx context.Context, o *operator.Operator) (any, string, error) {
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
	require(cmd, "shard")
	return cmd
}
