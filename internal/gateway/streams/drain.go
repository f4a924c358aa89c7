package streams

import (
	"sync/atomic"
	"time"

	"keelstone.example/keelstone/internal/gateway/clock"
)

// drain measures how fast a stream's answers leave while its writer gets no rest. That is the
// stream's share of the narrowest link on its way, be it the gateway's or the client's. Each stream
// is judged by its own, so a client that reads slowly cannot make the gateway refuse others.
type drain struct {
	since atomic.Int64 // an instant; zero while the writer rests
	bytes atomic.Int64 // written since then
}

// minDrain is longer than a lost packet or a pause of the client holds a writer up.
const minDrain = 300 * time.Millisecond

func (d *drain) note(now clock.Instant, bytes int) {
	if d.since.Load() == 0 {
		d.bytes.Store(0)
		d.since.Store(int64(now))
	}
	d.bytes.Add(int64(bytes))
}

func (d *drain) end() { d.since.Store(0) }

// wait returns how long so many bytes would take to leave, or zero if the writer keeps up.
func (d *drain) wait(now clock.Instant, bytes int) time.Duration {
	since := clock.Instant(d.since.Load())
	if since == 0 || now-since < minDrain {
		return 0
	}
	return time.Duration(float64(now-since) * float64(bytes) / float64(max(d.bytes.Load(), chunkSize)))
}
