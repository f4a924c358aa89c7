package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"keelstone.example/keelstone/internal/ops/operator"
	"keelstone.example/keelstone/internal/ops/operator/changes"
	"keelstone.example/keelstone/internal/ops/setup"
)

func init() { register(groupOperate, newGrowCommand) }

func newGrowCommand() *cobra.Command {
	var (
		f         operatorFlags
		shard     uint16
		want      int
		hostsFile string
	)
	cmd := &cobra.Command{
		Use:   "grow --dir D --shard S",
		Short: "Give a shard more replicas, while the network runs",
		Long: `Takes a shard from three replicas to five or seven, and waits until all are ready. The
new ones are learners while they copy the shard, and then join by pairs. With no --hosts,
the certifiers choose among the spares. Five outlast the loss of any two machines.

To call off a growth, ask for as many replicas as the shard has.` + rerunHelp,
		Example: `  keelstone grow --dir net --shard 0 --hosts new-machines.txt`,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := setup.CheckReplicas("--replicas", want); err != nil {
				return usageError{err}
			}
			hosts, err := readHosts(hostsFile)
			if err != nil {
				return err
			}
			return f.run(cmd, func(ctx context.Context, o *operator.Operator) (any, string, error) {
				replicas, err := changes.Grow(ctx, o, shard, want, hosts)
				folders := map[string]string{}
				for _, n := range replicas {
					if n.On == "" {
						folders[n.Name] = o.FolderOf(n)
					}
				}
				result := map[string]any{"shard": shard, "replicas": want, "folders": folders}
				return result, fmt.Sprintf("shard %d has %d replicas, all ready", shard, want), err
			})
		},
	}
	f.addPlacing(cmd)
	cmd.Flags().Uint16Var(&shard, "shard", 0, "the shard's `number`")
	cmd.Flags().IntVar(&want, "replicas", 5, "how many replicas it is to have")
	cmd.Flags().StringVar(&hostsFile, "hosts", "", "a `file` of the machines for the new replicas, as for init")
	require(cmd, "shard")
	return cmd
}
