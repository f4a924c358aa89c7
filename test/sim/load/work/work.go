// Package work counts the processor time that a real machine would have spent.
// Only the scaled build of the product calls it: see load.Build.
package work

import (
	"sync/atomic"
	"time"
)

// Scale is how many real spends one simulated spend stands for.
const Scale = 128

// What each costs on the machine of docs/reference/performance.md. With the costs of messages, they give
// the cores that it measured at 150,000 a second: 4 for a leader, 1.3 for a follower and 0.8 for a certifier.
const (
	Signature = 3000 * time.Nanosecond
	Insert    = 7500 * time.Nanosecond // a leaf into a replica's tree
	Check     = 1200 * time.Nanosecond // a leaf against a witness
	Proof     = 3000 * time.Nanosecond
	Answer    = 4000 * time.Nanosecond // the rest of a request that is answered with one
)

var spent atomic.Int64

// Add counts n simulated operations. It is safe for concurrent use.
func Add(n int, each time.Duration) { spent.Add(int64(n) * Scale * int64(each)) }

// Of runs f, and returns what it cost.
func Of(f func()) time.Duration {
	before := spent.Load()
	f()
	return time.Duration(spent.Load() - before)
}
