package cli

import "github.com/spf13/cobra"

func init() { register(groupUse, newConsistencyCommand) }

func newConsistencyCommand() *cobra.Command {
	var (
		network networkFlags
		span    spanFlags
		out     proofOut
	)
	cmd := &cobra.Command{
		Use:   "consistency --network F --from A --to B",
		Short: "Verify the short proof that one round descends from another",
		Long: `Verifies that round B descends from round A, through steps that the committee
checked to be insert-only. "keelstone audit" checks those steps again itself.

` + datesHelp,
		Example: `  keelstone consistency --network net/network.json --from 0 --to 10 --out span.json`,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := span.check(cmd); err != nil {
				return err
			}
			_, c, err := network.connect()
			if err != nil {
				return err
			}
			defer c.Close()
			if err := out.check(); err != nil {
				return err
			}
			if err := span.resolveOnline(cmd, c); err != nil {
				return err
			}
			verified, err := c.Consistency(cmd.Context(), span.from.round, span.to.round)
			if err != nil {
				return err
			}
			if err := out.write(c.Verifier().ConsistencyFile(verified)); err != nil {
				return err
			}
			result := newSpanResult(verified.From, verified.To.Header)
			return emit(cmd, result, result.String())
		},
	}
	network.add(cmd)
	span.add(cmd)
	out.add(cmd)
	return cmd
}
