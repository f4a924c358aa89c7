package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/proof"
)

func init() { register(groupUse, newRefreshCommand) }

func newRefreshCommand() *cobra.Command {
	var (
		network networkFlags
		out     proofOut
	)
	cmd := &cobra.Command{
		Use:   "refresh --network F PROOF --out PROOF",
		Short: "Prove a file's answer again, under the newest committee",
		Long: `Once fewer than five of a proof's signers still sit, "keelstone verify" asks for
this. It gets a new proof of the same answer from the network, and prints what
verify will print. If the network's answer is another, it writes nothing and
exits with 1. --out may name the same file.

The proof of a spend lacks the votes of certifiers that were late. A refreshed
proof has the vote of every certifier that is up. With all seven it outlasts
two replacements, so refresh a proof that you mean to keep.`,
		Example: `  keelstone refresh --network net/network.json spent.json --out spent.json`,
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			_, c, err := network.connect()
			if err != nil {
				return err
			}
			defer c.Close()
			data, err := readProof(args[0])
			if err != nil {
				return err
			}
			if err := out.check(); err != nil {
				return err
			}
			refresh := refreshFile
			if proof.IsBundle(data) {
				refresh = refreshBundle
			}
			if err := refresh(cmd, c, data, out); err != nil {
				return fmt.Errorf("%s was not refreshed: %w", args[0], err)
			}
			return nil
		},
	}
	network.add(cmd)
	network.addReading(cmd)
	out.add(cmd)
	require(cmd, "out")
	return cmd
}

func refreshFile(cmd *cobra.Command, c *client.Client, data []byte, out proofOut) error {
	old, err := proof.ParseFile(data)
	if err != nil {
		return err
	}
	file, err := c.Refresh(cmd.Context(), old)
	if err != nil {
		return err
	}
	found, err := c.Verifier().VerifyFile(file, proof.Freshness{MaxAge: proof.AnyAge})
	if err != nil {
		return err
	}
	if err := out.write(file); err != nil {
		return err
	}
	result := newFileResult(found)
	return emit(cmd, result, result.String())
}

func refreshBundle(cmd *cobra.Command, c *client.Client, data []byte, out proofOut) error {
	old, err := proof.ParseBundle(data)
	if err != nil {
		return err
	}
	bundle, err := c.RefreshBundle(cmd.Context(), old)
	if err != nil {
		return err
	}
	answers, err := c.Verifier().VerifyBundle(bundle, proof.Freshness{MaxAge: proof.AnyAge})
	if err != nil {
		return err
	}
	return saveBundle(cmd, out, bundle, answers)
}
