package datagramserver_test

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/datagram"
	"keelstone.example/keelstone/internal/gateway"
	"keelstone.example/keelstone/internal/gateway/gatewaytest"
	"keelstone.example/keelstone/internal/sys/udp"
)

const oneWay, roundTrip = 30 * time.Millisecond, 60 * time.Millisecond

// air is a mobile link in memory, with real gateways at one end.
type air struct {
	*gatewaytest.Network
	t *testing.T

	mu       sync.Mutex
	gateways map[string]*port
	phones   map[netip.AddrPort]func([]byte)
	lose     func(packet) bool
	packets  []packet // all that were sent, lost or not
	submits  int      // spends that gateways sent to a shard
	https    int      // connections

	hangsHTTPS bool // no connection opens
}

type packet struct {
	datagram.Message
	raw     []byte
	phone   netip.AddrPort
	gateway string
}

func (f packet) fromPhone() bool {
	return f.Kind == datagram.Hello || f.Kind == datagram.Request || f.Kind == datagram.Knock
}

// isProof tells a part of a proof from a notice or a refusal, which are short.
func (f packet) isProof() bool { return f.Kind == datagram.Answer && len(f.raw) > 300 }

func scenario(t *testing.T, gateways int, test func(*testing.T, *air)) {
	synctest.Test(t, func(t *testing.T) {
		a := &air{Network: gatewaytest.New(t, 1, gateways), t: t, gateways: map[string]*port{}, phones: map[netip.AddrPort]func([]byte){}}
		for i := range gateways {
			a.start(i, gateway.Config{})
		}
		a.Do(func() {
			a.Lose = func(_, _ string, m any) bool {
				if submit, ok := m.(*wire.Submit); ok {
					a.with(func() { a.submits += len(submit.Tags) })
				}
				return false
			}
		})
		test(t, a)
		time.Sleep(time.Second) // for what is still in the air
	})
}

func (a *air) with(f func()) {
	a.mu.Lock()
	defer a.mu.Unlock()
	f()
}

func (a *air) start(index int, config gateway.Config) {
	p := &port{air: a, address: netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), uint16(7400+index)), in: make(chan udp.Datagram, 1<<15), closed: make(chan struct{})}
	a.with(func() { a.gateways[p.address.String()] = p })
	g := a.Start(index, config)
	go func() {
		if err := g.ServeDatagrams(p); err != nil {
			a.t.Error(err)
		}
	}()
	synctest.Wait()
}

func (a *air) setLoss(lose func(packet) bool) { a.with(func() { a.lose = lose }) }

// loseNth loses one datagram: the n-th from now, counted from 0, of those that match.
func (a *air) loseNth(n int, match func(packet) bool) {
	a.setLoss(func(f packet) bool {
		if match(f) {
			n--
			return n == -1
		}
		return false
	})
}

func (a *air) carry(phone netip.AddrPort, gateway string, raw []byte, arrive func(raw []byte)) {
	f := packet{raw: bytes.Clone(raw), phone: phone, gateway: gateway}
	f.Message, _ = datagram.Parse(f.raw)
	a.mu.Lock()
	defer a.mu.Unlock()
	a.packets = append(a.packets, f)
	if a.lose == nil || !a.lose(f) {
		time.AfterFunc(oneWay, func() { arrive(bytes.Clone(f.raw)) })
	}
}

// send sends a datagram from a phone's address.
func (a *air) send(from netip.AddrPort, to string, raw []byte) {
	a.carry(from, to, raw, func(raw []byte) {
		a.with(func() { a.gateways[to].in <- udp.Datagram{Path: udp.Path{Remote: from}, Data: raw} })
	})
}

// seen returns the datagrams of a kind that have been sent.
func (a *air) seen(kind datagram.Kind) (found []packet) {
	a.with(func() {
		found = slices.DeleteFunc(slices.Clone(a.packets), func(f packet) bool { return f.Kind != kind })
	})
	return found
}

// bytesOf returns what an address has sent, and what it has been sent.
func (a *air) bytesOf(phone netip.AddrPort) (sent, got int) {
	a.with(func() {
		for _, f := range a.packets {
			if f.phone == phone && f.fromPhone() {
				sent += len(f.raw)
			} else if f.phone == phone {
				got += len(f.raw)
			}
		}
	})
	return sent, got
}

func (a *air) wantSubmits(want int) {
	a.t.Helper()
	synctest.Wait()
	a.with(func() {
		if a.submits != want {
			a.t.Fatalf("the shard was sent %d spends, want %d", a.submits, want)
		}
	})
}

// client has a token, which an open network ignores, so that it needs no cookie.
func (a *air) client(o client.Options) *client.Client {
	if o.Token == "" {
		o.Token = "any"
	}
	if o.Sent == nil {
		o.Sent, o.NewSpends = new(memoryRecord), true // so that a spend which was turned away is told from one in doubt
		spend := a.Spend("any", "any")
		_ = client.NoteNewKey(o.Sent, spend.Signed().Owner) // memory does not fail
	}
	dial := a.Dial
	if o.Dial != nil {
		dial = o.Dial
	}
	o.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		a.with(func() { a.https++ })
		if a.hangsHTTPS {
			<-a.t.Context().Done()
			return nil, net.ErrClosed
		}
		return dial(ctx, network, address)
	}
	o.DialDatagram = func(_ context.Context, to string, receive func([]byte)) (io.WriteCloser, error) {
		s := &socket{air: a, to: to}
		a.with(func() {
			s.address = netip.AddrPortFrom(netip.MustParseAddr("192.0.2.1"), uint16(1000+len(a.phones)))
			a.phones[s.address] = receive
		})
		return s, nil
	}
	c, err := client.New(a.Public(), o)
	if err != nil {
		a.t.Fatal(err)
	}
	a.t.Cleanup(c.Close)
	return c
}

// spend sends a spend, with a round certified after each of the waits, and returns how long it took.
func (a *air) spend(c *client.Client, name any, want client.Outcome, rounds ...time.Duration) (client.Result, time.Duration) {
	a.t.Helper()
	for _, wait := range rounds {
		time.AfterFunc(wait, a.Certify)
	}
	began := time.Now()
	result, err := c.Spend(a.t.Context(), a.Spend(name, "payload"))
	if err != nil || result.Outcome != want {
		a.t.Fatalf("got %v (%s), %v; want %v", result.Outcome, result.Reason, err, want)
	}
	return result, time.Since(began)
}

type socket struct {
	air     *air
	address netip.AddrPort
	to      string
}

func (s *socket) Write(b []byte) (int, error) {
	s.air.send(s.address, s.to, b)
	return len(b), nil
}

func (s *socket) Close() error {
	s.air.with(func() { s.air.phones[s.address] = nil })
	return nil
}

// port is a gateway's socket.
type port struct {
	air     *air
	address netip.AddrPort
	in      chan udp.Datagram
	closed  chan struct{}
	// junk, while it is set, fills the rest of every batch, which takes a millisecond to read.
	junk atomic.Bool
	// crowded makes that junk the Hellos of other phones, whose replies go nowhere.
	crowded atomic.Bool
	// slow, while it is set, makes each write take seconds.
	slow atomic.Bool
}

func (p *port) Address() netip.AddrPort { return p.address }

func (p *port) Read(batch []udp.Datagram) (n int, _ error) {
	if p.junk.Load() {
		time.Sleep(time.Millisecond)
		for ; n < len(batch)-len(p.in); n++ {
			batch[n].Data = batch[n].Data[:0]
			if p.crowded.Load() {
				batch[n] = udp.Datagram{Data: append(batch[n].Data, datagram.NewHello(datagram.ID{})...)}
			}
		}
	}
	for ; n == 0 || n < len(batch) && len(p.in) > 0; n++ {
		select {
		case d := <-p.in:
			room := batch[n].Data[:cap(batch[n].Data)]
			batch[n] = udp.Datagram{Path: d.Path, Data: room[:copy(room, d.Data)]}
		case <-p.closed:
			return 0, net.ErrClosed
		}
	}
	return n, nil
}

func (p *port) Write(batch []udp.Datagram) {
	if p.slow.Load() {
		time.Sleep(3 * time.Second)
	}
	for _, d := range batch {
		if !d.Remote.IsValid() {
			continue
		}
		p.air.carry(d.Remote, p.address.String(), d.Data, func(raw []byte) {
			p.air.with(func() {
				if receive := p.air.phones[d.Remote]; receive != nil {
					receive(raw)
				}
			})
		})
	}
}

func (p *port) Close() error {
	close(p.closed)
	return nil
}
