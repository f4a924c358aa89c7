package cli

import (
	"context"

	"github.com/spf13/cobra"

	"keelstone.example/keelstone/internal/ops/operator"
)

// removalCommand completes cmd, which has only its help, as the command that removes a node of one role.
func removalCommand(role string, remove func(context.Context, *operator.Operator, string) error, cmd *cobra.Command) *cobra.Command {
	var f operatorFlags
	var name string
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		return f.run(cmd, func(ctx context.Context, o *operator.Operator) (any, string, error) {
			return map[string]string{"removed": name}, name + " is removed", remove(ctx, o, name)
		})
	}
	f.add(cmd)
	cmd.Flags().StringVar(&name, "node", "", "the "+role+"'s `name`")
	require(cmd, "node")
	return cmd
}
