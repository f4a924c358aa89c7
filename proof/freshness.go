package proof

import (
	"cmp"
	"fmt"
	"math"
	"time"
)

// MaxClockLead is how far ahead of a certifier's clock a header may be dated.
const MaxClockLead = 5 * time.Second

// Freshness says how old an "unspent" answer may be. A "spent" answer is true
// for ever. The zero value takes only a recent one.
type Freshness struct {
	MinRound uint64        // such as the highest round seen so far
	MaxAge   time.Duration // by the header's time; zero is Network.MaxAge, and AnyAge no limit
	Now      time.Time     // zero is time.Now()
}

// AnyAge is the MaxAge for a look at the past. The state may have been spent since.
const AnyAge = time.Duration(math.MaxInt64)

const leastMaxAge = 30 * time.Second

// MaxAge is how old an "unspent" may be by default: 30 s, or ten rounds if that is longer.
func (n *Network) MaxAge() time.Duration { return max(leastMaxAge, 10*n.RoundLength) }

// dating is what a verifier needs of its network to judge a round's age.
type dating struct {
	maxAge  time.Duration // by default
	genesis int64         // round 0's date
}

// CheckFresh returns an ErrStale if the round is too old, or its date does not tell its age.
func (c *Certified) CheckFresh(f Freshness) error { return f.check(c.checkpoint.Header, c.dating) }

// Check is Certified.CheckFresh for a bare header. It knows no network, so a zero MaxAge
// is 30 s, and it cannot tell a date that a round has inherited from the genesis.
func (f Freshness) Check(h Header) error { return f.check(h, dating{maxAge: leastMaxAge}) }

func (f Freshness) check(h Header, network dating) error {
	f.MaxAge = cmp.Or(f.MaxAge, network.maxAge)
	if h.Round < f.MinRound {
		return fmt.Errorf("%w: it is as of round %d, want round %d or later", ErrStale, h.Round, f.MinRound)
	}
	if f.MaxAge == AnyAge {
		return nil
	}
	// No certifier chose the genesis's date. If it lay ahead, every round until then has it too.
	if h.Time <= network.genesis {
		return fmt.Errorf("%w: round %d has the genesis's date, which does not tell its age", ErrStale, h.Round)
	}
	if f.Now.IsZero() {
		f.Now = time.Now()
	}
	date := time.UnixMilli(h.Time)
	if age := f.Now.Sub(date); age > f.MaxAge {
		return fmt.Errorf("%w: round %d is %v old, want at most %v", ErrStale, h.Round, age.Round(time.Millisecond), f.MaxAge)
	}
	if date.Sub(f.Now.Add(MaxClockLead)) > f.MaxAge {
		return fmt.Errorf("%w: round %d is dated %v ahead of this device's clock, so its age is unknown",
			ErrStale, h.Round, date.Sub(f.Now).Round(time.Millisecond))
	}
	return nil
}
