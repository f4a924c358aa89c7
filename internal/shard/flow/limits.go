// Package flow holds every rule by which a shard paces itself. There are three,
// and each has a file:
//
//	admission  how many spends a second are let in (with bucket, which deals them out, and demand)
//	window     how much work may be on its way to the certifiers
//	schedule   when a slice takes a step, and its last
//
// Beside them, screening sizes the batches of signatures, and memory says how many
// spends a replica has room for. catchup is the state that follows an outage.
//
// None asks why something is slow. Each looks at how long work waits, which
// shows a slow disk, link or processor and a flood alike.
//
// The rules are pure. They read no clock and send nothing.
package flow

import (
	"time"

	"keelstone.example/keelstone/internal/cluster/wire"
)

// Limits are the settings of the rules. Zero values are the defaults.
type Limits struct {
	MaxRate  int // the most that is ever admitted a second, in ordinary spends
	MinStep  int // the least that is built and sent before its round closes, likewise
	MaxSlice int // the most in one slice, likewise; a certifier has memory for no more
}

const (
	defaultMaxRate  = 400_000
	defaultMinStep  = 512
	defaultMaxSlice = 450_000

	// Tick is how often a replica retries whatever it is waiting for.
	Tick = 250 * time.Millisecond

	// DeadlineRounds is the promise: certified or expired within ten rounds.
	DeadlineRounds = wire.DeadlineRounds

	// HeldRound is how long a shorter round may take, round after round, while the certifiers
	// hold it for a slow shard: see fence.Allowance. The other shards then still answer within a second.
	HeldRound = 500 * time.Millisecond

	// NoticeRounds is how many rounds may be sealed before the certifiers hear of a new entry's deadline.
	NoticeRounds = 3

	// CostlyWeight is what a bucket that must be read and shown adds to a
	// spend, in ordinary spends. It is the ratio of their witness bytes.
	CostlyWeight = 8

	// MaxWaiters bounds the requests that wait for logged spends.
	MaxWaiters = 1_500_000
)
