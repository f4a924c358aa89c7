package cli

import (
	"github.com/spf13/cobra"

	"keelstone.example/keelstone/proof"
)

func init() { register(groupUse, newLookupCommand) }

func newLookupCommand() *cobra.Command {
	var (
		network  networkFlags
		id       proof.Hash
		minRound uint64
		out      proofOut
	)
	cmd := &cobra.Command{
		Use:   "lookup --network F --state-id HASH",
		Short: "Prove a state spent or unspent",
		Long: `Proves a state spent, with its payload and round, or unspent. Five certifiers confirm
that "unspent" is current, whatever this machine's clock says.
Either answer exits with 0. With "unspent", the gateway may add that a spend is pending.`,
		Example: `  keelstone lookup --network net/network.json --state-id $STATE_ID --out proof.json`,
		RunE: func(cmd *cobra.Command, _ []string) error {
			_, c, err := network.connect()
			if err != nil {
				return err
			}
			defer c.Close()
			if err := out.check(); err != nil {
				return err
			}
			r, err := c.Lookup(cmd.Context(), id, minRound)
			if err != nil {
				return err
			}
			if err := out.write(c.Verifier().StateFile(*r.Checkpoint, id, r.Proof, nil)); err != nil {
				return err
			}
			result := lookupResult{newStateResult(r), r.Pending}
			return emit(cmd, result, result.String())
		},
	}
	network.add(cmd)
	out.add(cmd)
	textFlag(cmd, &id, "state-id", "the state's ID, a `hash` that spend prints")
	cmd.Flags().Uint64Var(&minRound, "min-round", 0, "take \"unspent\" only as of this `round` or later")
	network.addReading(cmd)
	require(cmd, "state-id")
	return cmd
}
