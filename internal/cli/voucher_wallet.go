package cli

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"keelstone.example/keelstone/proof"
	"keelstone.example/keelstone/voucher"
)

type voucherResult struct {
	voucher.Value
	Serial string     `json:"serial"`
	ID     proof.Hash `json:"id"`
	Locked bool       `json:"locked"`
}

func newVoucherResult(v voucher.Voucher) voucherResult {
	return voucherResult{v.Value, v.Serial.String(), v.ID, v.Locked}
}

func (r voucherResult) String() string {
	return fmt.Sprintf("a true voucher: %s\nserial %s\nThat does not show that it is unspent, or whose it is.", describeValue(r.Value), r.Serial)
}

func newBalanceCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "balance --network F --wallet DIR",
		Short: "Bring a wallet up to date with the network, and show what it has",
		Long: `Settles the payments that have ended, and adds up the vouchers that are free to spend.
A voucher is locked while a payment with it may still go through, which is for up to 60
rounds. With --json, "up_to_date" is false until then.`,
		Example: `  keelstone voucher balance --network net --wallet alice`,
	}
	return withWallet(cmd, func(w *voucher.Wallet, _ []string) error {
		open, damage, err := syncWallet(cmd, w)
		if err != nil {
			return fmt.Errorf("the balance is not known: %w", err)
		}
		balances, vouchers, seen := []voucher.Value{}, []voucherResult{}, map[voucher.Terms]bool{}
		for _, v := range w.Vouchers() {
			if vouchers = append(vouchers, newVoucherResult(v)); !seen[v.Terms] {
				seen[v.Terms], balances = true, append(balances, v.Of(w.Balance(v.Terms)))
			}
		}
		slices.SortFunc(balances, func(a, b voucher.Value) int {
			return cmp.Or(strings.Compare(a.Text, b.Text), bytes.Compare(a.Issuer[:], b.Issuer[:]), cmp.Compare(a.Lapses, b.Lapses))
		})
		var text strings.Builder
		for _, v := range balances {
			fmt.Fprintln(&text, describeValue(v))
		}
		if damage != nil {
			fmt.Fprintln(&text, "what is in the damaged records is left out")
		}
		if open > 0 {
			fmt.Fprintf(&text, "%d payments have yet to end, and their vouchers are left out\n", open)
		}
		result := map[string]any{"balances": balances, "vouchers": vouchers, "open_payments": open, "up_to_date": w.UpToDate()}
		return emitDespite(cmd, damage, result, cmp.Or(text.String(), "the wallet is empty"))
	})
}

func newExportVoucherCommand() *cobra.Command {
	var id proof.Hash
	var out proofOut
	cmd := &cobra.Command{
		Use:     "export --network F --wallet DIR --id ID --out FILE",
		Short:   "Write one voucher with the proofs of its history, for keelstone verify",
		Long:    `The file holds no secret, and gives its reader no way to spend the voucher.`,
		Example: `  keelstone voucher export --network net --wallet alice --id $ID --out voucher.bin`,
	}
	textFlag(cmd, &id, "id", "the voucher's `ID`, from balance --json")
	out.add(cmd)
	require(cmd, "id", "out")
	return withOldWallet(cmd, func(w *voucher.Wallet, _ []string) error {
		if err := out.check(); err != nil {
			return err
		}
		data, err := w.Export(cmd.Context(), id)
		if err == nil {
			err = out.writeBytes(data)
		}
		if err != nil {
			return err
		}
		return emit(cmd, map[string]int{"bytes": len(data)}, fmt.Sprintf("wrote %s", out))
	})
}

// verifyVoucher checks an exported voucher. Anyone can issue one, so it means nothing without an issuer to hold it to.
func verifyVoucher(network *proof.Network, data []byte, terms voucher.Terms) (fmt.Stringer, error) {
	if terms == (voucher.Terms{}) {
		return nil, errors.New("it is a voucher, and anyone can issue those: say which you expect with --terms")
	}
	v, err := voucher.Verify(proof.NewVerifier(network), terms.Issuer, data)
	if err == nil && v.Terms != terms {
		err = fmt.Errorf("it is on other terms: %s", describeValue(v.Value))
	}
	return newVoucherResult(v), err
}
