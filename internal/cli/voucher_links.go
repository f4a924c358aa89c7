package cli

import (
	"bufio"
	"bytes"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"time"

	"github.com/spf13/cobra"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/voucher"
)

// order is what an issue has begun. It stands beside the file of links until that is whole.
type order struct {
	Version int           `json:"version"`
	Name    string        `json:"name"`
	Value   voucher.Value `json:"value"`
	Count   int           `json:"count"`
}

const orderSuffix = ".unfinished"

func newIssueCommand() *cobra.Command {
	o := order{Version: 1}
	var lapses time.Time
	var path string
	cmd := &cobra.Command{
		Use:   "issue --network F --wallet DIR --text T --amount A --count N --links FILE",
		Short: "Issue vouchers as links, which any wallet can claim once",
		Long: `Writes one link a line, to mail or to print as QR codes. Whoever reads a link can
claim it, so keep the file as you would cash. It needs no connection.

It never overwrites FILE. If it is interrupted, run the same command again: that
finishes the same batch. With --json it prints the terms that other commands take.`,
		Example: `  keelstone voucher issue --network net --wallet bank --text "EUR cents" --amount 500 \
    --count 1000 --links links.txt --json > euro.json`,
	}
	cmd.Flags().StringVar(&o.Value.Text, "text", "", "what the vouchers are for, in up to 80 bytes of `text`")
	cmd.Flags().Uint64Var(&o.Value.Amount, "amount", 0, "the `amount` of each")
	cmd.Flags().IntVar(&o.Count, "count", 0, "the `number` of links")
	cmd.Flags().StringVar(&path, "links", "", "write them to this new `file`")
	textFlag(cmd, &lapses, "lapses", "the `time` from which nobody takes them, such as 2030-01-31T23:00:00Z (default never)")
	require(cmd, "text", "amount", "count", "links")
	return withWallet(cmd, func(w *voucher.Wallet, _ []string) error {
		if o.Value.Issuer = w.Issuer(); !lapses.IsZero() {
			o.Value.Lapses = lapses.Unix()
		}
		if err := o.fill(cmd, w, path); err != nil {
			return err
		}
		result := struct {
			voucher.Value
			Count int    `json:"count"`
			Links string `json:"links"`
		}{o.Value, o.Count, path}
		return emit(cmd, result, fmt.Sprintf("wrote %d links to %s, each for %s", o.Count, path, describeValue(o.Value)))
	})
}

// fill issues the order, or finishes it. Its name is on disk before the books have the batch, so no kill issues two.
// The note is gone from the disk before it succeeds, or a power cut would give the next order these links.
func (o *order) fill(cmd *cobra.Command, w *voucher.Wallet, path string) error {
	if err := o.begin(path); err != nil {
		return err
	}
	note := path + orderSuffix
	batch, err := w.IssueLinks(cmd.Context(), o.Name, o.Value, o.Count)
	if errors.Is(err, voucher.ErrMalformed) || errors.Is(err, voucher.ErrTooLarge) || errors.Is(err, voucher.ErrLapsed) {
		return errors.Join(err, os.Remove(note)) // a mistake in the flags must not hold up the corrected command
	}
	if err != nil {
		return err
	}
	if config.Exists(path) {
		err = checkFirstLink(w, batch, path)
	} else {
		err = disk.CreatePath(path, 0o600, func(file io.Writer) error { return o.write(cmd, w, batch, file) })
	}
	if err == nil {
		err = removeDrafts(path)
	}
	if err == nil {
		err = os.Remove(note) // of two runs at once, this lets only one succeed
	}
	if err != nil {
		return err
	}
	if err := config.SyncDir(filepath.Dir(path)); err != nil {
		return errors.Join(err, o.writeNote(note)) // so that the next run finishes it
	}
	return nil
}

// begin names the order, as its note does if it has one.
func (o *order) begin(path string) error {
	// An earlier run may have failed to sync the note, or its removal.
	if err := config.SyncDir(filepath.Dir(path)); err != nil {
		return err
	}
	var begun order
	err := config.ReadJSON(path+orderSuffix, &begun)
	o.Name = begun.Name
	switch {
	case err == nil && begun != *o:
		return fmt.Errorf("%s was begun with %d links for %s: run that command again to finish it", path, begun.Count, describeValue(begun.Value))
	case errors.Is(err, fs.ErrNotExist) && config.Exists(path):
		return fmt.Errorf("%s exists, and may hold links that nobody has claimed: choose another file. If an earlier run wrote it, it is whole, and `keelstone voucher terms` prints its terms. After a power cut it may be one that you have mailed and deleted", path)
	case errors.Is(err, fs.ErrNotExist):
		o.Name = rand.Text()
		return o.writeNote(path + orderSuffix)
	}
	return err
}

func (o *order) writeNote(note string) error {
	return disk.CreatePath(note, 0o644, func(file io.Writer) error { return json.NewEncoder(file).Encode(o) })
}

// checkFirstLink makes sure that a file which stands beside a note is that order's.
func checkFirstLink(w *voucher.Wallet, batch voucher.LinkBatch, path string) error {
	text, err := config.ReadText(path)
	if err != nil {
		return err
	}
	for _, first := range w.Links(batch) {
		if bytes.HasPrefix(text, []byte(first)) {
			return nil
		}
		break
	}
	return fmt.Errorf("%s does not have the links of the order that was begun: move it away, and run this again", path)
}

// removeDrafts deletes what killed runs had written of a file, as those links are as good as the file's.
func removeDrafts(path string) error {
	folder, name := filepath.Dir(path), filepath.Base(path)
	isDraft := regexp.MustCompile(`^` + regexp.QuoteMeta(name) + `\.[A-Z2-7]{26}` + regexp.QuoteMeta(disk.TempSuffix) + `$`).MatchString
	entries, err := os.ReadDir(folder)
	for _, entry := range entries {
		if isDraft(entry.Name()) {
			err = errors.Join(err, os.Remove(filepath.Join(folder, entry.Name())))
		}
	}
	return err
}

func (o *order) write(cmd *cobra.Command, w *voucher.Wallet, batch voucher.LinkBatch, file io.Writer) error {
	lines, shown, written := bufio.NewWriter(file), newProgress(cmd), 0
	defer shown.clear()
	for _, link := range w.Links(batch) {
		if _, err := lines.WriteString(link + "\n"); err != nil || cmd.Context().Err() != nil {
			return errors.Join(err, cmd.Context().Err())
		}
		if written++; written%1000 == 0 {
			shown.step("writing links", float64(written)/float64(o.Count))
		}
	}
	return lines.Flush()
}

func newTermsCommand() *cobra.Command {
	var path string
	cmd := &cobra.Command{
		Use:   "terms --links FILE",
		Short: "Show the terms of the first link in a file",
		Long: `With --json it prints the terms that other commands take, as "issue" did. Anyone can
make a link with any text, so use a file of your own, or from an issuer that you trust.`,
		Example: `  keelstone voucher terms --links links.txt --json > euro.json`,
		RunE: func(cmd *cobra.Command, _ []string) error {
			for link, err := range readLinks(path) {
				if err != nil {
					return err
				}
				return emit(cmd, link.Value, describeValue(link.Value))
			}
			return fmt.Errorf("%s has no link", path)
		},
	}
	cmd.Flags().StringVar(&path, "links", "", "a `file` with one link a line")
	require(cmd, "links")
	return cmd
}

func newClaimCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "claim --network F --wallet DIR LINK",
		Short: "Move a link's voucher into a wallet",
		Long: `Give - as the link to read it from standard input, which other users of the machine
cannot see. Running it again is safe, and the wallet that was first is told "claimed"
each time.

Exit codes: 0 claimed, 3 another wallet was first or it was taken back, 5 lapsed,
6 not settled yet (run it again).`,
		Example: `  keelstone voucher claim --network net --wallet alice "$(head -1 links.txt)"`,
		Args:    cobra.ExactArgs(1),
	}
	return withWallet(cmd, func(w *voucher.Wallet, args []string) error {
		text, err := argumentOrInput(cmd, args[0])
		if err != nil {
			return err
		}
		link, err := voucher.ParseLink(text)
		if err != nil {
			return err
		}
		if err := w.Claim(cmd.Context(), link); err != nil {
			return err
		}
		result := struct {
			Outcome string `json:"outcome"`
			voucher.Value
			Serial string `json:"serial"`
		}{"claimed", link.Value, link.Serial.String()}
		return emit(cmd, result, "claimed "+describeValue(link.Value))
	})
}
