// Package bench puts open-loop load on a network and checks every answer.
//
// Planners decide what to send and when, and sign it a little ahead. Pacers
// send each request at its time, whether or not earlier ones were answered.
// The client verifies each proof, and a judge compares the answer with what
// bench itself knows. Tallies count the results.
//
// The invariants:
//
//   - A wait runs from a request's scheduled time, so a slow sender cannot hide a slow network.
//   - Every request ends in exactly one tally. One with no proof is an endless wait.
//   - The seed fixes the schedule and the mix. Keys and states are new on every run.
//   - Memory is bounded by maxInFlight, however much is offered.
package bench

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"time"

	"keelstone.example/keelstone/proof"
)

// The default mix, for each fresh spend unless it says otherwise.
const (
	retryShare = 0.02
	rivalShare = 0.01

	maxRivals         = 7 // of one hot state
	meanRivalDelay    = 150 * time.Millisecond
	maxRetryDelay     = 3 * time.Second
	busyShare         = 0.2 // of spends come from busyOwners, and of requests use the busiest 1% of connections
	busyOwners        = 16
	ratePerConnection = 37.5 // 4,000 terminals at 150,000 a second
)

// Bounds.
const (
	maxInFlight      = 4 << 20 // about 2 GB; 200,000 a second for 20 s
	maxCallsInFlight = 1 << 18 // each has a goroutine
	maxRate          = 10e6
	maxDuration      = 24 * time.Hour
	maxConnections   = 100_000
	maxExamples      = 10 // of wrong answers, in a report
)

// Config describes a run.
type Config struct {
	Network  *proof.Network
	Rate     float64 // fresh spends a second
	Duration time.Duration
	Seed     uint64
	// Connections defaults to one for every 37.5 spends a second, from 4 to 4,000.
	Connections int
	CallShare   float64   // of requests sent as single calls; the rest go on streams
	Start       time.Time // zero: as soon as everything is ready

	Bursts  []Burst
	Uploads []Upload
	Reads   *Reads // nil for the default mix

	Hostile      float64  // share of all spends; they come on top of Rate
	HostileKinds []string // default: all that the network allows
	PrefixBits   int      // shared by the kind "prefix"; default 12

	Unruly       float64  // share of the fresh spends whose clients do not wait quietly
	UnrulyHabits []string // default: all

	// P256Share is the share of owners whose keys are P-256.
	P256Share float64

	// PhoneShare of the requests each come from a new device. The connections carry the rest.
	PhoneShare    float64
	PhoneCarrier  string             // auto, the default, datagram or https
	PhoneFlood    int                // hostile datagrams for each sealed request
	PhonePatience time.Duration      // if set, a phone waits up to this long for a turn before a fresh spend
	PhoneKeptKeys float64            // share of the phones that have kept the gateways' keys
	PhoneMaker    ed25519.PrivateKey // signs a device token for each phone, if set

	History         io.Writer // gets JSON Lines, if set
	HistoryProofs   bool      // puts each proof in the history
	HistorySubtrees int       // keeps it to the states in so many of the first subtrees; 0 is all

	Progress func(string) // gets a line now and then, if set
}

// Check reports a setting that is out of range, by its flag's name.
func (c Config) Check() error {
	switch {
	case !(c.Rate > 0 && c.Rate <= maxRate):
		return fmt.Errorf("--rate must be above 0 and at most %.0f spends a second", maxRate)
	case c.Duration <= 0 || c.Duration > maxDuration:
		return errors.New("--duration must be above 0 and at most 24h, such as 30s or 10m")
	case c.count(c.Rate) == 0:
		return errors.New("that --rate and --duration would send nothing: raise one")
	case c.Connections < 0 || c.Connections > maxConnections:
		return fmt.Errorf("--connections must be from 1 to %d", maxConnections)
	case !(c.CallShare >= 0 && c.CallShare <= 1):
		return errors.New("--call-share must be from 0 to 1")
	case c.Connections == 1 && c.CallShare > 0 && c.CallShare < 1:
		return errors.New("calls and streams together need --connections 2 or more")
	case !(c.Hostile >= 0 && c.Hostile <= 0.9):
		return errors.New("--hostile must be from 0 to 0.9")
	case c.Hostile == 0 && len(c.HostileKinds) > 0:
		return errors.New("--hostile-kinds needs --hostile, such as --hostile 0.1")
	case !(c.P256Share >= 0 && c.P256Share <= 1):
		return errors.New("--p256-share must be from 0 to 1")
	case !(c.PhoneShare >= 0 && c.PhoneShare <= 1):
		return errors.New("--phone-share must be from 0 to 1")
	case c.PhoneShare == 0 && (c.PhoneCarrier != "" || c.PhoneFlood != 0):
		return errors.New("--phone-carrier and --phone-flood need --phone-share, such as --phone-share 0.8")
	case c.PhoneShare == 0 && (c.PhonePatience != 0 || c.PhoneKeptKeys != 0):
		return errors.New("--phone-patience and --phone-kept-keys need --phone-share, such as --phone-share 0.8")
	case c.PhonePatience < 0 || c.PhonePatience > time.Hour:
		return errors.New("--phone-patience must be at most 1h, such as 5m")
	case !(c.PhoneKeptKeys >= 0 && c.PhoneKeptKeys <= 1):
		return errors.New("--phone-kept-keys must be from 0 to 1")
	case c.PhoneFlood < 0 || c.PhoneFlood > 1000:
		return errors.New("--phone-flood must be from 0 to 1000")
	case !(c.Unruly >= 0 && c.Unruly <= 1):
		return errors.New("--unruly must be from 0 to 1")
	case c.Unruly == 0 && len(c.UnrulyHabits) > 0:
		return errors.New("--unruly-habits needs --unruly, such as --unruly 0.2")
	case c.HistorySubtrees < 0 || c.HistorySubtrees > proof.Subtrees:
		return fmt.Errorf("--history-subtrees must be from 1 to %d", proof.Subtrees)
	case c.PrefixBits < 0 || c.PrefixBits > 24:
		return errors.New("--hostile-prefix-bits must be from 1 to 24")
	}
	return cmp.Or(
		c.checkTraffic(),
		checkChoices("--hostile-kinds", c.HostileKinds, kindNames[firstHostile:firstUnruly]),
		checkChoices("--phone-carrier", []string{cmp.Or(c.PhoneCarrier, "auto")}, slices.Sorted(maps.Keys(phoneCarriers))),
		checkChoices("--unruly-habits", c.UnrulyHabits, habitNames))
}

func checkChoices(flag string, chosen, known []string) error {
	for _, name := range chosen {
		if !slices.Contains(known, name) {
			return fmt.Errorf("%s has %q: choose from %v", flag, name, known)
		}
	}
	return nil
}

func (c Config) withDefaults() Config {
	c.Connections = cmp.Or(c.Connections, min(max(int(math.Ceil(c.Rate*(1-c.PhoneShare)/ratePerConnection)), 4), 4000))
	c.PrefixBits = cmp.Or(c.PrefixBits, 12)
	if c.Progress == nil {
		c.Progress = func(string) {}
	}
	return c
}

// count returns how many requests a rate comes to over the run.
func (c Config) count(rate float64) uint64 { return uint64(math.Round(rate * c.Duration.Seconds())) }

// kind says why a request is sent, and so what its answer must be.
type kind uint8

const (
	fresh kind = iota // the first spend of a new state
	rival             // another payload for a state that has just been sent
	retry             // a fresh spend again

	lookupUnspent // a state that nobody has
	lookupRecent  // a state whose proof came in the last few seconds
	lookupOld     // a generated leaf

	forged   // well formed, but not signed
	replayed // a spend from long enough ago that its proof needs the disk
	clash    // ground to have the bucket and tag of a generated leaf
	full     // ground to land in a full bucket
	prefix   // ground to share its first bits with all the others

	resent    // a fresh spend again, for want of a proof
	polled    // a lookup of a fresh spend's state, for the same reason
	abandoned // as resent, but its client hangs up

	kinds
	firstHostile = forged
	firstUnruly  = resent
)

var kindNames = [kinds]string{
	"fresh", "rival", "retry", "lookup_unspent", "lookup_recent", "lookup_old",
	"forged", "replayed", "clash", "full", "prefix", "resent", "lookup_poll", "abandoned",
}

func (k kind) String() string { return kindNames[k] }
func (k kind) isLookup() bool { return k >= lookupUnspent && k <= lookupOld || k == polled }
