package main

import (
	"cmp"
	"fmt"

	"github.com/spf13/cobra"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/proof"
)

func init() { register(groupUse, newSpendCommand) }

var spendExitCodes = map[client.Outcome]exitCode{client.Conflict: 3, client.Expired: 4, client.Refused: 5, client.Unknown: 6}

type spendFlags struct {
	network         networkFlags
	keyFile         string
	source, payload proof.Hash
	out             proofOut
}

func newSpendCommand() *cobra.Command {
	var f spendFlags
	cmd := &cobra.Command{
		Use:   "spend --network F --key KEY --source HASH --payload HASH",
		Short: "Spend a state, wait for its round, and verify the proof",
		Long: `Binds the state (KEY's owner, source) to the payload, for ever. Running the same
command again is always safe, and gives the same binding.

Exit codes: 0 certified, 3 conflict, 4 expired, 5 refused, 6 unknown (run it again).`,
		Example: `  keelstone spend --network net/network.json --key alice.key --out spent.json \
    --source $(openssl rand -hex 32) --payload $(openssl rand -hex 32)`,
		RunE: func(cmd *cobra.Command, _ []string) error { return f.run(cmd) },
	}
	f.network.add(cmd)
	f.out.add(cmd)
	cmd.Flags().StringVar(&f.keyFile, "key", "", "the owner's key `file`, from keygen")
	textFlag(cmd, &f.source, "source", "the `hash` of the state to spend")
	textFlag(cmd, &f.payload, "payload", "the `hash` to bind it to")
	require(cmd, "key", "source", "payload")
	return cmd
}

func (f *spendFlags) run(cmd *cobra.Command) error {
	network, c, err := f.network.connect()
	if err != nil {
		return err
	}
	defer c.Close()
	key, err := config.ReadKey(f.keyFile)
	if err != nil {
		return err
	}
	if err := f.out.check(); err != nil {
		return err
	}
	spend := proof.SignSpend(network.ID, key, f.source, f.payload)
	r, err := c.Spend(cmd.Context(), spend)
	if err != nil {
		return err
	}
	if r.Checkpoint != nil {
		if err := f.out.write(c.Verifier().StateFile(*r.Checkpoint, r.StateID, r.Proof, &spend)); err != nil {
			return fmt.Errorf("the outcome is %v, but its proof was not saved (run the command again to get it): %w", r.Outcome, err)
		}
	}
	result := newStateResult(r)
	if err := emit(cmd, result, result.String()); err != nil || r.Outcome == client.Certified {
		return err
	}
	return cmp.Or(spendExitCodes[r.Outcome], exitError)
}
