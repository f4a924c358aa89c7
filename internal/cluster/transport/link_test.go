package transport

import (
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/wire"
)

// narrowListener's connections stall for good at the first large packet, once holed is set.
type narrowListener struct {
	net.Listener
	holed *atomic.Bool
}

func (l narrowListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return narrowConn{conn, l.holed}, err
}

type narrowConn struct {
	net.Conn
	holed *atomic.Bool
}

func (c narrowConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	for stalled := c.holed.Load() && n > 500; stalled && err == nil; {
		n = 0
		_, err = c.Conn.Read(p)
	}
	return n, err
}

// Otherwise probes, which are small, would go on showing a sound path.
func TestAPathThatDropsLargePacketsLosesItsSmallOnesToo(t *testing.T) {
	t.Parallel()
	c, holed := newCluster(t), new(atomic.Bool)
	c.listeners[certifier] = narrowListener{c.listeners[certifier], holed}
	_, inbox := c.start(certifier)
	from, _ := c.start(leader)
	from.Send(certifier, &wire.Ahead{})
	next[wire.Ahead](t, inbox, leader)
	from.Send(certifier, &wire.Probe{})
	next[wire.Probe](t, inbox, leader)

	holed.Store(true)
	heard := time.Now()
	for began := heard; time.Since(heard) < 2*time.Second; time.Sleep(50 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatal("probes still pass")
		}
		from.Send(certifier, &wire.Ahead{Bulk: wire.Bulk{Data: make([]byte, 2000)}})
		from.Send(certifier, &wire.Probe{})
		for len(inbox) > 0 {
			if _, probed := (<-inbox).m.(*wire.Probe); probed {
				heard = time.Now()
			}
		}
	}
}

// The operator's commands take such an error for a node that is down, and do not wait for it.
func TestAHostWithNoNameFailsAsADial(t *testing.T) {
	_, err := connect(t.Context(), "no name:7400") // which no name server is asked about
	if failure, ok := errors.AsType[*net.OpError](err); !ok || failure.Op != "dial" {
		t.Errorf("got %#v", err)
	}
}
