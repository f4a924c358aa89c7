package cli

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/proof"
	"keelstone.example/keelstone/voucher"
)

func newTakeBackCommand() *cobra.Command {
	var path string
	cmd := &cobra.Command{
		Use:   "take-back --network F --wallet DIR --links FILE",
		Short: "Cancel the links in a file that nobody has claimed",
		Long: `It takes every link on every line, and does nothing if a line has none. Each link takes
one lookup, and a live one a spend too, at the token's rate. Running it again is safe:
it goes on where it stopped, as after the day's quota, and gives the same counts.
With --json, "claimed" lists the serials that wallets have.

Exit codes: 0 each link is taken back or claimed, 6 some are not settled (run it again).`,
		Example: `  keelstone voucher take-back --network net --wallet bank --links links.txt`,
	}
	cmd.Flags().StringVar(&path, "links", "", "a `file` with one link a line")
	require(cmd, "links")
	return withWallet(cmd, func(w *voucher.Wallet, _ []string) error {
		var links []listedLink
		for link, err := range readLinks(path) {
			if err != nil {
				return err
			}
			links = append(links, link)
		}
		if len(links) == 0 { // as a failed export leaves it
			return fmt.Errorf("%s has no link", path)
		}
		done, err := readSettledLinks(inWallet(cmd, "settled-links"), w.Issuer())
		if err != nil {
			warn(cmd, "every link must be looked up again: %v", err)
		}
		failure := takeBack(cmd, w, links, done)
		result := struct {
			TakenBack int      `json:"taken_back"`
			Claimed   []string `json:"claimed"`
		}{Claimed: []string{}}
		for _, link := range links {
			if done.has(link, linkTakenBack) {
				result.TakenBack++
			} else if done.has(link, linkClaimed) {
				result.Claimed = append(result.Claimed, link.Serial.String())
			}
		}
		text := fmt.Sprintf("%d links are taken back, and %d had been claimed", result.TakenBack, len(result.Claimed))
		if failure != nil {
			return fmt.Errorf("%s, %w; %s, of %d", path, failure, text, len(links))
		}
		return emit(cmd, result, text)
	})
}

// takeBack works through the links that are not settled, in steps of about stepTime, so that a kill loses little.
// It goes on past a link that fails, and ends at a step that settles nothing: the quota is used up, or the network is down.
func takeBack(cmd *cobra.Command, w *voucher.Wallet, links []listedLink, done *settledLinks) (failure error) {
	const firstStep, largestStep, stepTime = 256, 20_000, 10 * time.Second
	var left []listedLink
	for _, link := range links {
		if !done.has(link, linkTakenBack) && !done.has(link, linkClaimed) {
			left = append(left, link)
		}
	}
	// A dead shard's links gather at the head of what is left. Mixed, no step has only those while others wait.
	rand.Shuffle(len(left), func(i, j int) { left[i], left[j] = left[j], left[i] })
	shown := newProgress(cmd)
	defer shown.clear()
	for size := firstStep; len(left) > 0; {
		began, some := time.Now(), left[:min(size, len(left))]
		limited, unsettled, err := takeStep(cmd.Context(), w, some, done)
		if err := done.save(); err != nil {
			warn(cmd, "a later run will look these links up again: %v", err)
		}
		if unsettled == len(some) {
			return cmp.Or(err, failure)
		}
		if unsettled > len(limited) || !errors.Is(err, voucher.ErrUnsettled) {
			failure = cmp.Or(failure, err)
		}
		if left = left[len(some)-len(limited):]; len(limited) > 0 {
			copy(left, limited)
			size = max(1, min(size/2, len(some)-len(limited)))
		} else if time.Since(began) < stepTime {
			size = min(2*size, largestStep)
		}
		shown.step("taking links back", 1-float64(len(left))/float64(len(links)))
	}
	return failure
}

// takeStep returns the links that only the token's limits have held up, how many are unsettled in all, and the worst failure.
func takeStep(ctx context.Context, w *voucher.Wallet, some []listedLink, done *settledLinks) (limited []listedLink, unsettled int, failure error) {
	links := make([]*voucher.Link, len(some))
	for i, link := range some {
		links[i] = link.Link
	}
	var limit error
	for i, err := range w.TakeBack(ctx, links...) {
		placed := fmt.Errorf("line %d: %w", some[i].line, err)
		if errors.Is(err, voucher.ErrUnsettled) {
			unsettled++
		}
		switch {
		case err == nil:
			done.add(some[i], linkTakenBack)
		case errors.Is(err, voucher.ErrClaimed):
			done.add(some[i], linkClaimed)
		case errors.Is(err, client.ErrRateLimited):
			limited, limit = append(limited, some[i]), cmp.Or(limit, placed)
		default:
			failure = cmp.Or(failure, placed)
		}
	}
	return limited, unsettled, cmp.Or(failure, limit)
}

const linkTakenBack, linkClaimed = "taken back", "claimed"

// settledLinks are the outcomes that take-back has had proofs of, which never change. Each is a line in a file, with a hash of
// the wallet, the link and the outcome. So a line that is damaged or lost only costs a lookup, and the file needs no sync.
type settledLinks struct {
	path    string
	wallet  proof.Owner // which differs on each network
	known   map[string]bool
	unsaved []byte
}

func readSettledLinks(path string, wallet proof.Owner) (*settledLinks, error) {
	s := &settledLinks{path: path, wallet: wallet, known: map[string]bool{}}
	text, err := os.ReadFile(path)
	for line := range strings.FieldsSeq(string(text)) {
		s.known[line] = true
	}
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return s, err
}

func (s *settledLinks) entry(link listedLink, outcome string) string {
	return fmt.Sprintf("%.16x", sha256.Sum256(fmt.Appendf(nil, "%v %s: %s", s.wallet, outcome, link.text)))
}

func (s *settledLinks) has(link listedLink, outcome string) bool {
	return s.known[s.entry(link, outcome)]
}

func (s *settledLinks) add(link listedLink, outcome string) {
	entry := s.entry(link, outcome)
	s.known[entry] = true
	s.unsaved = append(append(s.unsaved, '\n'), entry...)
}

func (s *settledLinks) save() error {
	file, err := os.OpenFile(s.path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(s.unsaved)
	s.unsaved = nil
	return errors.Join(err, file.Close())
}
