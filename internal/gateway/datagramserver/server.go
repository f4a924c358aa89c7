// Package datagramserver is the gateway's side of the sealed datagram, which
// docs/reference/datagram.md specifies.
//
// Readers take turns at the socket (reader.go). Each answers what is cheap to
// answer (greet.go), and opens the rest. An opened request becomes an exchange (exchange.go),
// goes to the Backend once, with others (gather.go), and has its replies sent by the writers (writer.go). A round's
// proofs wait in the outbox (outbox.go) and leave at the link's pace (pace.go), and each phone
// is told when to expect its own (forecast.go), by a notice or already by its Key (reminders.go).
//
// The invariants:
//
//   - A sealed request reaches the Backend at most once. Its key is this process's
//     alone, and it stays in the table for as long as its stamp is good.
//   - An address that has shown no cookie gets at most three times the bytes it sent.
//   - Memory follows the requests of the last few seconds, and is bounded.
//
// A Request is remembered until its stamp is too old, and so are up to 65,536 that came
// too early. While the gateway is behind, or after 1,000 worthless Requests in a
// second, it asks for a cookie before any key exchange. It then ignores a port that has
// sent 8 such and, if it is behind, an address that has sent 256.
package datagramserver

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/netip"
	"runtime"
	"sync"
	"time"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/internal/datagram"
	"keelstone.example/keelstone/internal/gateway/turns"
	"keelstone.example/keelstone/internal/sys/udp"
	"keelstone.example/keelstone/proof"
)

// Backend is the rest of the gateway.
type Backend interface {
	// Submit has each request answered through its exchange's Deliver. It waits for nothing.
	Submit([]Request)
	// Greets reports whether there is room for a new phone, which may have been called from the line, and whether the link is full.
	Greets(called bool) (room, linkFull bool)
	// Strained reports that the gateway is behind.
	Strained() bool
	// Unfit reports that another gateway could do better, as this one is cut off.
	Unfit() bool
	// Repeated is told when a request that it took is first sent again.
	Repeated()
	// Certificate returns the present TLS certificate, whose key signs the announcements.
	Certificate() *tls.Certificate
}

// Request is one that has been opened.
type Request struct {
	Token string
	From  netip.Addr
	Asked *pb.StreamRequest
	// Trip is the time since its cookie was sent, or zero if it shows none.
	Trip time.Duration
	To   *Exchange
	ID   datagram.ID
}

// Server serves one socket.
type Server struct {
	// Unwanted, if set before Serve, returns how long a lookup and a spend would only wait in the Backend.
	Unwanted func() (lookups, spends time.Duration)

	conn    udp.Conn
	backend Backend
	room    *turns.Room
	log     *slog.Logger

	keys    keys
	cookies cookieSecret
	guard   guard
	table   table
	turn    turn
	gather  gatherer
	outbox  outbox

	reminders *reminders
}

// maxWorkers bounds the readers, and the writers. One of each serves about 30,000 phones a second.
const maxWorkers = 8

// New returns a server with a new key.
func New(conn udp.Conn, backend Backend, room *turns.Room, network *proof.Network, log *slog.Logger) *Server {
	s := &Server{
		conn: conn, backend: backend, room: room, log: log,
		keys: keys{network: network.ID}, cookies: newCookieSecret(), guard: newGuard(),
		turn: turn{taken: make(chan struct{}, 1)}, reminders: newReminders(network.RoundLength),
	}
	s.gather.timer = time.NewTimer(0)
	s.outbox.open(network.RoundLength)
	return s
}

// Serve runs until ctx ends or the socket fails, and closes the socket.
func (s *Server) Serve(ctx context.Context) error {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	var workers sync.WaitGroup
	s.keepHouse(time.Now())
	for range min(runtime.GOMAXPROCS(0), maxWorkers) {
		workers.Go(func() { stop(newReader(s).run()) })
		workers.Go(func() { s.write(ctx.Done()) })
	}
	workers.Go(func() { s.flushGathered(ctx.Done()) })
	workers.Go(func() { s.remind(ctx.Done()) })
	for tick := time.Tick(time.Second); ctx.Err() == nil; {
		select {
		case <-tick:
			s.keepHouse(time.Now())
		case <-ctx.Done():
		}
	}
	s.conn.Close()
	workers.Wait()
	if err := context.Cause(ctx); !errors.Is(err, context.Canceled) && !errors.Is(err, net.ErrClosed) {
		return err
	}
	return nil
}

func (s *Server) keepHouse(now time.Time) {
	if err := s.keys.refresh(now, s.backend.Certificate()); err != nil {
		s.log.Error("phones cannot get this gateway's key, and will use HTTPS", "error", err)
	}
	s.guard.reset()
	s.table.sweep(now)
	exchangesGauge.Set(float64(s.table.count.Load()))
}
