package streams

import (
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/internal/gateway/access"
	"keelstone.example/keelstone/internal/gateway/admission"
	"keelstone.example/keelstone/internal/gateway/clock"
	"keelstone.example/keelstone/internal/gateway/conns"
	"keelstone.example/keelstone/internal/gateway/dispatch"
	"keelstone.example/keelstone/internal/gateway/guard"
	"keelstone.example/keelstone/internal/gateway/intake"
	"keelstone.example/keelstone/internal/sys/runqueue"
)

// carrier moves a stream's messages: over a WebSocket, or gRPC.
type carrier interface {
	// receive calls takeMessage with each message, which lasts only for that call, until either fails.
	// It returns io.EOF once the client has sent its last.
	receive(to *session) error
	send(pb.Batch) error
	// prepare describes the task that will call send.
	prepare(writer *runqueue.Task)
	// abort makes receive and send fail. It never blocks.
	abort()
}

// session is one Exchange stream.
type session struct {
	*outbox
	token        *access.StreamToken
	carrier      carrier
	socket       *conns.Conn
	intake       *intake.Intake
	briefHold    time.Duration // how long a refusal waits for company
	probes       *rate.Limiter // messages that hold no request
	draining     atomic.Bool   // the client has sent its last request
	writingSince atomic.Int64  // an instant; zero between writes
	askedAt      atomic.Int64  // an instant: the client's latest message
	drain        drain
	wroteLast    bool // belongs to the writer
}

var errFlooding = errors.New(access.Flooding.Message)

func (all *Service) newSession(c carrier, socket *conns.Conn, token *access.StreamToken) *session {
	out := newOutbox(c.abort, &all.backlog, token.Caller)
	out.ancestry = all.ancestry
	return &session{outbox: out, token: token, carrier: c, socket: socket, intake: all.intake, briefHold: all.briefHold, probes: newProbeLimiter()}
}

// newProbeLimiter allows far more signs of life than a client has use for. They
// count against no caller's rate, but each costs the gateway a read and a write.
func newProbeLimiter() *rate.Limiter { return rate.NewLimiter(100, 1000) }

// exchange serves a stream until it ends. If that is the client's fault, it
// returns a *malformedError while the carrier can still report it.
func (all *Service) exchange(c carrier, v *guard.Call) error {
	s := all.newSession(c, v.Conn, v.Stream)
	s.askedAt.Store(int64(clock.Now()))
	defer s.retire()
	added := all.add(s)
	if !added {
		return guard.ErrCutOff
	}
	defer all.remove(s)

	written := s.startWriter(&all.writers)
	err := c.receive(s)
	var malformed *malformedError
	if errors.Is(err, io.EOF) || errors.As(err, &malformed) {
		// What was asked before the end still gets its answers.
		s.draining.Store(true)
		s.flush()
	} else {
		s.close()
	}
	if errors.Is(err, errFlooding) {
		conns.HungUpTotal.Inc()
	}
	if writeErr := <-written; errors.Is(err, io.EOF) {
		return writeErr
	}
	return err
}

// givesWay reports whether an idle stream must end for its caller's new one. A proxy passes a
// WebSocket's pings on. It answers those of HTTP/2 itself, even once the client has vanished.
func (s *session) givesWay(now clock.Instant) bool {
	_, pinged := s.carrier.(*socketCarrier)
	quiet := now - clock.Instant(s.askedAt.Load())
	return s.socket.Proxied() && !pinged && s.owed.Load() == 0 && s.caller.GivesWay(time.Now().Add(conns.VanishedAfter-quiet))
}

// malformedError is a message that is not protobuf, so that its requests have no tags to refuse.
type malformedError struct{ error }

func (s *session) takeMessage(message pb.Batch, now clock.Instant) error {
	s.askedAt.Store(int64(now))
	requests, err := s.admitAll(message, now)
	if err != nil {
		return err
	}
	if requests == 0 && !s.probes.Allow() {
		return errFlooding
	}
	if len(message) == 0 {
		s.flush() // the client asks for a sign of life
	}
	return nil
}

// admitAll admits or refuses each request of a message, and counts them.
func (s *session) admitAll(message pb.Batch, now clock.Instant) (requests int, err error) {
	lapsed, outdated := s.token.Check()
	if outdated {
		return 0, guard.ErrOutdated
	}
	behind := admission.Connection{Unread: s.socket.Unread(now), Unsent: s.drain.wait(now, s.toSend())}
	var r pb.StreamRequest
	for ; len(message) > 0; requests++ {
		var item []byte
		item, message, err = message.Next()
		if item == nil && err == nil {
			break
		}
		if err == nil {
			r = pb.StreamRequest{}
			err = r.UnmarshalVTUnsafe(item)
		}
		if err != nil {
			return requests, &malformedError{fmt.Errorf("not an ExchangeRequest: %w", err)}
		}
		why := s.admit(&r, lapsed, now, behind)
		if why != nil {
			intake.CountRefusal(why, len(r.StateId) > 0)
			s.Deliver(r.Tag, dispatch.Refused(why), now, s.briefHold)
		}
		if why == access.Flooding {
			return requests, errFlooding
		}
	}
	return requests, nil
}

// admit passes a request to the dispatcher, or says why not. lapsed is why the stream's token no longer counts, if so.
func (s *session) admit(r *pb.StreamRequest, lapsed *pb.Failure, now clock.Instant, behind admission.Connection) *pb.Failure {
	owed := s.expect(now)
	if lapsed != nil {
		return s.caller.Refuse(lapsed)
	}
	o := dispatch.Order{Lookup: len(r.StateId) > 0, ClientTag: r.Tag, Born: now}
	if why := s.caller.AdmitOnStream(!o.Lookup); why != nil {
		return why
	}
	s.noteHeld(r.HeldRound, o.Lookup)
	if why := intake.ParseOrder(r, &o); why != nil {
		return why
	}
	if owed > maxStreamPending {
		return dispatch.Overloaded
	}
	_, why := s.intake.Offer(s.caller, behind, &o, s.outbox)
	return why
}

// startWriter returns where the writer reports its end.
func (s *session) startWriter(writers *runqueue.Queue) <-chan error {
	written := make(chan error, 1)
	s.carrier.prepare(s.writer)
	s.writer.Uses.Add(s, s.outbox)
	writers.Start(s.writer, func() {
		if s.wroteLast {
			return
		}
		var err error
		if s.wroteLast, err = s.write(); s.wroteLast {
			written <- err
		}
	})
	return written
}

// write sends what is due, and reports whether that was the last.
func (s *session) write() (last bool, err error) {
	if s.Gone() {
		return true, guard.ErrCutOff
	}
	now := clock.Now()
	if !s.isDue(now) { // the last write took what this one was woken for
		return false, nil
	}
	draining := s.draining.Load()
	chunks, settled := s.take(make([]pb.Batch, 0, 2), now)
	err = s.send(chunks)
	s.release(chunks)
	if !s.isDue(clock.Now()) {
		s.drain.end()
	}
	if err != nil {
		s.close()
		return true, err
	}
	if settled && !draining && s.draining.Load() {
		s.flush() // take may have put off the wake-up that announced it
	}
	return draining && settled, nil
}

func (s *session) send(chunks []pb.Batch) error {
	if len(chunks) == 0 {
		return s.sendMessage(nil) // a heartbeat
	}
	for _, chunk := range chunks {
		if err := s.sendMessage(chunk); err != nil {
			return err
		}
	}
	return nil
}

func (s *session) sendMessage(message pb.Batch) error {
	now := clock.Now()
	s.writingSince.Store(int64(now))
	defer s.writingSince.Store(0)
	s.drain.note(now, len(message))
	streamWritesTotal.Inc()
	return s.carrier.send(message)
}
