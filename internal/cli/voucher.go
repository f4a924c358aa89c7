package cli

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/voucher"
)

func init() {
	register(groupUse, func() *cobra.Command {
		group := newGroupCommand("voucher", "Issue, claim, pay with and account for vouchers",
			newIssueCommand(), newTermsCommand(), newClaimCommand(), newTakeBackCommand(), newBalanceCommand(), newExportVoucherCommand(),
			newCollectCommand(), newPayCommand(), newRedeemCommand(), newReportsCommand(), newBooksCommand(),
			newRequestPassCommand(), newGrantPassCommand(), newAdmitCommand())
		refuseRepeats(group, "links", "list")
		return group
	})
}

// The exit codes of voucher commands are those of the nearest outcomes of a spend.
var voucherExits = []struct {
	kind    error
	outcome string
	code    exitCode
}{
	{voucher.ErrUnsettled, "unsettled", 6}, {voucher.ErrClaimed, "used", 3}, {voucher.ErrUsed, "used", 3}, {voucher.ErrClosed, "closed", 3},
	{voucher.ErrAborted, "aborted", 4}, {voucher.ErrLapsed, "lapsed", 5}, {voucher.ErrFunds, "not_enough", 5},
}

// withWallet gives cmd its --network and --wallet flags, and runs work on that wallet.
func withWallet(cmd *cobra.Command, work func(w *voucher.Wallet, args []string) error) *cobra.Command {
	network := networkFlags{patient: true}
	network.add(cmd)
	dir := cmd.Flags().String("wallet", "", "the wallet's `folder`, which is made if it is missing")
	require(cmd, "wallet")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		_, c, err := network.connect()
		if err != nil {
			return err
		}
		defer c.Close()
		seed, err := walletSeed(*dir)
		if err != nil {
			return err
		}
		w, err := voucher.Open(cmd.Context(), voucher.Config{Client: c, Seed: seed, Store: voucher.Folder(filepath.Join(*dir, "store"))})
		if err != nil {
			return err
		}
		return reportOutcome(cmd, work(w, args))
	}
	return cmd
}

// withOldWallet is withWallet for work that a new wallet cannot do. There a mistyped folder would pass for one with no sales, or no debts.
func withOldWallet(cmd *cobra.Command, work func(w *voucher.Wallet, args []string) error) *cobra.Command {
	run := withWallet(cmd, work).RunE
	cmd.Flags().Lookup("wallet").Usage = "the wallet's `folder`"
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if path := inWallet(cmd, "seed"); !config.Exists(path) {
			return fmt.Errorf("%s is missing: check --wallet, or put back your copy of the wallet's seed and store", path)
		}
		return run(cmd, args)
	}
	return cmd
}

func inWallet(cmd *cobra.Command, name string) string {
	return filepath.Join(cmd.Flags().Lookup("wallet").Value.String(), name)
}

// withIssuersWallet is withOldWallet for work that needs the books. With the seed alone, every true voucher would be called unissued.
func withIssuersWallet(cmd *cobra.Command, work func(w *voucher.Wallet, args []string) error) *cobra.Command {
	return withOldWallet(cmd, func(w *voucher.Wallet, args []string) error {
		if path := inWallet(cmd, "store"); !config.Exists(path) {
			return fmt.Errorf("%s is missing, and it lists what was issued: check --wallet, or put your copy of it back", path)
		}
		return work(w, args)
	})
}

// syncWallet tells damage, which costs only the records that it names, from a failure that leaves the wallet unknown.
func syncWallet(cmd *cobra.Command, w *voucher.Wallet) (open int, damage, err error) {
	if open, err = w.Sync(cmd.Context()); !errors.Is(err, voucher.ErrDamaged) {
		return open, nil, err
	}
	damage = fmt.Errorf("%w\nThe rest of the wallet is used. Put back a sound copy of that file, or give it up by moving it out of the store", err)
	warn(cmd, "%v", damage)
	return open, damage, nil
}

// emitDespite prints the result of work that has left some of its input out, as standard error has said, and then fails.
func emitDespite(cmd *cobra.Command, problem error, result map[string]any, text string) error {
	if problem == nil {
		return emit(cmd, result, text)
	}
	result["error"] = problem.Error()
	return errors.Join(emit(cmd, result, text), exitCode(1))
}

// walletSeed makes a seed only for a new wallet. Beside a store, a new one would show an empty wallet in place of a lost one.
func walletSeed(dir string) (voucher.Seed, error) {
	path := filepath.Join(dir, "seed")
	if config.Exists(filepath.Join(dir, "store")) && !config.Exists(path) {
		return voucher.Seed{}, fmt.Errorf("%s is missing, and nothing else opens this wallet: put your copy of it back", path)
	}
	if !config.Exists(path) { // the seed is lost with any folder above it
		if err := cmp.Or(os.MkdirAll(dir, 0o700), disk.SyncPath(dir)); err != nil {
			return voucher.Seed{}, err
		}
	}
	return voucher.SeedFile(path)
}

// reportOutcome gives an error that a script can act on its own exit code.
func reportOutcome(cmd *cobra.Command, err error) error {
	for _, e := range voucherExits {
		if errors.Is(err, e.kind) {
			return errors.Join(emit(cmd, map[string]string{"outcome": e.outcome, "error": err.Error()}, err.Error()), e.code)
		}
	}
	return err
}

// emitOnce is emit for a success that no later run can repeat. Its exit code opens a gate or
// releases goods, so that must not turn into a failure because the output cannot be written.
func emitOnce(cmd *cobra.Command, result any, text string) error {
	broken := make(chan os.Signal, 1)
	signal.Notify(broken, syscall.SIGPIPE) // which would otherwise end the process
	defer signal.Stop(broken)
	if err := emit(cmd, result, text); err != nil {
		warn(cmd, "%s, though that could not be printed: %v", text, err)
	}
	return nil
}

// termsFile is a flag that names a file of terms, such as the output of issue --json.
type termsFile struct{ terms *voucher.Terms }

func (termsFile) Type() string   { return "file" }
func (termsFile) String() string { return "" }

func (f termsFile) Set(path string) error {
	var all termsFiles
	if *f.terms != (voucher.Terms{}) {
		all = termsFiles{*f.terms}
	}
	if err := all.Set(path); err != nil {
		return err
	}
	if len(slices.Compact(all)) > 1 {
		return errors.New("this command takes one kind of terms, and was given several")
	}
	*f.terms = all[0]
	return nil
}

// termsFiles is a flag that may be repeated, and whose files may each have several terms, one after another.
type termsFiles []voucher.Terms

func (*termsFiles) Type() string   { return "file" }
func (*termsFiles) String() string { return "" }

func (f *termsFiles) Set(path string) error {
	text, err := config.ReadText(path)
	if err != nil {
		return err
	}
	for objects := json.NewDecoder(bytes.NewReader(text)); ; {
		var terms voucher.Terms
		if err = objects.Decode(&terms); err == nil && terms.Issuer == (voucher.Terms{}).Issuer {
			err = errors.New(`it has no "issuer"`)
		}
		if err != nil {
			return fmt.Errorf(`%w; use what "keelstone voucher issue" or "keelstone voucher terms" prints with --json`, err)
		}
		if *f = append(*f, terms); len(bytes.TrimSpace(text[objects.InputOffset():])) == 0 {
			return nil
		}
	}
}

func describeValue(v voucher.Value) string {
	text := fmt.Sprintf("%d of %q, from %s", v.Amount, v.Text, v.Issuer)
	if v.Lapses != 0 {
		text += ", until " + time.Unix(v.Lapses, 0).UTC().Format(time.RFC3339)
	}
	return text
}

// Invoices, payments and reports are one line of text each.
var messageText = base64.RawURLEncoding

func parseMessage(what, line string) ([]byte, error) {
	data, err := messageText.DecodeString(strings.Join(strings.Fields(line), ""))
	if err != nil || len(data) == 0 {
		return nil, fmt.Errorf("%w: %s is one line of letters, digits, - and _", voucher.ErrMalformed, what)
	}
	return data, nil
}
