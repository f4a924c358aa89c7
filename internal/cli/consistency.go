package cli

import "github.com/spf13/cobra"

func init() { register(groupUse, newConsistencyCommand) }

// spanFlags name two rounds.
type spanFlags struct{ from, to uint64 }

func (f *spanFlags) add(cmd *cobra.Command) {
	cmd.Flags().Uint64Var(&f.from, "from", 0, "the earlier `round`")
	cmd.Flags().Uint64Var(&f.to, "to", 0, "the later `round`")
}

func (f *spanFlags) check(cmd *cobra.Command) error {
	if !cmd.Flags().Changed("from") || !cmd.Flags().Changed("to") {
		return usagef("give both --from and --to; `keelstone status` shows the newest round")
	}
	if f.from > f.to {
		return usagef("--from %d is later than --to %d", f.from, f.to)
	}
	return nil
}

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
checked to be insert-only. "keelstone audit" checks those steps again itself.`,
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
			verified, err := c.Consistency(cmd.Context(), span.from, span.to)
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
