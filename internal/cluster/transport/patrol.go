package transport

import (
	"context"
	"maps"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
)

// Waking an idle process costs more than a message does, and a node of a wide network has hundreds of
// connections. So a connection that carries messages has no timer of its own. One patrol visits them
// all, to prompt their heartbeats, and to end those that are silent, too slow or no longer in the roster.

// watch is what the patrol knows of one connection.
type watch struct {
	hangUp context.CancelCauseFunc
	// visited gets a token at each visit.
	visited chan struct{}
	// The system calls that are under way, and the frame that is being read.
	read, write, frame deadline
}

func newWatch(hangUp context.CancelCauseFunc) *watch {
	w := &watch{hangUp: hangUp, visited: make(chan struct{}, 1)}
	now := time.Now()
	w.read.origin, w.write.origin, w.frame.origin = now, now, now
	return w
}

// deadline costs no timer until it is about to pass.
type deadline struct {
	origin time.Time
	due    atomic.Int64 // since origin; zero if nothing is under way
}

func (d *deadline) set(limit time.Duration) { d.due.Store(int64(time.Since(d.origin) + limit)) }
func (d *deadline) clear()                  { d.due.Store(0) }
func (d *deadline) ahead() bool             { return time.Since(d.origin) < time.Duration(d.due.Load()) }

// enforce hangs up at the very moment that d passes, if the next visit could be too late for that.
func (w *watch) enforce(d *deadline, why error) {
	due := d.due.Load()
	if due == 0 {
		return
	}
	if left := time.Duration(due) - time.Since(d.origin); left < 2*heartbeatEvery {
		time.AfterFunc(left, func() {
			if d.due.Load() == due {
				w.hangUp(why)
			}
		})
	}
}

// watch has the patrol visit c until ctx ends.
func (t *Transport) watch(ctx context.Context, c *conn, hangUp context.CancelCauseFunc) {
	c.watch = newWatch(hangUp)
	t.mu.Lock()
	t.watched[c] = struct{}{}
	t.mu.Unlock()
	context.AfterFunc(ctx, func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		delete(t.watched, c)
	})
}

func (t *Transport) patrol() {
	for range loop.Ticks(t.ctx, heartbeatEvery) {
		t.mu.RLock()
		conns := slices.Collect(maps.Keys(t.watched))
		t.mu.RUnlock()
		for _, c := range conns {
			w := c.watch
			if !t.current(c.peer) {
				w.hangUp(errReplaced)
			}
			w.enforce(&w.read, os.ErrDeadlineExceeded)
			w.enforce(&w.write, os.ErrDeadlineExceeded)
			w.enforce(&w.frame, errTooSlow)
			signal(w.visited)
		}
		t.standBy(conns)
	}
}

// patrolled is a socket beneath TLS, whose limit on silence the patrol enforces.
type patrolled struct{ c *conn }

// patrolled takes over from the deadlines of the handshake.
func (c *conn) patrolled() patrolled {
	_ = c.socket.SetDeadline(time.Time{}) // fails only if closed, as the next read will
	return patrolled{c}
}

func (p patrolled) Read(b []byte) (int, error) {
	p.c.watch.read.set(silenceLimit)
	defer p.c.watch.read.clear()
	return p.c.socket.Conn.Read(b)
}

func (p patrolled) Write(b []byte) (int, error) {
	p.c.watch.write.set(silenceLimit)
	defer p.c.watch.write.clear()
	return p.c.socket.Conn.Write(b)
}
