package cli

import (
	"errors"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"keelstone.example/keelstone/client"
)

const datesHelp = `A and B may be dates, such as 2030-05-01 or 2030-05-01T18:30+02:00. Each means the
last round at that moment, in UTC if it has no offset. A day alone is its first
moment, so --from 2030-05-01 --to 2030-06-01 is all of May.`

// roundFlag is a round, given by its number or by a date.
type roundFlag struct {
	round uint64
	date  *time.Time
}

func (f *roundFlag) Type() string   { return "round" }
func (f *roundFlag) String() string { return strconv.FormatUint(f.round, 10) }

func (f *roundFlag) Set(text string) error {
	text = strings.TrimSpace(text)
	if strings.LastIndexAny(text, "-/.:") <= 0 {
		f.date = nil
		return wholeNumber{roundNumber{f}}.Set(text)
	}
	for _, clock := range []string{"", "T15:04", "T15:04Z07:00", "T15:04:05", "T15:04:05Z07:00"} {
		if date, err := time.Parse(time.DateOnly+clock, strings.Replace(strings.ToUpper(text), " ", "T", 1)); err == nil {
			*f = roundFlag{date: &date}
			return nil
		}
	}
	return errors.New("give a round's number, or a date such as 2030-05-01 or 2030-05-01T18:30+02:00")
}

// roundNumber is a roundFlag that takes only numbers, as pflag reads them.
type roundNumber struct{ *roundFlag }

func (n roundNumber) Set(text string) (err error) {
	n.round, err = strconv.ParseUint(text, 0, 64)
	return err
}

// spanFlags name two rounds.
type spanFlags struct{ from, to roundFlag }

func (f *spanFlags) add(cmd *cobra.Command) {
	cmd.Flags().Var(&f.from, "from", "the earlier `round`, or a date")
	cmd.Flags().Var(&f.to, "to", "the later `round`, or a date")
}

func (f *spanFlags) check(cmd *cobra.Command) error {
	if !cmd.Flags().Changed("from") || !cmd.Flags().Changed("to") {
		return usagef("give both --from and --to; `keelstone status` shows the newest round")
	}
	return f.checkOrder()
}

// checkOrder cannot compare a date with a number, so resolve calls it again.
func (f *spanFlags) checkOrder() error {
	switch from, to := f.from, f.to; {
	case from.date == nil && to.date == nil && from.round > to.round:
		return usagef("--from %d is later than --to %d", from.round, to.round)
	case from.date != nil && to.date != nil && from.date.After(*to.date):
		return usagef("the date of --from is later than that of --to")
	}
	return nil
}

// resolve turns dates into rounds, and says which.
func (f *spanFlags) resolve(cmd *cobra.Command, roundAt func(time.Time) (uint64, error)) error {
	if err := f.checkOrder(); err != nil {
		return err
	}
	for _, end := range []*roundFlag{&f.from, &f.to} {
		if end.date == nil {
			continue
		}
		round, err := roundAt(*end.date)
		if err != nil {
			return err
		}
		cmd.PrintErrf("%s is round %d\n", end.date.Format(time.RFC3339), round)
		*end = roundFlag{round: round}
	}
	return f.checkOrder()
}

func (f *spanFlags) resolveOnline(cmd *cobra.Command, c *client.Client) error {
	return f.resolve(cmd, func(at time.Time) (uint64, error) {
		found, err := c.RoundAt(cmd.Context(), at)
		return found.Round, err
	})
}
