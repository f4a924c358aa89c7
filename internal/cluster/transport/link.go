package transport

import (
	"bufio"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"keelstone.example/keelstone/internal/cluster/wire"
)

var errReplaced = errors.New("the roster has replaced this peer")

// link sends to one peer on one lane, and keeps a connection open for that.
type link struct {
	t *Transport
	linkKey
	queue *queue
	// redial cuts a wait short: the peer has just connected to us.
	redial chan struct{}
	// hangUp ends its newest connection.
	hangUp atomic.Pointer[context.CancelCauseFunc]
}

func newLink(t *Transport, key linkKey) *link {
	return &link{t: t, linkKey: key, queue: newQueue(maxQueued[key.lane]), redial: make(chan struct{}, 1)}
}

func (l *link) dropStale() {
	if count := l.queue.dropStale(); count > 0 {
		dropped.WithLabelValues(laneNames[l.lane], "stale").Add(float64(count))
	}
}

func (l *link) run() {
	if l.peer == l.t.config.Name {
		l.loopBack()
		return
	}
	wait, down := minRedial, false
	introductions := rate.Sometimes{Interval: introduceEvery}
	for l.t.ctx.Err() == nil {
		peer, listed := l.t.config.Roster().Node(l.peer)
		if !listed || peer.Removed() {
			l.end()
			return
		}
		began := time.Now()
		c, err := l.t.dial(l.t.ctx, peer, l.lane)
		if l.lane == wire.Data && err != nil && time.Since(began) >= silenceLimit {
			l.t.retryControl(l.peer)
		}
		l.report(&down, err)
		if l.lane == wire.Control && l.t.config.Introduction != nil && refusesKey(err) {
			introductions.Do(func() { l.t.introduce(peer) })
		}
		if err == nil {
			l.t.broke(peer, l.lane, l.feed(c), func() {})
			wait = minRedial
		} else {
			l.queue.drain(func(frame, bool) { dropped.WithLabelValues(laneNames[l.lane], "peer_down").Inc() })
			wait = min(2*wait, maxRedial)
		}
		select {
		case <-time.After(wait):
		case <-l.redial:
		case <-l.t.ctx.Done():
		}
	}
}

var errDataStalled = errors.New("the data lane cannot connect")

// retryControl makes the control lane to a peer connect again. A path that drops only large packets stops
// the data lane and every handshake. Probes and statuses are small, and would go on showing it sound.
func (t *Transport) retryControl(peer string) {
	t.mu.Lock()
	control := t.links[linkKey{peer, wire.Control}]
	t.mu.Unlock()
	if control == nil {
		return
	}
	if hangUp := control.hangUp.Load(); hangUp != nil {
		(*hangUp)(errDataStalled)
	}
}

// end gives up the link to a peer that will not come back.
func (l *link) end() {
	l.t.mu.Lock()
	delete(l.t.links, l.linkKey)
	l.t.mu.Unlock()
	l.queue.drain(func(frame, bool) {})
}

// report logs when a peer goes or comes, once for all its lanes.
func (l *link) report(down *bool, err error) {
	changed := *down != (err != nil)
	*down = err != nil
	switch {
	case !changed || l.lane != wire.Control || l.t.ctx.Err() != nil:
	case *down:
		l.t.config.Log.Info("peer is unreachable", "peer", l.peer, "error", err)
	default:
		l.t.config.Log.Info("peer is reachable", "peer", l.peer)
	}
}

// feed writes the queue to c until c breaks.
func (l *link) feed(c *conn) (err error) {
	ctx, hangUp := context.WithCancelCause(l.t.ctx)
	defer hangUp(nil)
	l.hangUp.Store(&hangUp)
	context.AfterFunc(ctx, c.close)
	out := bufio.NewWriterSize(timed{c.socket.Conn}, bufferSize(l.lane))
	c.socket.out = out
	l.t.tasks.Go(func() { hangUp(hearBeats(ctx, c)) })
	l.t.tasks.Go(func() { hangUp(l.t.watchRoster(ctx, c.peer)) })
	heartbeat := time.NewTicker(heartbeatEvery)
	defer heartbeat.Stop()
	writer, sent := frameWriter{w: c.tls}, sentBytes.WithLabelValues(laneNames[l.lane])
	write := func(f frame, last bool) {
		if f.isStale() {
			dropped.WithLabelValues(laneNames[l.lane], "stale").Inc()
		} else if err == nil {
			err = writer.write(f)
			sent.Add(float64(f.size()))
		}
		if err == nil && last {
			err = out.Flush()
		}
	}
	for err == nil {
		select {
		case <-l.queue.ready:
			l.queue.drain(write)
		case <-heartbeat.C:
			write(frame{}, true)
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return err
}

// hearBeats reads the peer's heartbeats until they stop. It reads below TLS: their
// content means nothing, and TLS could answer a bad record with an alert, racing
// with our writes. Its pace keeps a peer that sends more from using up a core.
func hearBeats(ctx context.Context, c *conn) error {
	pace := rate.NewLimiter(rate.Every(10*time.Millisecond), 16)
	beats := make([]byte, 256)
	for {
		if _, err := (timed{c.socket.Conn}).Read(beats); err != nil {
			return err
		}
		if err := pace.Wait(ctx); err != nil {
			return err
		}
	}
}

// loopBack delivers what the node sends to itself, decoded like any other message.
func (l *link) loopBack() {
	select {
	case <-l.t.listening:
	case <-l.t.ctx.Done():
		return
	}
	for {
		select {
		case <-l.queue.ready:
		case <-l.t.ctx.Done():
			return
		}
		self, _ := l.t.config.Roster().Node(l.peer)
		l.queue.drain(func(f frame, _ bool) {
			if m, err := wire.Decode(self.Role, f.head, f.bulk); err != nil {
				l.t.config.Log.Error("cannot deliver a message to this node", "error", err)
			} else {
				l.t.deliver(self, m, func() {})
			}
		})
	}
}
