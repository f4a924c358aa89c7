package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"keelstone.example/keelstone/internal/ops/operator"
	"keelstone.example/keelstone/internal/ops/operator/changes"
	"keelstone.example/keelstone/internal/ops/setup"
)

func init() {
	register(groupOperate, func() *cobra.Command {
		return newGroupCommand("checker", "Add, approve or remove the machines that check spends for a seat",
			newAddCheckerCommand(), newApproveCheckerCommand(), newWithdrawCheckerCommand(), newRemoveCheckerCommand())
	})
}

func newAddCheckerCommand() *cobra.Command {
	var (
		f    operatorFlags
		seat seatFlags
		host setup.Host
	)
	cmd := &cobra.Command{
		Use:   "add --dir D --seat N [--host HOST]",
		Short: "List one more checker for a seat (run by the network's operator)",
		Long: `Writes a folder for one more checker. It gets no work, and its word counts for
nothing, until the seat's own operator has run "keelstone checker approve".` + rerunHelp,
		Example: `  keelstone checker add --dir net --seat 3 --host check7.internal`,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := seat.check(cmd); err != nil {
				return err
			}
			if err := checkHostNames(host.Name); err != nil {
				return err
			}
			return f.run(cmd, func(ctx context.Context, o *operator.Operator) (any, string, error) {
				n, err := changes.AddChecker(ctx, o, seat.seat, host)
				text := fmt.Sprintf("%s is listed. Once it runs, the operator of seat %d puts it to work with:\n"+
					"  keelstone checker approve CERTIFIER-FOLDER CHECKER-FOLDER", n.Name, seat.seat)
				return map[string]string{"name": n.Name, "folder": o.FolderOf(n)}, text, err
			})
		},
	}
	f.addPlacing(cmd)
	cmd.Flags().IntVar(&seat.seat, "seat", 0, "the seat's `number`, from 0 to 6")
	cmd.Flags().StringVar(&host.Name, "host", "", "its `machine` (not on a local network)")
	siteFlag(cmd, &host)
	require(cmd, "seat")
	return cmd
}

func newRemoveCheckerCommand() *cobra.Command {
	return removalCommand("checker", changes.RemoveChecker, &cobra.Command{
		Use:   "remove --dir D --node NAME",
		Short: "Remove a checker (run by the network's operator)",
		Long: `Shuts the checker out for good, which stops it. Its shards go to the seat's other
checkers, or to the certifier itself if it was the last.` + rerunHelp,
		Example: `  keelstone checker remove --dir net --node checker-3-1`,
	})
}
