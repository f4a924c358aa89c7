package transport

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"keelstone.example/keelstone/internal/cluster/transport/lobby"
	"keelstone.example/keelstone/internal/cluster/wire"
)

// Listen starts accepting peers on listener, which Close closes. It is called once.
func (t *Transport) Listen(listener net.Listener, receiver Receiver) {
	t.receiver = receiver
	close(t.listening)
	context.AfterFunc(t.ctx, func() { listener.Close() })
	t.tasks.Go(func() { t.accept(listener) })
}

// accept never waits for a caller, so the kernel's queue keeps moving in a flood.
func (t *Transport) accept(listener net.Listener) {
	for {
		raw, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) || err != nil && t.ctx.Err() != nil {
			return
		}
		if err != nil {
			t.complain("accept", "cannot accept a connection", "error", err)
			time.Sleep(minRedial)
			continue
		}
		guest := t.door.enter(raw)
		t.tasks.Go(func() { t.attend(raw, guest) })
	}
}

// attend runs an accepted connection from its handshake to its end.
func (t *Transport) attend(raw net.Conn, guest *lobby.Guest) {
	socket := newSocket(raw)
	defer socket.Close() // and not raw, as a fault control may still hold the last reply
	c, err := t.greet(socket, guest)
	guest.Leave()
	if errors.Is(err, errOtherVersion) {
		t.reject("version", raw.RemoteAddr().String(), err)
		return
	}
	if err != nil {
		t.reject("handshake", raw.RemoteAddr().String(), err)
		return
	}
	if c.lane == introduceLane {
		if err := t.hearIntroduction(c); err != nil {
			t.reject("handshake", raw.RemoteAddr().String(), err)
		}
		return
	}
	t.door.recognise(c.peer.Name, raw)
	switch err := t.serve(c); {
	case errors.Is(err, errMalformed):
		t.reject("message", c.peer.Name, err)
	case errors.Is(err, errTooSlow):
		t.reject("slow", c.peer.Name, err)
	}
}

func (t *Transport) reject(reason, peer string, err error) {
	rejected.WithLabelValues(reason).Inc()
	t.complain(reason, "hung up on a peer", "peer", peer, "error", err)
}

// serve reads a peer's connection until it breaks, and returns why it did.
func (t *Transport) serve(c *conn) error {
	ctx, hangUp := context.WithCancelCause(t.ctx)
	defer hangUp(nil)
	context.AfterFunc(ctx, c.close)
	b := t.enrol(c, hangUp)
	if err := b.reading.Acquire(ctx, 1); err != nil {
		return context.Cause(ctx)
	}
	defer b.reading.Release(1)
	defer b.digest.Store(nil)
	t.watch(ctx, c, hangUp)
	in := &peerReader{frames: frameReader{r: c.tls}, budget: b, watch: c.watch}
	if c.lane == exchangeLane {
		hangUp(t.answer(ctx, c, in))
		return context.Cause(ctx)
	}
	c.socket.in = bufio.NewReaderSize(c.patrolled(), bufferSize(c.lane))
	t.tasks.Go(func() { hangUp(beat(ctx, c)) })
	hangUp(t.receive(ctx, c, in))
	if errors.Is(context.Cause(ctx), errIdle) {
		return nil // nothing was lost, and the peer is well
	}
	// The news of the break waits for the receiver too, so it is paid for like a message.
	release, err := b.reserve(t.ctx, 0)
	if err == nil {
		t.broke(c.peer, c.lane, context.Cause(ctx), release)
	}
	return context.Cause(ctx)
}

// enrol makes c the peer's only connection on its lane, and returns that lane's
// budget. It wakes our own links to the peer, which has evidently started.
func (t *Transport) enrol(c *conn, hangUp context.CancelCauseFunc) *budget {
	t.mu.Lock()
	defer t.mu.Unlock()
	key := linkKey{c.peer.Name, c.lane}
	b := t.budgets[key]
	if b == nil {
		b = newBudget(c.peer.Role, c.lane)
		t.budgets[key] = b
	}
	b.hangUpNewest(errSuperseded)
	b.hangUpNewest = hangUp
	for lane := range allLanes {
		if l := t.links[linkKey{c.peer.Name, lane}]; l != nil {
			signal(l.redial)
		}
	}
	return b
}

// beat sends heartbeats until ctx ends or c breaks.
func beat(ctx context.Context, c *conn) error {
	for {
		select {
		case <-c.watch.visited:
		case <-ctx.Done():
			return ctx.Err()
		}
		if err := c.writeByte(0); err != nil {
			return err
		}
	}
}

func (t *Transport) receive(ctx context.Context, c *conn, in *peerReader) error {
	received := receivedBytes.WithLabelValues(laneNames[c.lane])
	var siblings wire.Siblings
	for {
		f, release, err := in.next(ctx)
		if err != nil {
			return err
		}
		size := f.size()
		if f.head, f.bulk, err = siblings.Unpack(c.peer.Role, f.head, f.bulk); err != nil {
			release()
			return fmt.Errorf("%w: %w", errMalformed, err)
		}
		if in.budget.weigh(f.size()) > in.budget.weigh(size) { // it waits for the receiver at its unpacked size
			release()
			if release, err = in.budget.reserve(ctx, f.size()); err != nil {
				return err
			}
		}
		if !t.current(c.peer) {
			release()
			return errReplaced
		}
		if t.cutOff("in", c.peer.Name) {
			release()
			continue
		}
		received.Add(float64(size))
		m, err := wire.Decode(c.peer.Role, f.head, f.bulk)
		if errors.Is(err, wire.ErrUnknownKind) {
			release()
			unknownKinds.Inc()
			t.complain("kind", "skipped a message", "peer", c.peer.Name, "error", err)
			continue
		}
		if err != nil {
			release()
			return fmt.Errorf("%w: %w", errMalformed, err)
		}
		t.deliver(c.peer, m, release)
	}
}
