package cli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/voucher"
)

// tradeFlags are what both parties to a sale must agree on.
type tradeFlags struct{ price, goods voucher.Value }

func (f *tradeFlags) add(cmd *cobra.Command) {
	cmd.Flags().Var(termsFile{&f.price.Terms}, "terms", "the `file` with the price's terms, from issue --json")
	cmd.Flags().Uint64Var(&f.price.Amount, "amount", 0, "the `price`")
	cmd.Flags().Var(termsFile{&f.goods.Terms}, "goods", "in a resale, the `file` with the terms of the vouchers that are sold")
	cmd.Flags().Uint64Var(&f.goods.Amount, "goods-amount", 0, "and their `amount`")
	require(cmd, "terms", "amount")
	cmd.MarkFlagsRequiredTogether("goods", "goods-amount")
}

func newCollectCommand() *cobra.Command {
	var f tradeFlags
	var account, path string
	cmd := &cobra.Command{
		Use:   "collect --network F --wallet DIR --terms FILE --amount A --invoice FILE",
		Short: "Make an invoice, and take its payment",
		Long: `Writes an invoice to a file, for the payer. Then it reads the payment, as one line on
standard input, and waits for the network. Release the goods only if it exits with 0.
An invoice can be paid for about a minute, or 50 rounds if that is longer.

With --account, the price goes to that account with the issuer, and the payment is the
report for its books. Otherwise the vouchers come into this wallet. With --goods, the
payer gets vouchers from this wallet in the same deal.

A sale ends with its command. If that is killed, or exits with 6, run "balance" after
a minute and 60 rounds have both passed: the sale is then paid in full, and in
"reports", or not at all.

Exit codes: 0 paid, 4 nothing was paid, 5 lapsed or too few goods, 6 not settled.`,
		Example: `  keelstone voucher collect --network net --wallet till --terms euro.json --amount 370 \
    --account "shop 7" --invoice invoice.txt`,
	}
	f.add(cmd)
	cmd.Flags().StringVar(&account, "account", "", "be paid to this `name` with the issuer")
	cmd.Flags().StringVar(&path, "invoice", "", "write the invoice to this `file`")
	require(cmd, "invoice")
	cmd.MarkFlagsMutuallyExclusive("account", "goods")
	return withWallet(cmd, func(w *voucher.Wallet, _ []string) error {
		ctx := cmd.Context()
		sale, err := f.begin(cmd, w, account)
		if err != nil {
			return err
		}
		defer sale.Cancel()
		if err := proofOut(path).check(); err != nil {
			return err
		}
		input := openInput(cmd) // before anyone can have a payment to paste
		defer input.restore()
		if err := proofOut(path).writeBytes([]byte(messageText.EncodeToString(sale.Invoice()) + "\n")); err != nil {
			return err
		}
		warn(cmd, "wrote %s; waiting for the payment on standard input", path)
		line, err := input.read(ctx, oneLine)
		if err != nil {
			return err
		}
		payment, err := parseMessage("a payment", line)
		if err == nil {
			err = sale.Collect(ctx, payment)
		}
		if err != nil {
			return err
		}
		result := map[string]string{"outcome": "paid", "sale": sale.ID(), "payment": messageText.EncodeToString(payment)}
		return emitOnce(cmd, result, "paid: "+describeValue(f.price))
	})
}

func (f *tradeFlags) begin(cmd *cobra.Command, w *voucher.Wallet, account string) (*voucher.Sale, error) {
	switch ctx := cmd.Context(); {
	case cmd.Flags().Changed("account"):
		return w.InvoiceTo(ctx, f.price, account)
	case cmd.Flags().Changed("goods"):
		if _, _, err := syncWallet(cmd, w); err != nil {
			return nil, err
		}
		return w.Offer(ctx, f.goods, f.price)
	default:
		return w.Invoice(ctx, f.price)
	}
}

func newPayCommand() *cobra.Command {
	var f tradeFlags
	var wait bool
	var account string
	cmd := &cobra.Command{
		Use:   "pay --network F --wallet DIR --terms FILE --amount A INVOICE",
		Short: "Sign the payment of an invoice file",
		Long: `Prints the payment as one line, for the payee's "collect". It signs only if the invoice
asks for just this price, and offers just these goods. Running it again gives the same
payment, so an invoice is never paid twice.

Once the payee has the payment, run it again with --wait to learn how it ended.

Exit codes: 0 signed, or with --wait paid; 3 another device may have paid it, 4 nothing
was paid (ask for a new invoice), 5 lapsed or not enough vouchers, 6 not settled.`,
		Example: `  keelstone voucher pay --network net --wallet alice --terms euro.json --amount 370 invoice.txt`,
		Args:    cobra.ExactArgs(1),
	}
	f.add(cmd)
	cmd.Flags().StringVar(&account, "account", "", "sign only if the price goes to this `name` with the issuer, such as a group of gates")
	cmd.Flags().BoolVar(&wait, "wait", false, "wait until the payment has gone through, or never can")
	return withOldWallet(cmd, func(w *voucher.Wallet, args []string) error {
		ctx := cmd.Context()
		invoice, err := f.readInvoice(args[0])
		if err != nil {
			return err
		}
		if cmd.Flags().Changed("account") && invoice.Account() != account {
			return fmt.Errorf("the invoice is for the account %q, which is not your --account", invoice.Account())
		}
		payment, err := w.Sign(ctx, invoice)
		if errors.Is(err, voucher.ErrFunds) { // the last payment's change may be waiting
			if _, _, err = syncWallet(cmd, w); err == nil {
				payment, err = w.Sign(ctx, invoice)
			}
		}
		if err == nil && wait {
			err = w.Await(ctx, payment)
		}
		if err != nil {
			return err
		}
		line := messageText.EncodeToString(payment)
		if wait {
			return emit(cmd, map[string]string{"outcome": "paid", "payment": line}, "paid: "+describeValue(f.price))
		}
		return emit(cmd, map[string]string{"outcome": "signed", "payment": line}, line)
	})
}

func (f *tradeFlags) readInvoice(path string) (*voucher.Invoice, error) {
	text, err := config.ReadText(path)
	if err != nil {
		return nil, err
	}
	data, err := parseMessage("an invoice", string(text))
	if err != nil {
		return nil, err
	}
	invoice, err := voucher.ParseInvoice(data)
	switch {
	case err != nil:
		return nil, err
	case invoice.Price() != f.price:
		return nil, fmt.Errorf("the invoice asks for %s, which is not your --terms and --amount", describeValue(invoice.Price()))
	case invoice.Goods() != f.goods:
		return nil, fmt.Errorf("the invoice offers %s, which is not your --goods and --goods-amount", describeValue(invoice.Goods()))
	}
	return invoice, nil
}
