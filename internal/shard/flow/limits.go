// Package flow holds every rule by which a shard's leader paces itself: what it
// refuses, how large its steps are, and when it gives up the lead.
//
// The rules are pure. They read no clock and send nothing: signals go in, and a
// refusal, a step size or a change of leader comes out.
package flow

import "time"

// Limits are the settings of the rules. Zero values are the defaults.
type Limits struct {
	MaxRate int // the most that is ever admitted a second, in ordinary spends
	MinStep int // the least that is built and sent before its round closes, likewise
}

const (
	defaultMaxRate = 400_000
	defaultMinStep = 512

	// Tick is how often a replica retries whatever it is waiting for.
	Tick = 250 * time.Millisecond

	// DeadlineRounds is the promise: certified or expired within ten rounds.
	DeadlineRounds = 10

	// CostlyWeight is what a bucket that must be read and shown adds to a
	// spend, in ordinary spends. It is the ratio of their witness bytes.
	CostlyWeight = 8
)
