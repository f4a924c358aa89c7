package bench

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"keelstone.example/keelstone/internal/datagram"
	"keelstone.example/keelstone/internal/sys/udp"
)

const (
	// phoneSockets have buffers enough between them for a round's proofs.
	phoneSockets = 64
	// phonesInARow use the same socket, so that their answers are read in batches.
	phonesInARow = 32
	// A socket that was emptied within justRead is not read again for a timer.
	justRead = time.Millisecond
)

// sharedSockets carry all the phones' datagrams, as a carrier's NAT would. A
// socket for each would need more files than a process may open. They hear no
// ICMP, so to these phones a closed port is silence.
type sharedSockets struct {
	all       []*sharedSocket
	turn      atomic.Uint32
	addresses sync.Map // from host:port to netip.AddrPort
	readers   sync.WaitGroup
	flooder   *flooder // nil without a flood
}

type sharedSocket struct {
	*udp.Socket
	reading sync.Mutex // held from when a datagram leaves the socket until its phone has it
	batch   []udp.Datagram
	opened  time.Time
	emptied atomic.Int64 // all that came up to this long after opened has been delivered

	mu     sync.Mutex
	phones map[datagram.ID]func([]byte)
}

func newSharedSocket(opened *udp.Socket) *sharedSocket {
	return &sharedSocket{Socket: opened, opened: time.Now(), batch: udp.NewBatch(datagram.MaxWholeSize + 1), phones: map[datagram.ID]func([]byte){}}
}

func openSharedSockets() (*sharedSockets, error) {
	s := new(sharedSockets)
	for range phoneSockets {
		opened, err := udp.Listen(":0")
		if err != nil {
			s.close()
			return nil, err
		}
		socket := newSharedSocket(opened)
		s.all = append(s.all, socket)
		s.readers.Go(func() { socket.Watch(socket.deliver) })
	}
	return s, nil
}

// flood has each request followed by this many hostile datagrams, which it counts in sent.
func (s *sharedSockets) flood(times int, sent *uint64) error {
	socket, err := udp.Listen(":0")
	if err != nil {
		return err
	}
	s.flooder = &flooder{times: times, socket: socket, sent: sent}
	s.readers.Go(s.flooder.listen)
	return nil
}

func (s *sharedSockets) close() {
	if s.flooder != nil {
		s.flooder.socket.Close()
	}
	for _, socket := range s.all {
		socket.Close()
	}
	s.readers.Wait()
}

// deliver hands all that has come to the phones that it is for.
func (s *sharedSocket) deliver() {
	s.reading.Lock()
	defer s.reading.Unlock()
	began := time.Now()
	defer func() { s.emptied.Store(int64(began.Sub(s.opened))) }()
	for n := len(s.batch); n == len(s.batch); {
		n = s.Poll(s.batch)
		for _, d := range s.batch[:n] {
			m, ok := datagram.Parse(d.Data)
			s.mu.Lock()
			receive := s.phones[m.ID]
			s.mu.Unlock()
			if ok && receive != nil {
				receive(bytes.Clone(d.Data))
			}
		}
	}
}

func (s *sharedSockets) dial(ctx context.Context, address string, receive func([]byte)) (io.WriteCloser, error) {
	to, known := s.addresses.Load(address)
	if !known {
		found, err := net.ResolveUDPAddr("udp", address)
		if err != nil {
			return nil, err
		}
		to = netip.AddrPortFrom(found.AddrPort().Addr().Unmap(), found.AddrPort().Port())
		s.addresses.Store(address, to)
	}
	socket := s.all[s.turn.Add(1)/phonesInARow%phoneSockets]
	return &phoneSocket{trip: tripOf(ctx), shared: socket, to: udp.Path{Remote: to.(netip.AddrPort)}, receive: receive, flooder: s.flooder}, nil
}

// phoneSocket is one phone's use of a shared socket. It gets the datagrams that have the ID of its first.
type phoneSocket struct {
	trip    *trip
	shared  *sharedSocket
	to      udp.Path
	receive func([]byte) // nil once it is registered
	id      datagram.ID
	flooder *flooder // nil once it has overheard the request
}

func (p *phoneSocket) Write(b []byte) (int, error) {
	m, _ := datagram.Parse(b)
	p.trip.sent(m.Kind)
	if p.receive != nil {
		if m.Kind == datagram.Knock {
			p.receive = p.trip.noteTold(p.receive)
		}
		p.shared.mu.Lock()
		p.shared.phones[m.ID] = p.receive
		p.shared.mu.Unlock()
		p.id, p.receive = m.ID, nil
	}
	d := udp.Datagram{Path: p.to, Data: b}
	p.shared.Write([]udp.Datagram{d})
	if p.flooder != nil && m.Kind == datagram.Request {
		p.flooder.follow(d, p.shared.Socket)
		p.flooder = nil
	}
	return len(b), nil
}

// CatchUp keeps a phone from blaming the gateway when it is bench's reader that is late.
func (p *phoneSocket) CatchUp() {
	if s := p.shared; time.Since(s.opened)-time.Duration(s.emptied.Load()) > justRead {
		s.deliver()
	}
}

func (p *phoneSocket) Close() error {
	p.shared.mu.Lock()
	defer p.shared.mu.Unlock()
	delete(p.shared.phones, p.id)
	return nil
}
