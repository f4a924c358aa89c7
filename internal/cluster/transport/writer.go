package transport

import (
	"cmp"
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/proof"
)

// Waking a link's goroutine costs more than writing a small message. So its sender writes that itself, if the
// link has been quiet. A burst still goes through the queue, where it shares system calls and holds nobody up.
const (
	maxAtOnce = 16 << 10 // bytes, far less than a gatherer holds
	minQuiet  = 200 * time.Microsecond
)

// writer writes a link's frames to one connection. All methods but writeAtOnce are for the link's goroutine.
type writer struct {
	link *link
	conn *conn
	sent prometheus.Counter
	told proof.Hash // the roster's digest

	mu       sync.Mutex // held through each write
	out      gatherer
	frames   frameWriter
	siblings wire.Siblings
	usedAt   time.Time
	err      error // after which nothing is written
}

func newWriter(l *link, c *conn) *writer {
	w := &writer{link: l, conn: c, sent: sentBytes.WithLabelValues(laneNames[l.lane]), frames: frameWriter{w: c.tls}, usedAt: l.usedAt}
	w.out.to = c.patrolled()
	c.socket.out = &w.out
	return w
}

// writeAtOnce reports whether it has taken f. It never blocks, and any goroutine may call it.
func (w *writer) writeAtOnce(f frame) bool {
	if f.size() > maxAtOnce || !w.conn.socket.mayTry() || !w.mu.TryLock() {
		return false
	}
	now := time.Now()
	free := w.err == nil && len(w.out.unsent) == 0 && w.link.queue.size() == 0 && now.Sub(w.usedAt) >= minQuiet
	if free {
		w.writeMessage(f, now)
		if w.err != nil || !w.out.tryFlush(w.conn.socket.tryer) {
			w.link.queue.push(frame{}) // which has the rest flushed
		}
	}
	w.mu.Unlock()
	if free && f.sent != nil {
		f.sent()
	}
	return free
}

func (w *writer) writeMessage(f frame, now time.Time) {
	w.conn.used.Store(true)
	w.usedAt = now
	if f.isStale() {
		dropped.WithLabelValues(laneNames[w.link.lane], "stale").Inc()
	} else if w.err == nil {
		f.head, f.bulk = w.siblings.Pack(f.head, f.bulk, now)
		w.err = w.frames.write(f)
		w.sent.Add(float64(f.size()))
	}
}

// flush ends a write, and returns the first error of any.
func (w *writer) flush() error {
	if w.err == nil {
		w.err = w.out.Flush()
	}
	return w.err
}

func (w *writer) writeQueued() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.link.queue.drain(func(f frame, last bool) {
		if f.size() > 0 {
			w.writeMessage(f, time.Now())
		}
		if last {
			_ = w.flush() // which is returned below
			w.usedAt = time.Now()
		}
	})
	return w.err
}

// writeOwn sends something of the transport's own, which is no use of the link.
func (w *writer) writeOwn(write func() error) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.err == nil {
		w.err = write()
	}
	return w.flush()
}

func (w *writer) lastUse() time.Time {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.usedAt
}

// beat sends a heartbeat, unless a message has just stood for one.
func (w *writer) beat() error {
	if time.Since(w.lastUse()) <= heartbeatSpared {
		return nil
	}
	return w.writeOwn(func() error { return w.frames.write(frame{}) })
}

func (w *writer) tellRoster() error {
	digest := w.link.t.config.RosterDigest
	if w.link.lane != wire.Control || digest == nil || digest() == w.told {
		return nil
	}
	w.told = digest()
	return w.writeOwn(func() error { return writeDigest(w.conn.tls, w.told) })
}

// stop leaves later messages to the queue, and returns when the last was sent.
func (w *writer) stop() time.Time {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.err = cmp.Or(w.err, errIdle)
	return w.usedAt
}

// sayGoodbye returns errIdle once the peer has hung up in reply, having read all that came before.
// To hang up first could fail the peer's next heartbeat, which it would take for a break.
func (w *writer) sayGoodbye(ctx context.Context) error {
	w.stop()
	_, err := w.conn.tls.Write(goodbye.append(nil))
	if err = cmp.Or(err, w.out.Flush()); err != nil {
		return err
	}
	w.conn.watch.frame.set(silenceLimit)
	<-ctx.Done()
	if err := context.Cause(ctx); !errors.Is(err, io.EOF) {
		return err
	}
	return errIdle
}
