package bench

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	maxBurstTimes = 100
	maxUpload     = 1_000_000
	// minMeanGap bounds how many bursts or uploads a run has.
	minMeanGap = 50 * time.Millisecond
)

// Range is a value that is drawn evenly from Low to High each time it is needed.
type Range[T ~int64 | ~float64] struct{ Low, High T }

func (r Range[T]) draw(rng *rand.Rand) T { return r.Low + T(rng.Float64()*float64(r.High-r.Low)) }

func (r Range[T]) within(low, high T) bool { return low <= r.Low && r.Low <= r.High && r.High <= high }

// setter returns what reads a range that is written as LOW..HIGH, or as one value.
func (r *Range[T]) setter(parse func(string) (T, error)) func(string) error {
	return func(text string) error {
		low, high, both := strings.Cut(text, "..")
		if !both {
			high = low
		}
		var lowErr, highErr error
		r.Low, lowErr = parse(low)
		r.High, highErr = parse(high)
		if lowErr != nil || highErr != nil {
			return errors.New("it is not a value or a range, as in the example")
		}
		return nil
	}
}

func parseNumber(text string) (float64, error) { return strconv.ParseFloat(text, 64) }

// parseSettings reads NAME=VALUE,... and hands each value to its name's setter.
func parseSettings(text string, setters map[string]func(string) error) error {
	for setting := range strings.SplitSeq(text, ",") {
		name, value, _ := strings.Cut(setting, "=")
		set, known := setters[name]
		if !known {
			return fmt.Errorf("%q is not one of %v", name, slices.Sorted(maps.Keys(setters)))
		}
		if err := set(value); err != nil {
			return fmt.Errorf("%s: %w", setting, err)
		}
	}
	return nil
}

// Timing says when something happens: first At a time, or else after one Gap,
// and then again a Gap after each end. With no Gap it happens once.
type Timing struct {
	At  *Range[time.Duration]
	Gap Range[time.Duration]
}

// parse reads a timing and the other settings that go with it.
func (t *Timing) parse(text string, setters map[string]func(string) error) error {
	setters["gap"] = t.Gap.setter(time.ParseDuration)
	setters["at"] = func(value string) error {
		t.At = new(Range[time.Duration])
		return t.At.setter(time.ParseDuration)(value)
	}
	return parseSettings(text, setters)
}

func (t Timing) check(flag string, duration time.Duration) error {
	switch {
	case t.At == nil && t.Gap.High == 0:
		return fmt.Errorf("%s needs at= for once, or gap= to repeat", flag)
	case t.At != nil && !t.At.within(0, duration-1):
		return fmt.Errorf("%s: at= must be within --duration", flag)
	case !t.Gap.within(0, maxDuration) || t.Gap.High > 0 && t.Gap.Low+t.Gap.High < 2*minMeanGap:
		return fmt.Errorf("%s: gap= must be %v or more on average, such as 3s..10s", flag, minMeanGap)
	}
	return nil
}

// each calls happen with every start before end. It returns how long that one lasts.
func (t Timing) each(rng *rand.Rand, end time.Duration, happen func(at time.Duration) time.Duration) {
	at := t.Gap.draw(rng)
	if t.At != nil {
		at = t.At.draw(rng)
	}
	for at < end {
		at += happen(at) + t.Gap.draw(rng)
		if t.Gap.High == 0 {
			return
		}
	}
}

// Burst multiplies the rate for a while. A surge is a long one.
type Burst struct {
	Timing
	Times Range[float64]
	For   Range[time.Duration]
}

// ParseBurst reads a value of --burst.
func ParseBurst(text string) (b Burst, err error) {
	err = b.parse(text, map[string]func(string) error{"times": b.Times.setter(parseNumber), "for": b.For.setter(time.ParseDuration)})
	return b, err
}

func (b Burst) check(duration time.Duration) error {
	switch {
	case !b.Times.within(1, maxBurstTimes):
		return fmt.Errorf("--burst needs times= from 1 to %d", maxBurstTimes)
	case !b.For.within(0, maxDuration) || b.For.High == 0:
		return errors.New("--burst needs for=, such as 10s or 0s..500ms")
	}
	return b.Timing.check("--burst", duration)
}

// Upload is a terminal that sends many spends at once, on top of the rate.
type Upload struct {
	Timing
	Spends Range[float64]
}

// ParseUpload reads a value of --upload.
func ParseUpload(text string) (u Upload, err error) {
	err = u.parse(text, map[string]func(string) error{"spends": u.Spends.setter(parseNumber)})
	return u, err
}

func (u Upload) check(duration time.Duration) error {
	if !u.Spends.within(1, maxUpload) {
		return fmt.Errorf("--upload needs spends= from 1 to %d", maxUpload)
	}
	return u.Timing.check("--upload", duration)
}

// Amount is how many of one kind of read are sent.
type Amount struct {
	Share float64 // for each fresh spend of the rate, so it rises in a burst
	Rate  float64 // a second, steadily
}

func (a *Amount) set(text string) error {
	number, perSecond := strings.CutSuffix(text, "/s")
	value, err := parseNumber(number)
	if err != nil || !(value >= 0 && value <= maxRate) {
		return errors.New("give a share such as 0.1, or a rate such as 20000/s")
	}
	*a = Amount{Share: value}
	if perSecond {
		*a = Amount{Rate: value}
	}
	return nil
}

// Reads is the mix of requests that add no leaf.
type Reads struct{ Recent, Unspent, Old, Replay Amount }

var defaultReads = Reads{Recent: Amount{Share: 0.135}, Unspent: Amount{Share: 0.135}, Old: Amount{Share: 0.03}}

// ParseReads reads a value of --reads. A kind that it leaves out keeps its default.
func ParseReads(text string) (*Reads, error) {
	r := defaultReads
	return &r, parseSettings(text, map[string]func(string) error{
		"recent": r.Recent.set, "unspent": r.Unspent.set, "old": r.Old.set, "replay": r.Replay.set,
	})
}

// byKind gives replays as retries, which is what they are to the network.
func (r *Reads) byKind() map[kind]Amount {
	return map[kind]Amount{lookupRecent: r.Recent, lookupUnspent: r.Unspent, lookupOld: r.Old, retry: r.Replay}
}

// peakRate bounds the fresh spends and the reads of one second, uploads apart.
func (c Config) peakRate() (spends, reads float64) {
	spends = c.Rate
	for _, b := range c.Bursts {
		spends += c.Rate * (b.Times.High - 1)
	}
	for _, a := range c.reads().byKind() {
		reads += a.Share*spends + a.Rate
	}
	return spends, reads
}

func (c Config) reads() *Reads {
	if c.Reads == nil {
		return &defaultReads
	}
	return c.Reads
}

func (c Config) checkTraffic() error {
	for _, b := range c.Bursts {
		if err := b.check(c.Duration); err != nil {
			return err
		}
	}
	for _, u := range c.Uploads {
		if err := u.check(c.Duration); err != nil {
			return err
		}
	}
	if spends, reads := c.peakRate(); max(spends, reads) > maxRate {
		return fmt.Errorf("--burst and --reads may each come to at most %.0f requests a second", maxRate)
	}
	return nil
}
