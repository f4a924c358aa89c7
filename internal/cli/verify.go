package cli

import (
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"keelstone.example/keelstone/proof"
	"keelstone.example/keelstone/proof/evidence"
	"keelstone.example/keelstone/voucher"
)

func init() { register(groupUse, newVerifyCommand) }

const exitNeedsRefresh exitCode = 7

func newVerifyCommand() *cobra.Command {
	var network networkFlags
	var fresh proof.Freshness
	var terms voucher.Terms
	cmd := &cobra.Command{
		Use:   "verify --network F PROOF",
		Short: "Check a proof file, offline",
		Long: `Checks a file that spend, lookup, prove or consistency wrote with --out, against
nothing but the network file, and prints what that command printed. It also
checks the evidence of a fork from "audit --follow", and with --terms a voucher
from "voucher export".

Exit codes: 0 verified, 1 not verified, 7 too many of its signers have retired
(run "keelstone refresh").`,
		Example: `  keelstone verify --network net/network.json spent.json`,
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			n, err := network.load()
			if err != nil {
				return err
			}
			data, err := readProof(args[0])
			if err != nil {
				return err
			}
			if fresh.MaxAge == 0 && (cmd.Flags().Changed("max-age") || showsDead(n, data)) {
				fresh.MaxAge = proof.AnyAge
			}
			result, err := verifyFile(n, data, fresh)
			if voucher.IsExport(data) || cmd.Flags().Changed("terms") {
				result, err = verifyVoucher(n, data, terms)
			}
			if errors.Is(err, proof.ErrStale) {
				return fmt.Errorf("%s is too old to show a state unspent, as it may have been spent since (look it up, or see --max-age): %w", args[0], err)
			}
			if errors.Is(err, proof.ErrNeedsRefresh) {
				return reportNeedsRefresh(cmd, args[0], data, err)
			}
			if err != nil {
				return fmt.Errorf("%s does not verify: %w", args[0], err)
			}
			return emit(cmd, result, result.String())
		},
	}
	network.addFile(cmd)
	cmd.Flags().Var(termsFile{&terms}, "terms", "the `file` with the terms that a voucher must have, from voucher issue --json")
	cmd.Flags().Uint64Var(&fresh.MinRound, "min-round", 0, "take \"unspent\" only as of this `round` or later")
	cmd.Flags().DurationVar(&fresh.MaxAge, "max-age", 0, "take \"unspent\" only from a round this recent; 0 takes any age (default 30s, or ten rounds if longer)")
	return cmd
}

// showsDead reports whether a file claims that its spend is dead, which is true for ever.
func showsDead(network *proof.Network, data []byte) bool {
	file, err := proof.ParseFile(data)
	if err != nil {
		return false
	}
	claim, err := proof.NewVerifier(network).Claim(file)
	return err == nil && claim.Dead()
}

// reportNeedsRefresh prints no part of the file's answer, which is unproven.
func reportNeedsRefresh(cmd *cobra.Command, path string, data []byte, why error) error {
	advice := "It is shown neither true nor false. `keelstone refresh` asks the network to prove it again."
	if voucher.IsExport(data) {
		advice = "It is shown neither true nor false. Have its holder export it again."
	}
	if _, isFork := evidence.Parse(data); isFork {
		advice = "Retired keys could have made it. Evidence cannot be refreshed: it holds only for a network file from the time when it was found."
	}
	message := fmt.Sprintf("%s %v. %s", path, why, advice)
	if err := emit(cmd, map[string]string{"outcome": "needs_refresh", "error": message}, message); err != nil {
		return err
	}
	return exitNeedsRefresh
}

// readProof reads a file, or as much of it as shows that it is too large.
func readProof(path string) ([]byte, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	return io.ReadAll(io.LimitReader(f, evidence.MaxSize+1))
}

func verifyFile(network *proof.Network, data []byte, fresh proof.Freshness) (fmt.Stringer, error) {
	if proof.IsBundle(data) {
		return verifyBundle(network, data, fresh)
	}
	if fork, ok := evidence.Parse(data); ok {
		rounds, err := fork.Verify(network)
		return forkResult{evidence.Kind, [2]proof.Header{rounds[0].Header, rounds[1].Header}, evidence.SignedBoth(rounds)}, err
	}
	file, err := proof.ParseFile(data)
	if err != nil {
		return nil, err
	}
	found, err := proof.NewVerifier(network).VerifyFile(file, fresh)
	if err != nil {
		return nil, err
	}
	return newFileResult(found), nil
}

func verifyBundle(network *proof.Network, data []byte, fresh proof.Freshness) (fmt.Stringer, error) {
	bundle, err := proof.ParseBundle(data)
	if err != nil {
		return nil, err
	}
	answers, err := proof.NewVerifier(network).VerifyBundle(bundle, fresh)
	if err != nil {
		return nil, err
	}
	return newBundleResult(answers, len(data)), nil
}

// newFileResult returns what the command that wrote a file printed.
func newFileResult(found *proof.Finding) fmt.Stringer {
	if found.Kind == proof.KindConsistency {
		return newSpanResult(found.From, found.Checkpoint.Header)
	}
	return newAnswerResult(found.Answer, found.Signed)
}
