package carrier

import (
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"keelstone.example/keelstone/internal/sys/sockets"
)

// hosts is a network in memory. Every name has the same four addresses, of which the first three are silent.
type hosts struct {
	mu    sync.Mutex
	asked []string
}

const live = "192.0.2.2"

func (h *hosts) ask(address string) (replies bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.asked = append(h.asked, address)
	return strings.HasPrefix(address, live)
}

func (h *hosts) takeAsked() (asked []string) {
	synctest.Wait()
	h.mu.Lock()
	defer h.mu.Unlock()
	asked, h.asked = h.asked, nil
	return asked
}

type echoSocket struct {
	hosts   *hosts
	address string
	receive func([]byte)
}

func (s echoSocket) Write(b []byte) (int, error) {
	if s.hosts.ask(s.address) {
		s.receive(b)
	}
	return len(b), nil
}

func (echoSocket) Close() error { return nil }

func (h *hosts) addresses() *Addresses {
	a := NewAddresses()
	a.lookUp = func(_ context.Context, _, host string) (ips []netip.Addr, _ error) {
		if host == "unknown.example" {
			return nil, errors.New("no such host")
		}
		for _, ip := range []string{"2001:db8::1", "2001:db8::2", "192.0.2.1", live} {
			ips = append(ips, netip.MustParseAddr(ip))
		}
		return ips, nil
	}
	a.dial = func(ctx context.Context, _, address string) (net.Conn, error) {
		if !h.ask(address) {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		near, far := net.Pipe()
		go far.Write([]byte{1}) //nolint:errcheck // the test reads it
		return near, nil
	}
	a.dialUDP = func(_ context.Context, address string, receive func([]byte)) (io.WriteCloser, error) {
		return echoSocket{h, address, receive}, nil
	}
	return a
}

func TestAConnectionGetsPastSilentAddressesAndTheNextGoesStraightThere(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := new(hosts).addresses()
		for _, want := range []time.Duration{3 * sockets.HeadStart, 0} {
			began := time.Now()
			conn, err := a.Dial(t.Context(), "tcp", "gateway.example:7400")
			if err != nil || time.Since(began) != want {
				t.Fatalf("%v after %v, want a connection after %v", err, time.Since(began), want)
			}
			if _, err := conn.Read(make([]byte, 1)); err != nil {
				t.Fatal(err)
			}
		}
		if _, err := a.Dial(t.Context(), "tcp", "unknown.example:7400"); !NeverSent(err) {
			t.Fatalf("a name with no address gave %v", err)
		}
	})
}

func TestEachNewSocketTriesAnotherAddressUntilOneReplies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := new(hosts)
		a := h.addresses()
		var asked []string
		for _, gateway := range []string{"a.example:1", "a.example:1", "a.example:1", "a.example:1", "a.example:1", "b.example:2"} {
			socket, err := a.DialDatagram(t.Context(), gateway, func([]byte) {})
			if err == nil {
				_, err = socket.Write([]byte("hello"))
			}
			if err != nil {
				t.Fatal(err)
			}
			asked = append(asked, h.takeAsked()...)
		}
		// The second gateway starts with the family that has worked.
		want := []string{"[2001:db8::1]:1", "192.0.2.1:1", "[2001:db8::2]:1", live + ":1", live + ":1", "192.0.2.1:2"}
		if !slices.Equal(asked, want) {
			t.Fatalf("it asked %v, want %v", asked, want)
		}
	})
}
