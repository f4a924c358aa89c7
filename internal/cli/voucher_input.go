package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"regexp"
	"strings"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/sys/terminal"
	"keelstone.example/keelstone/voucher"
)

// A voucher command uses all of its input, or names what it could not use and fails.
// Files come from spreadsheets and mail, so a line may have other columns, and several items.

// In base64url a link's magic is "S1NM", and a payment's "S1NQ".
var (
	wholeLink   = regexp.MustCompile(`keelstone:S1NM[\w-]*`)
	linkText    = regexp.MustCompile(`keelstone:S1NM|S1NM[\w-]{100}`) // also one that has lost its scheme
	reportText  = regexp.MustCompile(`\bS1NQ[\w-]{100,}`)
	messagePart = regexp.MustCompile(`S1NQ|[\w-]{60}`) // what is left of a report that was folded or cut
)

// lines yields those of a text that are not blank, with their numbers. A spreadsheet's empty row is blank too.
func lines(text []byte) iter.Seq2[int, string] {
	return func(yield func(int, string) bool) {
		number := 0
		for line := range strings.Lines(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(text))) {
			if number++; strings.TrimSpace(strings.Trim(line, ",;\" \t\n")) != "" && !yield(number, line) {
				return
			}
		}
	}
}

// listedLink is a link in a file.
type listedLink struct {
	*voucher.Link
	text string
	line int
}

// readLinks yields every link in a file. It ends with an error at a line that has none, or one that it cannot read.
func readLinks(path string) iter.Seq2[listedLink, error] {
	return func(yield func(listedLink, error) bool) {
		text, err := config.ReadText(path)
		if err != nil {
			yield(listedLink{}, err)
			return
		}
		for number, line := range lines(text) {
			links, err := linksIn(line)
			if err != nil {
				yield(listedLink{}, fmt.Errorf("%s, line %d: %w", path, number, err))
				return
			}
			for _, link := range links {
				if link.line = number; !yield(link, nil) {
					return
				}
			}
		}
	}
}

func linksIn(line string) (links []listedLink, err error) {
	link, err := voucher.ParseLink(line) // which may have spaces in it
	if err == nil {
		return []listedLink{{Link: link, text: strings.TrimSpace(line)}}, nil
	}
	texts := wholeLink.FindAllString(line, -1)
	if len(texts) == 0 || linkText.MatchString(wholeLink.ReplaceAllString(line, " ")) {
		return nil, err
	}
	for _, text := range texts {
		if link, err = voucher.ParseLink(text); err != nil {
			return nil, err
		}
		links = append(links, listedLink{Link: link, text: text})
	}
	return links, nil
}

// reportFiles has an item for each report in some files, and a nil one for each line with anything else but other columns.
type reportFiles struct {
	reports [][]byte
	places  []string
	// mayBeSale is false for words, such as a greeting, in a file that has reports too.
	mayBeSale []bool
}

func (f *reportFiles) add(path string) error {
	text, err := config.ReadText(path)
	if err != nil {
		return err
	}
	hasReports := reportText.Match(text)
	for number, line := range lines(text) {
		add := func(text string, mayBeSale bool) {
			report, _ := parseMessage("a report", text) // the books call nil malformed
			f.reports, f.places, f.mayBeSale = append(f.reports, report), append(f.places, fmt.Sprintf("%s:%d", path, number)), append(f.mayBeSale, mayBeSale)
		}
		reports := reportText.FindAllString(line, -1)
		if len(reports) == 0 {
			add(line, !hasReports || messagePart.MatchString(line))
			continue
		}
		for _, report := range reports {
			add(report, true)
		}
		if strings.Contains(reportText.ReplaceAllString(line, " "), "S1NQ") {
			add("", true)
		}
	}
	return nil
}

// unreadable names the places where a sale may have gone uncredited because its report could not be read.
func (f *reportFiles) unreadable(entries []voucher.Entry) error {
	var places []string
	for i, e := range entries {
		if f.mayBeSale[i] && errors.Is(e.Err, voucher.ErrMalformed) {
			places = append(places, f.places[i])
		}
	}
	if len(places) == 0 {
		return nil
	}
	return fmt.Errorf("could not read %s, which the table lists, from %s on: each report must be whole, on one line",
		english.Plural(len(places), "report", ""), places[0])
}

// input is a command's standard input. A terminal is made to take lines of any length, until restore is called.
type input struct {
	io.Reader
	restore func()
}

func openInput(cmd *cobra.Command) input {
	in := input{cmd.InOrStdin(), func() {}}
	if file, ok := in.Reader.(*os.File); ok {
		in.restore = terminal.TakeLongLines(file)
	}
	return in
}

// How much of the input read takes.
const oneLine, toTheEnd = true, false

// read returns the input's text, unless the command is interrupted first.
func (in input) read(ctx context.Context, line bool) (string, error) {
	var text []byte
	ended := make(chan error, 1)
	go func() {
		source := bufio.NewReader(transform.NewReader(in, unicode.BOMOverride(transform.Nop)))
		for len(text) <= 2*voucher.MaxSize {
			switch b, err := source.ReadByte(); {
			case errors.Is(err, io.EOF), b == terminal.EndOfInput, line && len(text) > 0 && (b == '\r' || b == '\n'):
				ended <- nil
				return
			case err != nil:
				ended <- fmt.Errorf("read standard input: %w", err)
				return
			case b > ' ' || len(text) > 0:
				text = append(text, b)
			}
		}
		ended <- fmt.Errorf("%w: standard input has more than any message", voucher.ErrTooLarge)
	}()
	select {
	case err := <-ended:
		return string(text), err
	case <-ctx.Done():
		return "", ctx.Err()
	}
}

func argumentOrInput(cmd *cobra.Command, argument string) (string, error) {
	if argument != "-" {
		return argument, nil
	}
	in := openInput(cmd)
	defer in.restore()
	return in.read(cmd.Context(), toTheEnd)
}

// singleValue is a flag for which a second value would silently drop the first.
type singleValue struct{ pflag.Value }

func (v singleValue) Set(s string) error {
	if first := v.String(); first != "" && first != s {
		return errors.New("it can be given only once")
	}
	return v.Value.Set(s)
}

// refuseRepeats makes some flags of a group's commands a singleValue.
func refuseRepeats(group *cobra.Command, names ...string) {
	for _, cmd := range group.Commands() {
		for _, name := range names {
			if f := cmd.Flags().Lookup(name); f != nil {
				f.Value = singleValue{f.Value}
			}
		}
	}
}
