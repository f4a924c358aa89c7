package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/proof"
)

func init() { register(groupUse, newVerifyCommand) }

func newVerifyCommand() *cobra.Command {
	var network networkFlags
	var fresh proof.Freshness
	cmd := &cobra.Command{
		Use:   "verify --network F PROOF",
		Short: "Check a proof file, offline",
		Long: `Checks a file that spend, lookup or consistency wrote with --out, against nothing
but the network file, and prints what that command printed.`,
		Example: `  keelstone verify --network net/network.json spent.json`,
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			n, err := network.load()
			if err != nil {
				return err
			}
			result, err := verifyFile(proof.NewVerifier(n), args[0], fresh)
			if err != nil {
				return err
			}
			return emit(cmd, result, result.String())
		},
	}
	network.addFile(cmd)
	cmd.Flags().Uint64Var(&fresh.MinRound, "min-round", 0, "take \"unspent\" only as of this `round` or later")
	cmd.Flags().DurationVar(&fresh.MaxAge, "max-age", 0, "take \"unspent\" only from a round this recent (default: any age)")
	return cmd
}

func verifyFile(verifier *proof.Verifier, path string, fresh proof.Freshness) (fmt.Stringer, error) {
	file, err := proof.LoadFile(path)
	if err != nil {
		return nil, err
	}
	found, err := verifier.VerifyFile(file, fresh)
	if err != nil {
		return nil, fmt.Errorf("%s does not verify: %w", path, err)
	}
	if found.Kind == proof.KindConsistency {
		return newSpanResult(found.From, found.Checkpoint.Header), nil
	}
	a := found.Answer
	r := client.Result{StateID: a.ID, Payload: a.Payload, Round: a.Round, AsOfRound: a.AsOf, Checkpoint: &found.Checkpoint}
	switch {
	case !a.Spent:
		// Also after an expired spend: a file cannot show that there was a deadline.
		r.Outcome = client.Unspent
	case found.Spend == nil:
		r.Outcome = client.Spent
	case found.Spend.Payload() == a.Payload:
		r.Outcome = client.Certified
	default:
		r.Outcome = client.Conflict
	}
	return newStateResult(r), nil
}
