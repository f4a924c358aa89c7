package cli

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"keelstone.example/keelstone/voucher"
)

func newRedeemCommand() *cobra.Command {
	var terms voucher.Terms
	var account string
	cmd := &cobra.Command{
		Use:   "redeem --network F --wallet DIR --terms FILE --account NAME",
		Short: "Pay a wallet's vouchers to an account with their issuer",
		Long: `Ends all the wallet's vouchers on these terms. Do it before they lapse, and then give
the issuer the file from "reports". If it is interrupted, run it again.`,
		Example: `  keelstone voucher redeem --network net --wallet till --terms euro.json --account "shop 7"`,
	}
	cmd.Flags().Var(termsFile{&terms}, "terms", "the `file` with the vouchers' terms, from issue --json")
	cmd.Flags().StringVar(&account, "account", "", "the `name` to be credited")
	require(cmd, "terms", "account")
	return withOldWallet(cmd, func(w *voucher.Wallet, _ []string) error {
		_, damage, err := syncWallet(cmd, w)
		if err != nil {
			return err
		}
		reports, err := w.Redeem(cmd.Context(), terms, account)
		if err != nil && len(reports) > 0 {
			return fmt.Errorf("made %s, but did not finish: %w", english.Plural(len(reports), "report", ""), err)
		}
		if err != nil {
			return err
		}
		if slices.ContainsFunc(w.Vouchers(), func(v voucher.Voucher) bool { return v.Terms == terms }) {
			return fmt.Errorf("%w: some vouchers are locked by an earlier payment, for up to a minute or 60 rounds, whichever is longer", voucher.ErrUnsettled)
		}
		return emitDespite(cmd, damage, map[string]any{"reports": len(reports)}, fmt.Sprintf("made %d reports", len(reports)))
	})
}

func newReportsCommand() *cobra.Command {
	var out proofOut
	cmd := &cobra.Command{
		Use:   "reports --network F --wallet DIR --out FILE",
		Short: "Write a wallet's payments to accounts, for their issuer's books",
		Long: `Settles the payments that have ended, and writes one report a line. It writes them all
each time, as the books count a repeat only once. If FILE already has reports it keeps
them, since it may be their last copy, and adds the others.`,
		Example: `  keelstone voucher reports --network net --wallet till --out shop-7.txt`,
	}
	out.add(cmd)
	cmd.Flags().Lookup("out").Usage = "write the reports to this `file`"
	require(cmd, "out")
	return withOldWallet(cmd, func(w *voucher.Wallet, _ []string) error {
		if _, err := out.replaced(); err != nil {
			return err
		}
		open, damage, err := syncWallet(cmd, w)
		if err != nil {
			return err
		}
		receipts, err := w.Receipts(cmd.Context())
		if err != nil {
			return err
		}
		var reports []string
		for _, r := range receipts {
			if r.Paid && r.RedeemedFor != "" {
				reports = append(reports, messageText.EncodeToString(r.Payment))
			}
		}
		kept, err := addReports(out, reports)
		if err != nil {
			return err
		}
		text := fmt.Sprintf("wrote %s to %s", english.Plural(len(reports), "report", ""), out)
		if kept > 0 {
			text += fmt.Sprintf(", and kept %d there that this wallet does not have", kept)
		}
		return emitDespite(cmd, damage, map[string]any{"reports": len(reports), "kept": kept, "open_payments": open},
			fmt.Sprintf("%s; %s not settled yet", text, english.Plural(open, "payment", "")))
	})
}

// addReports writes reports after those that the file has, and counts the others there. A wallet that
// was restored, or another till's, lacks some sales, and nothing shows that the issuer has had those.
func addReports(out proofOut, reports []string) (kept int, err error) {
	unlock, err := out.lock()
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, unlock()) }()
	text, err := out.replaced()
	if err != nil {
		return 0, err
	}
	others := map[string]bool{}
	for _, report := range reportText.FindAll(text, -1) {
		others[string(report)] = true
	}
	if len(others) == 0 {
		text = nil
	} else if !bytes.HasSuffix(text, []byte("\n")) {
		text = append(text, '\n')
	}
	for _, report := range reports {
		if !others[report] {
			text = append(append(text, report...), '\n')
		}
		delete(others, report)
	}
	return len(others), out.writeBytes(text)
}

func newBooksCommand() *cobra.Command {
	var out proofOut
	cmd := &cobra.Command{
		Use:   "books --network F --wallet DIR --out FILE REPORTS...",
		Short: "Check shops' reports, and write what the issuer owes as CSV",
		Long: `Checks each report against the network and the issuer's wallet. The table has one row
for each sale, however often it was reported, and one for each line that is not credited.
It keeps nothing, so give it all the reports so far. It prints each account's total.

Exit codes: 0 every report is judged, 1 some could not be read (the table has the rest),
6 some could not be checked yet (run it again).`,
		Example: `  keelstone voucher books --network net --wallet bank --out books.csv shop-7.txt shop-8.txt`,
		Args:    cobra.MinimumNArgs(1),
	}
	out.add(cmd)
	cmd.Flags().Lookup("out").Usage = "write the table to this `file`"
	require(cmd, "out")
	return withIssuersWallet(cmd, func(w *voucher.Wallet, paths []string) error {
		if err := out.check(); err != nil {
			return err
		}
		// One shop's bad line must not hold up the others' money, so it gets a row like any false report.
		var read reportFiles
		for _, path := range paths {
			if err := read.add(path); err != nil {
				return err
			}
		}
		reports, places := read.reports, read.places
		shown := newProgress(cmd)
		entries, err := w.Books(cmd.Context(), reports, func(done int) { shown.step("checking reports", float64(done)/float64(len(reports))) })
		if shown.clear(); err != nil {
			return err
		}
		if err := out.writeBytes(booksTable(entries, places)); err != nil {
			return err
		}
		return reportBooks(cmd, entries, read.unreadable(entries), string(out))
	})
}

func booksTable(entries []voucher.Entry, places []string) []byte {
	rows := [][]string{{"report", "key", "time", "account", "text", "lapses", "owed", "late", "unissued", "serials", "sale", "problem"}}
	for i, e := range entries {
		if e.Repeat {
			continue
		}
		row := make([]string, len(rows[0]))
		if row[0] = asText(places[i]); e.Err != nil {
			row[len(row)-1] = asText(strings.ReplaceAll(e.Err.Error(), "\n", "; "))
		}
		if !e.Key.IsZero() {
			var serials []string
			for _, part := range e.Parts {
				serials = append(serials, fmt.Sprintf("%v:%d", part.Serial, part.Amount))
			}
			number := func(n uint64) string { return strconv.FormatUint(n, 10) }
			copy(row[1:], []string{
				e.Key.String(), e.Time.UTC().Format(time.RFC3339), asText(e.Account), asText(e.Text), strconv.FormatInt(e.Lapses, 10),
				number(e.Amount), number(e.Late), number(e.Unissued), strings.Join(serials, " "), e.Sale,
			})
		}
		rows = append(rows, row)
	}
	var table bytes.Buffer
	_ = csv.NewWriter(&table).WriteAll(rows) // a buffer takes everything
	return table.Bytes()
}

// asText keeps a spreadsheet from running a cell as a formula. Shops choose their accounts' names.
func asText(cell string) string {
	if strings.IndexAny(strings.TrimSpace(cell), "=+-@") == 0 {
		return "'" + cell
	}
	return cell
}

func reportBooks(cmd *cobra.Command, entries []voucher.Entry, unreadable error, path string) error {
	type total struct {
		Account string `json:"account"`
		voucher.Value
	}
	result := struct {
		Owed      []total `json:"owed"`
		Sales     int     `json:"sales"`
		Refused   int     `json:"refused"`
		Unsettled int     `json:"unsettled"`
		Error     string  `json:"error,omitempty"`
	}{Owed: []total{}}
	owed := map[string]total{}
	for _, e := range entries {
		switch {
		case e.Repeat:
			continue
		case errors.Is(e.Err, voucher.ErrUnsettled):
			result.Unsettled++
		case e.Err != nil:
			result.Refused++
		default:
			result.Sales++
		}
		if key := fmt.Sprintf("%q %q %d", e.Account, e.Text, e.Lapses); e.Amount > 0 {
			owed[key] = total{e.Account, e.Of(owed[key].Amount + e.Amount)}
		}
	}
	var text strings.Builder
	for _, key := range slices.Sorted(maps.Keys(owed)) {
		result.Owed = append(result.Owed, owed[key])
		fmt.Fprintf(&text, "%q is owed %d of %q\n", owed[key].Account, owed[key].Amount, owed[key].Text)
	}
	fmt.Fprintf(&text, "wrote %s: %s credited in full, %s refused in whole or part, %d not checked yet",
		path, english.Plural(result.Sales, "sale", ""), english.Plural(result.Refused, "report", ""), result.Unsettled)
	var code error
	if unreadable != nil {
		warn(cmd, "%v", unreadable)
		result.Error, code = unreadable.Error(), exitCode(1)
	}
	if result.Unsettled > 0 {
		code = voucherExits[0].code
	}
	return errors.Join(emit(cmd, result, text.String()), code)
}
