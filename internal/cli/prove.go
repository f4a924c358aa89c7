package cli

import (
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"keelstone.example/keelstone/proof"
)

func init() { register(groupUse, newProveCommand) }

// qrCapacity is the most bytes in one QR code: version 40, with the least error correction.
const qrCapacity = 2953

type proveFlags struct {
	network   networkFlags
	stateIDs  []string
	minRound  uint64
	fromEpoch uint32
	out       proofOut
}

func newProveCommand() *cobra.Command {
	var f proveFlags
	cmd := &cobra.Command{
		Use:   "prove --network F --state-id HASH... --out BUNDLE",
		Short: "Prove up to 64 states at one round, in one compact file",
		Long: `Proves each state spent or unspent, all as of one round. The bundle that --out
writes is binary, and far smaller than a proof file for each state. "keelstone
verify" and "keelstone refresh" take it as they take a proof file.`,
		Example: `  keelstone prove --network net/network.json --state-id $FIRST --state-id $SECOND --out voucher.ksb`,
		RunE:    func(cmd *cobra.Command, _ []string) error { return f.run(cmd) },
	}
	f.network.add(cmd)
	f.out.add(cmd)
	cmd.Flags().StringSliceVar(&f.stateIDs, "state-id", nil, "a state's ID, a `hash` that spend prints (may be repeated, or a list with commas)")
	cmd.Flags().Uint64Var(&f.minRound, "min-round", 0, "take \"unspent\" only as of this `round` or later")
	f.network.addReading(cmd)
	cmd.Flags().Uint32Var(&f.fromEpoch, "from-epoch", 0, "leave out the handovers that lead to this `epoch`, for a reader who has them")
	require(cmd, "state-id")
	return cmd
}

func (f *proveFlags) run(cmd *cobra.Command) error {
	if len(f.stateIDs) < 1 || len(f.stateIDs) > proof.MaxBundleStates {
		return usagef("a bundle holds 1 to %d states, not %d", proof.MaxBundleStates, len(f.stateIDs))
	}
	ids := make([]proof.Hash, len(f.stateIDs))
	for i, text := range f.stateIDs {
		if err := ids[i].UnmarshalText([]byte(text)); err != nil {
			return usagef("--state-id: %v", err)
		}
	}
	_, c, err := f.network.connect()
	if err != nil {
		return err
	}
	defer c.Close()
	if err := f.out.check(); err != nil {
		return err
	}
	bundle, answers, err := c.Prove(cmd.Context(), ids, f.minRound)
	if err != nil {
		return err
	}
	bundle.Handovers = slices.DeleteFunc(bundle.Handovers, func(h proof.Handover) bool { return h.Epoch < f.fromEpoch })
	return saveBundle(cmd, f.out, bundle, answers)
}

// saveBundle writes a bundle, and prints what verify will print.
func saveBundle(cmd *cobra.Command, out proofOut, bundle *proof.Bundle, answers []proof.Answer) error {
	data, err := bundle.Encode()
	if err != nil {
		return err
	}
	if err := out.writeBytes(data); err != nil {
		return err
	}
	result := newBundleResult(answers, len(data))
	return emit(cmd, result, result.String())
}

// bundleResult is what prove prints, and verify after it.
type bundleResult struct {
	Outcome   string        `json:"outcome"`
	AsOfRound uint64        `json:"as_of_round"`
	Bytes     int           `json:"bytes"`
	States    []stateResult `json:"states"`
}

func newBundleResult(answers []proof.Answer, size int) bundleResult {
	result := bundleResult{Outcome: "bundle", AsOfRound: answers[0].AsOf, Bytes: size}
	for _, a := range answers {
		result.States = append(result.States, newAnswerResult(a, nil))
	}
	return result
}

func (r bundleResult) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "bundle: verified as of round %d, in %d bytes (a QR code holds %d)\n", r.AsOfRound, r.Bytes, qrCapacity)
	for _, s := range r.States {
		fmt.Fprintf(&text, "%s  %s", s.StateID, s.Outcome)
		if s.Payload != nil {
			fmt.Fprintf(&text, " in round %d, to %s", *s.Round, s.Payload)
		}
		text.WriteByte('\n')
	}
	return text.String()
}
