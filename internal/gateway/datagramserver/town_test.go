package datagramserver_test

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	crand "crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"flag"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/internal/datagram"
	"keelstone.example/keelstone/internal/gateway"
	"keelstone.example/keelstone/internal/gateway/access"
	"keelstone.example/keelstone/internal/gateway/gatewaytest"
	"keelstone.example/keelstone/internal/sys/udp"
	"keelstone.example/keelstone/proof"
)

const (
	townStreams = 8
	// deeperTree is the bytes that 20 million leaves would add to a proof, and about what a real certificate adds to a Key.
	deeperTree = 240
)

var townSeed = flag.Uint64("seed", 1, "picks a town's requests, their times, and the packets that are lost")

// diceKey is that of a request's own dice in its context, which its sockets draw from.
type diceKey struct{}

// conditions are what a town's gateway has to work with.
type conditions struct {
	// The link's cost of a byte and of a packet, and its queue, each way.
	perByte, perPacket, queue time.Duration
	// shardsApart gives the shards a link of their own, with no limit.
	shardsApart bool
	// farthest, if set, spreads the phones' round trips from 15 ms to this.
	farthest time.Duration
	// certifyIn is how long the round that closes in a given second takes to be certified.
	certifyIn func(second int) time.Duration
	// stalls has the gateway's socket stand still for 100 to 300 ms in each second.
	stalls bool
	// depth, if set, is how many siblings a spend's proof has.
	depth int
	// newSpends has the apps say so. They are then told of a refusal, and a patient one waits again.
	newSpends bool
	// seed, if set, stands in for the flag.
	seed uint64
}

// town is one real gateway behind a link with a limit, and the clients of bench --phone-share 0.8.
type town struct {
	*gatewaytest.Network
	conditions
	*port
	t       *testing.T
	began   time.Time
	dice    *dice
	in, out *bottleneck

	phones     sync.Map // from a phone's address to its *townSocket
	sockets    atomic.Uint32
	requests   sync.WaitGroup
	apps       *client.Devices
	browsers   *client.Devices
	streams    []*client.Stream
	streamDice *dice
	streamed   sync.Map // from a tag to the channel for its outcome

	parts        atomic.Int64 // of final answers that the gateway has sent
	stalledUntil atomic.Int64 // in Unix nanoseconds

	mu      sync.Mutex
	seconds [120]tally
}

// tally counts what became of the requests that began in some seconds, and what was sent in them.
type tally struct {
	offered, served, refused int
	hellos, requests, sealed int // sealed counts each Request once
	fallbacks                int // connections of phones that began by datagram
	waits                    []time.Duration
}

func (t tally) wait(share float64) time.Duration {
	if len(t.waits) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(t.waits))[int(share*float64(len(t.waits)))].Round(time.Millisecond)
}

func (t tally) repeats() float64 { return float64(t.requests-t.sealed) / float64(t.sealed) }

func (t tally) String() string {
	return fmt.Sprintf("of %d, %d served and %d refused; p50 %v, p99 %v; %d Hellos, %.2f repeats, %d turned to HTTPS",
		t.offered, t.served, t.refused, t.wait(0.5), t.wait(0.99), t.hellos, t.repeats(), t.fallbacks)
}

func inTown(t *testing.T, c conditions, test func(*testing.T, *town)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		w := &town{Network: gatewaytest.New(t, 1, 1), conditions: c, t: t, began: time.Now(), dice: newDice(cmp.Or(c.seed, *townSeed))}
		w.Depth = c.depth
		w.port = &port{address: netip.MustParseAddrPort(gateway0), in: make(chan udp.Datagram, 1<<14), closed: make(chan struct{})}
		w.in = &bottleneck{perByte: c.perByte, perPacket: c.perPacket, queue: c.queue}
		w.out = &bottleneck{perByte: c.perByte, perPacket: c.perPacket, queue: c.queue}
		config := gateway.Config{TokensFile: t.TempDir() + "/tokens.json"}
		roots := certificate(t, &config)
		token, err := access.AddToken(config.TokensFile, access.Token{Name: "town", Rate: 1e6, Burst: 1e6, Quota: 1e9, Streams: townStreams})
		if err != nil {
			t.Fatal(err)
		}
		g := w.Start(0, config)
		go g.ServeDatagrams(w) //nolint:errcheck // a gateway that does not serve fails its test
		w.connect(client.Options{Gateways: []string{"https://" + gateway0}, Token: token, Timeout: 8 * time.Second, NewSpends: c.newSpends, RootCAs: roots, Dial: w.dial})
		w.began = time.Now()
		w.linkShards(g)
		if c.stalls {
			stalls := w.dice.another()
			w.Every(970*time.Millisecond, func() {
				w.stalledUntil.Store(time.Now().Add(stalls.between(100*time.Millisecond, 300*time.Millisecond)).UnixNano())
			})
		}
		test(t, w)
	})
}

// linkShards has the shard's traffic cross the link, and certifies a round each second.
func (w *town) linkShards(g *gatewaytest.Gateway) {
	path := way{there: w.out, back: w.in, delay: 500 * time.Microsecond, dice: w.dice.another()}
	if w.shardsApart {
		path.there, path.back = nil, nil
	}
	to, from := newFlow(path), newFlow(path.reversed())
	leader := roster.Node{Name: roster.AggregatorName(0, 0), Role: roster.Aggregator}
	var held []func() // the proofs of the round that is being made
	closing := false
	w.Do(func() {
		w.Lose = func(_, _ string, m any) bool {
			switch m := m.(type) {
			case *wire.Submit:
				to.write(len(m.Data)+8*len(m.Tags), func() {})
			case *wire.Certified:
				closing = true
			case *wire.Status:
				closing = false
			case *wire.Answers:
				proofs := len(m.Data) / 400
				send := func() { from.write(len(m.Data)+proofs*deeperTree, func() { g.Handle(leader, m) }) }
				if closing {
					held = append(held, send)
				} else {
					send()
				}
				return true
			}
			return false
		}
	})
	var last time.Time
	w.Every(time.Second, func() {
		w.Certify()
		var proofs []func()
		w.Do(func() { proofs, held = held, nil })
		delay := 90 * time.Millisecond
		if w.certifyIn != nil {
			delay = w.certifyIn(int(time.Since(w.began) / time.Second))
		}
		delay = max(delay, time.Until(last)+time.Millisecond)
		last = time.Now().Add(delay)
		time.AfterFunc(delay, func() {
			for _, send := range proofs {
				send()
			}
		})
	})
}

func (w *town) connect(o client.Options) {
	w.streamDice = w.dice.another()
	c, err := client.New(w.Public(), o)
	if err != nil {
		w.t.Fatal(err)
	}
	w.apps = c.Devices(client.DeviceOptions{Calls: client.Auto, DialDatagram: w.dialDatagram, Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
		w.count(time.Now(), func(t *tally) { t.fallbacks++ })
		return w.dial(ctx, network, address)
	}})
	w.browsers = c.Devices(client.DeviceOptions{Calls: client.HTTPS})
	for range townStreams {
		stream, err := c.OpenStream(w.t.Context(), client.StreamOptions{OnResult: func(r *client.Result) {
			waiter, _ := w.streamed.LoadAndDelete(r.Tag)
			waiter.(chan client.Outcome) <- r.Outcome
		}})
		if err != nil {
			w.t.Fatal(err)
		}
		w.streams = append(w.streams, stream)
	}
	w.t.Cleanup(func() {
		w.apps.Close()
		w.browsers.Close()
		for _, stream := range w.streams {
			stream.Close()
		}
		c.Close()
		w.Stop(0)
		time.Sleep(time.Minute) // for what is still on its way
	})
}

// toGateway is the way from a new client.
func (w *town) toGateway(ctx context.Context) way {
	own, _ := ctx.Value(diceKey{}).(*dice)
	trip, chance := roundTrip, cmp.Or(own, w.streamDice).another()
	if w.farthest > 0 {
		trip = chance.between(15*time.Millisecond, w.farthest)
	}
	return way{there: w.in, back: w.out, delay: trip / 2, loss: 0.01, dice: chance}
}

func (w *town) dial(ctx context.Context, network, address string) (net.Conn, error) {
	path := w.toGateway(ctx)
	for {
		there, sent := path.carry(tcpHeaders)
		back, answered := time.Duration(0), false
		if sent {
			back, answered = path.reversed().carry(tcpHeaders)
		}
		wait := time.Second
		if answered {
			wait = there + back
		}
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(wait):
		}
		if answered {
			break
		}
	}
	far, err := w.Dial(ctx, network, address)
	if err != nil {
		return nil, err
	}
	near, middle := net.Pipe()
	there, back := newFlow(path), newFlow(path.reversed())
	go there.relay(far, middle)
	go back.relay(middle, far)
	return &tcpConn{Conn: near, far: far, out: there}, nil
}

type townSocket struct {
	*town
	path    way
	address netip.AddrPort
	receive func([]byte)
	sealed  bool
}

func (w *town) dialDatagram(ctx context.Context, _ string, receive func([]byte)) (io.WriteCloser, error) {
	n := w.sockets.Add(1)
	s := &townSocket{town: w, path: w.toGateway(ctx), receive: receive, address: netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, byte(n >> 16), byte(n >> 8), byte(n)}), 1000)}
	w.phones.Store(s.address, s)
	return s, nil
}

func (s *townSocket) Write(b []byte) (int, error) {
	m, _ := datagram.Parse(b)
	s.count(time.Now(), func(t *tally) {
		if m.Kind == datagram.Hello {
			t.hellos++
			return
		}
		t.requests++
		if !s.sealed {
			t.sealed, s.sealed = t.sealed+1, true
		}
	})
	if took, arrives := s.path.carry(len(b) + udpHeaders); arrives {
		d := udp.Datagram{Path: udp.Path{Remote: s.address}, Data: bytes.Clone(b)}
		time.AfterFunc(took.Round(time.Millisecond), func() { s.port.in <- d })
	}
	return len(b), nil
}

func (s *townSocket) Close() error {
	s.phones.Delete(s.address)
	return nil
}

func (w *town) stall() { time.Sleep(time.Until(time.Unix(0, w.stalledUntil.Load()))) }

// Read and Write make the town its gateway's socket.
func (w *town) Read(batch []udp.Datagram) (int, error) {
	w.stall()
	return w.port.Read(batch)
}

func (w *town) Write(batch []udp.Datagram) {
	w.stall()
	for _, d := range batch {
		if m, _ := datagram.Parse(d.Data); m.Kind == datagram.Answer && len(d.Data) > 300 {
			w.parts.Add(1)
		}
		found, open := w.phones.Load(d.Remote)
		if !open {
			w.out.pass(fullSize(d.Data))
			continue
		}
		s, raw := found.(*townSocket), bytes.Clone(d.Data)
		if took, arrives := s.path.reversed().carry(fullSize(raw)); arrives {
			time.AfterFunc(took.Round(time.Millisecond), func() { s.receive(raw) })
		}
	}
}

// fullSize is what a reply would take of the link on a large network.
func fullSize(raw []byte) int {
	if len(raw) > 300 {
		return len(raw) + udpHeaders + deeperTree
	}
	return len(raw) + udpHeaders
}

func (w *town) count(at time.Time, change func(*tally)) {
	w.mu.Lock()
	defer w.mu.Unlock()
	change(&w.seconds[at.Sub(w.began)/time.Second])
}

// offer sends requests at random times. As in bench, about a fifth are lookups.
func (w *town) offer(perSecond float64, seconds int) {
	due := 0.0
	for range seconds * 1000 {
		for due += perSecond / 1000; due > 0; due -= w.dice.roll().ExpFloat64() {
			own := w.dice.another()
			w.requests.Go(func() { w.request(own) })
		}
		time.Sleep(time.Millisecond)
	}
}

func (w *town) request(own *dice) {
	began, name, lookup := time.Now(), own.Uint64(), own.roll().IntN(100) < 22
	outcome := w.send(own, name, lookup)
	w.count(began, func(t *tally) {
		t.offered++
		switch {
		case outcome == client.Refused:
			t.refused++
		case outcome != client.Unknown:
			t.served++
			if !lookup {
				t.waits = append(t.waits, time.Since(began))
			}
		}
	})
}

func (w *town) send(own *dice, name uint64, lookup bool) client.Outcome {
	var spend proof.SignedSpend
	if !lookup {
		spend = new(w.Spend(name, "payload")).Signed()
	}
	devices, stream, done := w.apps, w.streams[own.roll().IntN(townStreams)], make(chan client.Outcome, 1)
	switch lot := own.roll().IntN(100); {
	case lot < 20 && lookup:
		w.streamed.Store(name, done)
		_ = stream.Lookup(name, chaintest.Hash(name), 0) // it is open, and has room
		return <-done
	case lot < 20:
		w.streamed.Store(name, done)
		_ = stream.SpendSigned(name, &spend)
		return <-done
	case lot < 24:
		devices = w.browsers
	}
	var result client.Result
	ctx := context.WithValue(w.t.Context(), diceKey{}, own)
	if lookup {
		result, _ = devices.Lookup(ctx, "", chaintest.Hash(name), 0) // its outcome tells of any error
	} else {
		result, _ = devices.SpendSigned(ctx, "", spend)
	}
	return result.Outcome
}

// between waits for all requests to end, and adds up some seconds.
func (w *town) between(from, to int) (sum tally) {
	w.requests.Wait()
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, t := range w.seconds[from:to] {
		sum = tally{
			sum.offered + t.offered, sum.served + t.served, sum.refused + t.refused,
			sum.hellos + t.hellos, sum.requests + t.requests, sum.sealed + t.sealed, sum.fallbacks + t.fallbacks, append(sum.waits, t.waits...),
		}
	}
	return sum
}

// certificate makes the gateway's, and returns the roots that trust it.
func certificate(t *testing.T, config *gateway.Config) *x509.CertPool {
	// None of these fails with such arguments.
	key, _ := ecdsa.GenerateKey(elliptic.P256(), crand.Reader)
	template := &x509.Certificate{IPAddresses: []net.IP{{127, 0, 0, 1}}, NotAfter: time.Now().AddDate(1, 0, 0)}
	der, _ := x509.CreateCertificate(crand.Reader, template, template, key.Public(), key)
	secret, _ := x509.MarshalPKCS8PrivateKey(key)
	both := append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: secret})...)
	config.CertFile = t.TempDir() + "/tls.pem"
	config.KeyFile = config.CertFile
	if err := os.WriteFile(config.CertFile, both, 0o600); err != nil {
		t.Fatal(err)
	}
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(both)
	return roots
}
