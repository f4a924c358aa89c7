package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"keelstone.example/keelstone/internal/ops/operator"
	"keelstone.example/keelstone/internal/ops/operator/changes"
	"keelstone.example/keelstone/internal/ops/setup"
)

func init() { register(groupOperate, newMoveCommand) }

func newMoveCommand() *cobra.Command {
	var f operatorFlags
	var name string
	var host setup.Host
	cmd := &cobra.Command{
		Use:   "move --dir D --node NAME [--host HOST]",
		Short: "Move a replica to another machine, while the network runs",
		Long: `Gives a replica's name to a new, empty one with a new key, and waits until that has
copied the tree from its peers. The old one stops, if it still runs, and is shut
out for good. A majority of the shard must be ready without it.` + rerunHelp,
		Example: `  keelstone move --dir net --node aggregator-0-1 --host db7.example.org`,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := checkHostNames(host.Name); err != nil {
				return err
			}
			return f.run(cmd, func(ctx context.Context, o *operator.Operator) (any, string, error) {
				n, err := changes.Move(ctx, o, name, host)
				return map[string]string{"name": name, "address": n.Address, "folder": o.FolderOf(n)},
					fmt.Sprintf("%s is ready at %s", name, n.Address), err
			})
		},
	}
	f.addPlacing(cmd)
	cmd.Flags().StringVar(&name, "node", "", "the replica's `name`")
	cmd.Flags().StringVar(&host.Name, "host", "", "the `machine` to move it to (not on a local network)")
	siteFlag(cmd, &host)
	require(cmd, "node")
	return cmd
}
