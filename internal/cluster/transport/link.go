package transport

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
)

var (
	errReplaced = errors.New("the roster has replaced this peer")
	errIdle     = errors.New("the connection is no longer needed")
)

// A link keeps or seeks a connection for one of these times, with nothing to send.
const shortIdle, longIdle = 3 * time.Second, 5 * time.Minute

// idleLimit returns that time. Nodes that work together talk on the control lane several times a second, and
// the rest only at a start. The other lanes fall silent whenever clients do, and a handshake would delay the next
// request by two round trips. But no client waits for the rounds that a replica asks of all others in turn, in any pause.
func idleLimit(from string, to linkKey) time.Duration {
	self, _ := roster.ParseName(from)
	peer, _ := roster.ParseName(to.peer)
	otherShard := peer.Role == roster.Aggregator && peer.Shard != self.Shard
	if to.lane == wire.Control || to.lane == wire.Background && otherShard {
		return shortIdle
	}
	return longIdle
}

// link sends to one peer on one lane, and keeps a connection open while it is in use.
type link struct {
	t *Transport
	linkKey
	queue *queue
	// redial cuts a wait short: the peer has just connected to us.
	redial chan struct{}
	// hangUp ends its connection. It is nil if there is none.
	hangUp atomic.Pointer[context.CancelCauseFunc]
	// writer is that connection's.
	writer atomic.Pointer[writer]
	// usedAt is when a message was last sent or dropped. While there is a writer, that keeps it.
	usedAt    time.Time
	idleLimit time.Duration
	standby   deadline // until then it is not idle
}

func newLink(t *Transport, key linkKey) *link {
	return &link{
		t: t, linkKey: key, queue: newQueue(maxQueued[key.lane]), redial: make(chan struct{}, 1),
		idleLimit: idleLimit(t.config.Name, key), standby: deadline{origin: time.Now()},
	}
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
	for l.awaitUse() {
		peer, listed := l.t.config.Roster().Peer(l.peer)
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
			if err := l.feed(c); !errors.Is(err, errIdle) {
				l.t.broke(peer, l.lane, err, func() {})
			}
			wait = minRedial
		} else {
			l.queue.drain(func(frame, bool) {
				dropped.WithLabelValues(laneNames[l.lane], "peer_down").Inc()
				l.usedAt = time.Now()
			})
			wait = min(2*wait, maxRedial)
		}
		select {
		case <-time.After(wait):
		case <-l.redial:
		case <-l.t.ctx.Done():
		}
	}
}

// send writes or queues f, and reports false if the queue is full.
func (l *link) send(f frame) bool {
	if w := l.writer.Load(); w != nil && w.writeAtOnce(f) {
		return true
	}
	return l.queue.push(f)
}

func (l *link) idle() bool { return l.idleSince(l.usedAt) }

func (l *link) idleSince(usedAt time.Time) bool {
	return time.Since(usedAt) > l.idleLimit && l.queue.size() == 0 && !l.standby.ahead()
}

// awaitUse waits for as long as the link is idle, and reports whether the transport is still open.
func (l *link) awaitUse() bool {
	for l.idle() && l.t.ctx.Err() == nil {
		select {
		case <-l.queue.ready:
		case <-l.t.ctx.Done():
		}
	}
	signal(l.queue.ready) // for feed
	return l.t.ctx.Err() == nil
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

// feed writes the queue to c until c breaks, or the link is idle.
func (l *link) feed(c *conn) (err error) {
	ctx, hangUp := context.WithCancelCause(l.t.ctx)
	defer hangUp(nil)
	l.hangUp.Store(&hangUp)
	defer l.hangUp.Store(nil)
	context.AfterFunc(ctx, c.close)
	l.t.watch(ctx, c, hangUp)
	l.t.tasks.Go(func() { hangUp(hearBeats(ctx, c)) })
	w := newWriter(l, c)
	l.writer.Store(w)
	defer func() {
		l.writer.Store(nil)
		l.usedAt = w.stop()
	}()
	for err = w.tellRoster(); err == nil; {
		select {
		case <-l.queue.ready:
			err = w.writeQueued()
		case <-c.watch.visited:
			if l.idleSince(w.lastUse()) {
				return w.sayGoodbye(ctx)
			}
			err = cmp.Or(w.tellRoster(), w.beat())
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return cmp.Or(context.Cause(ctx), err)
}

// hearBeats reads the peer's heartbeats until they stop. It reads below TLS: their
// content means nothing, and TLS could answer a bad record with an alert, racing
// with our writes. Its pace keeps a peer that sends more from using up a core.
func hearBeats(ctx context.Context, c *conn) error {
	pace := rate.NewLimiter(rate.Every(10*time.Millisecond), 16)
	beats := make([]byte, 256)
	for {
		if _, err := (patrolled{c}).Read(beats); err != nil {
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
		self, _ := l.t.config.Roster().Peer(l.peer)
		l.queue.drain(func(f frame, _ bool) {
			if m, err := wire.Decode(self.Role, f.head, f.bulk); err != nil {
				l.t.config.Log.Error("cannot deliver a message to this node", "error", err)
			} else {
				l.t.deliver(self, m, func() {})
			}
		})
	}
}
