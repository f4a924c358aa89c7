package transport

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"keelstone.example/keelstone/internal/roster"
	"keelstone.example/keelstone/internal/wire"
)

const (
	// maxHandshakes bounds the connections that have not yet shown a key.
	maxHandshakes = 512
	// A connection is not read while this much of what it delivered waits for
	// the receiver, so no peer can bury another's messages or fill the memory.
	maxBacklogBytes    = 16 << 20
	maxBacklogMessages = 64
	// A gateway sends a small message every 2 ms. A leader that is short of cores must
	// still take them in, as it cannot refuse what waits unseen in the connection.
	maxGatewayBacklog = 256
)

// Listen starts accepting peers on listener, which Close closes. It is called once.
func (t *Transport) Listen(listener net.Listener, receiver Receiver) {
	t.receiver = receiver
	close(t.listening)
	context.AfterFunc(t.ctx, func() { listener.Close() })
	t.tasks.Go(func() { t.accept(listener) })
}

func (t *Transport) accept(listener net.Listener) {
	handshakes := semaphore.NewWeighted(maxHandshakes)
	complain := &rate.Sometimes{Interval: 5 * time.Second}
	for handshakes.Acquire(t.ctx, 1) == nil {
		raw, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			handshakes.Release(1)
			complain.Do(func() { t.config.Log.Warn("cannot accept a connection", "error", err) })
			time.Sleep(minRedial)
			continue
		}
		t.tasks.Go(func() {
			defer raw.Close()
			defer context.AfterFunc(t.ctx, func() { raw.Close() })()
			c, err := t.greet(raw)
			handshakes.Release(1)
			if err != nil {
				rejected.WithLabelValues("handshake").Inc()
			} else if err = t.serve(c); errors.Is(err, errMalformed) {
				rejected.WithLabelValues("message").Inc()
			} else {
				return
			}
			complain.Do(func() { t.config.Log.Warn("hung up on a peer", "address", raw.RemoteAddr().String(), "error", err) })
		})
	}
}

// serve runs an accepted connection until it breaks.
func (t *Transport) serve(c *conn) error {
	if c.lane == exchangeLane {
		return t.answer(c)
	}
	t.admit(c)
	ctx, cancel := context.WithCancel(t.ctx)
	t.tasks.Go(func() {
		beat(ctx, c)
		cancel()
	})
	err := t.receive(ctx, c)
	cancel()
	c.close()
	t.broke(c.peer, c.lane, err)
	return err
}

// admit makes c the peer's only connection on its lane, and wakes our own links to it.
func (t *Transport) admit(c *conn) {
	t.mu.Lock()
	defer t.mu.Unlock()
	key := linkKey{c.peer.Name, c.lane}
	if old := t.inbound[key]; old != nil {
		old.close()
	}
	t.inbound[key] = c
	for lane := range allLanes {
		if l := t.links[linkKey{c.peer.Name, lane}]; l != nil {
			signal(l.redial)
		}
	}
}

// beat sends heartbeats until ctx ends or c breaks.
func beat(ctx context.Context, c *conn) {
	for {
		select {
		case <-time.After(heartbeatEvery):
		case <-ctx.Done():
			return
		}
		if c.writeByte(0) != nil {
			return
		}
	}
}

func (t *Transport) receive(ctx context.Context, c *conn) error {
	c.socket.in = bufio.NewReaderSize(timed{c.socket.Conn}, bufferSize(c.lane))
	reader := frameReader{r: c.tls, sender: c.peer.Role}
	backlog := semaphore.NewWeighted(maxBacklogBytes)
	least := maxBacklogBytes / maxBacklogMessages
	if c.peer.Role == roster.Gateway {
		least = maxBacklogBytes / maxGatewayBacklog
	}
	received := receivedBytes.WithLabelValues(laneNames[c.lane])
	for {
		f, err := reader.read()
		switch {
		case err != nil:
			return err
		case !t.current(c.peer):
			return errReplaced
		case f.size() == 0 || t.cutOff("in", c.peer.Name):
			continue
		}
		received.Add(float64(f.size()))
		m, err := wire.Decode(c.peer.Role, f.head, f.bulk)
		if err != nil {
			return fmt.Errorf("%w from %s: %w", errMalformed, c.peer.Name, err)
		}
		weight := int64(min(max(f.size(), least), maxBacklogBytes))
		if !backlog.TryAcquire(weight) {
			if err := backlog.Acquire(ctx, weight); err != nil {
				return err
			}
		}
		t.deliver(c.peer, m, func() { backlog.Release(weight) })
	}
}
