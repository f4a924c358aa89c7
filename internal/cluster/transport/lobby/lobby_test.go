package lobby

import (
	"fmt"
	"net"
	"net/netip"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// caller is a connection that only has an address and can be closed.
type caller struct {
	net.Conn
	address string
	closed  bool
}

func (c *caller) RemoteAddr() net.Addr {
	return net.TCPAddrFromAddrPort(netip.AddrPortFrom(netip.MustParseAddr(c.address), 5000))
}

func (c *caller) Close() error {
	c.closed = true
	return nil
}

func TestAFloodDisplacesOnlyItself(t *testing.T) {
	for name, address := range map[string]func(int) string{
		"one address":  func(int) string { return "192.0.2.2" },
		"one IPv6 /64": func(i int) string { return fmt.Sprintf("2001:db8::%x", i) },
	} {
		l, honest := New(8, 1000), &caller{address: "192.0.2.1"}
		l.Enter(honest)
		var flood []*caller
		for i := range 100 {
			flood = append(flood, &caller{address: address(i)})
			l.Enter(flood[i])
		}
		if honest.closed {
			t.Errorf("%s: another host was displaced", name)
		}
		for i, c := range flood {
			if c.closed != (i < 100-7) {
				t.Errorf("%s: connection %d: closed is %v", name, i, c.closed)
			}
		}
	}
}

func TestIdleSocketsDoNotDisplaceACallerAtTheirOwnAddress(t *testing.T) {
	l, honest := New(8, 1000), &caller{address: "192.0.2.1"}
	if err := l.Enter(honest).AwaitTurn(t.Context()); err != nil {
		t.Fatal(err)
	}
	for range 100 {
		l.Enter(&caller{address: honest.address})
	}
	if honest.closed {
		t.Fatal("it was displaced")
	}
}

func TestLeavingFreesASlotOnce(t *testing.T) {
	l, left, second := New(1, 1000), &caller{address: "192.0.2.1"}, &caller{address: "192.0.2.1"}
	guest := l.Enter(left)
	guest.Leave()
	guest.Leave()
	l.Enter(second)
	l.Enter(&caller{address: "192.0.2.1"})
	if left.closed || !second.closed || guest.AwaitTurn(t.Context()) == nil {
		t.Fatalf("closed: the one that left %v, the next %v", left.closed, second.closed)
	}
}

func TestHostsTakeTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const perSecond, flood = 10, 200
		l, began := New(512, perSecond), time.Now()
		var all sync.WaitGroup
		for range flood {
			guest := l.Enter(&caller{address: "192.0.2.2"})
			all.Go(func() { _ = guest.AwaitTurn(t.Context()) })
		}
		synctest.Wait()
		err := l.Enter(&caller{address: "192.0.2.1"}).AwaitTurn(t.Context())
		if waited := time.Since(began); err != nil || waited > 3*time.Second/perSecond {
			t.Errorf("another host waited %v: %v", waited, err)
		}
		all.Wait()
		if took := time.Since(began); took < (flood/perSecond-1)*time.Second {
			t.Errorf("the flood had all its turns in %v", took)
		}
	})
}
