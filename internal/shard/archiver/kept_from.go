package archiver

import (
	"context"
	"sync/atomic"
	"time"

	"keelstone.example/keelstone/internal/store/archive"
)

// An operator may delete old signed spends, or move them to cold storage, once spends-from.txt names a later round.
// No lane reads, mends or counts those, even if the log still has them.

// keptFrom is the last reading of that object. The lanes share it.
type keptFrom struct{ atomic.Pointer[fromReading] }

type fromReading struct {
	round uint64 // the first whose spends are kept. While the object cannot be read, it is the last that was.
	err   error  // which spendsSweep reports
	at    time.Duration
}

// spendsFrom returns a reading that may be some seconds old.
func (v view) spendsFrom(ctx context.Context) fromReading {
	if last := v.keptFrom.Load(); last != nil && v.now-last.at < sweepEvery/2 {
		return *last
	}
	return v.readSpendsFrom(ctx)
}

func (v view) readSpendsFrom(ctx context.Context) fromReading {
	reading := fromReading{at: v.now}
	reading.round, reading.err = v.archive.SpendsFrom(ctx)
	if last := v.keptFrom.Load(); last != nil && archive.Unreachable(reading.err) {
		reading.round = last.round
	}
	v.keptFrom.Store(&reading)
	return reading
}

// givenUp reports whether that is so of the spends of a run that ends with a round.
func (v view) givenUp(ctx context.Context, last uint64) bool { return last < v.spendsFrom(ctx).round }

// justGivenUp is givenUp for spends that have failed to be read. They may have gone at once after the operator's word.
func (v view) justGivenUp(ctx context.Context, last uint64) bool {
	return last < v.readSpendsFrom(ctx).round
}
