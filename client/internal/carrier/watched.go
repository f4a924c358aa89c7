package carrier

import (
	"net"
	"sync"
	"time"
)

// watchedConn closes an HTTP/2 connection that has been pinged and brings no byte. The HTTP library
// counts only whole frames as life, and on a slow link one of those takes seconds.
type watchedConn struct {
	net.Conn

	mu     sync.Mutex
	timer  *time.Timer // nil until the handshake is over
	pinged bool
}

func (c *watchedConn) watch() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.timer == nil {
		c.timer = time.AfterFunc(probeAfter, c.check)
	}
}

// check counts from the ping and not from the last byte, or a process that was held up would blame the gateway.
func (c *watchedConn) check() {
	c.mu.Lock()
	unanswered := c.pinged
	if !unanswered {
		c.pinged = true
		c.timer.Reset(pingTimeout)
	}
	c.mu.Unlock()
	if unanswered {
		c.Close()
	}
}

func (c *watchedConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case c.timer == nil:
	case err != nil:
		c.timer.Stop()
	case n > 0:
		c.pinged = false
		c.timer.Reset(probeAfter)
	}
	return n, err
}
