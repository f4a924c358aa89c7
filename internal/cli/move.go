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
	var atOnce, cancel bool
	cmd := &cobra.Command{
		Use:   "move --dir D --node NAME [--host HOST] [--at-once | --cancel]",
		Short: "Move a replica to another machine, while the network runs",
		Long: `Has a new replica with a new key succeed this one, and waits until it has. The new one
is a learner while it copies the shard, and the old one serves until that holds all
that it does. It is then shut out for good. A majority of the shard must be ready
without it. With no --host, the certifiers choose among the spares.

--at-once shuts the old one out first, for one whose key may be stolen. The shard is
then a replica short until the new one has caught up.` + rerunHelp,
		Example: `  keelstone move --dir net --node aggregator-0-1 --host db7.example.org`,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := checkHostNames(host.Name); err != nil {
				return err
			}
			return f.run(cmd, func(ctx context.Context, o *operator.Operator) (any, string, error) {
				if cancel {
					return map[string]any{"name": name, "cancelled": true}, name + " stays where it is", changes.CancelMove(ctx, o, name)
				}
				n, err := changes.Move(ctx, o, name, host, atOnce)
				return map[string]string{"name": name, "address": n.Address, "folder": o.FolderOf(n)},
					fmt.Sprintf("%s is ready at %s", name, n.Address), err
			})
		},
	}
	f.addPlacing(cmd)
	cmd.Flags().StringVar(&name, "node", "", "the replica's `name`")
	cmd.Flags().StringVar(&host.Name, "host", "", "the `machine` to move it to (default: a spare, or this one on a local network)")
	cmd.Flags().BoolVar(&atOnce, "at-once", false, "shut the old replica out before the new one has caught up")
	cmd.Flags().BoolVar(&cancel, "cancel", false, "call off a move that has not ended")
	cmd.MarkFlagsMutuallyExclusive("cancel", "at-once")
	cmd.MarkFlagsMutuallyExclusive("cancel", "host")
	siteFlag(cmd, &host)
	require(cmd, "node")
	return cmd
}
