package transport

import (
	"net"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/wire"
)

// hostListener has each connection come from the host that was last set.
type hostListener struct {
	net.Listener
	host atomic.Pointer[net.TCPAddr]
}

type hostConn struct {
	net.Conn
	host net.Addr
}

func (c hostConn) RemoteAddr() net.Addr { return c.host }

func (l *hostListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return hostConn{conn, l.host.Load()}, err
}

// A cold start listens for one second.
func TestAFloodOfStrangersDoesNotCrowdOutANodeThatJoinedSince(t *testing.T) {
	inMemory(t, func(t *testing.T, c *cluster, _ *wires) {
		port := &hostListener{Listener: c.listeners[certifier]}
		c.listeners[certifier] = port
		shown, flooder := c.hearStrangers(certifier), c.newcomer(c.Roster.Version)
		port.host.Store(&net.TCPAddr{IP: net.IPv4(192, 0, 2, 1)})
		for range 4 * maxIntroductions {
			idle, err := flooder.dialAs(t.Context(), c.node(certifier), introduceLane, introduction+"99")
			if err != nil {
				t.Fatal(err)
			}
			defer idle.close()
		}
		port.host.Store(&net.TCPAddr{IP: net.IPv4(192, 0, 2, 2)})
		c.newcomer(c.Roster.Version+1).Send(certifier, &wire.Probe{})
		select {
		case <-shown:
		case <-time.After(time.Second / 2):
			t.Fatal("the newer roster was not shown")
		}
	})
}
