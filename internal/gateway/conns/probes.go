package conns

import (
	"net/http"
	"time"

	"golang.org/x/time/rate"
)

// Pings need no token, and honest clients send them too. A limit by address would let one flood cut off every
// caller behind the same NAT, so each connection has its own. A trusted proxy's carries many clients', and has none.

// NewProbeLimiter allows far more signs of life than a client has use for. They
// count against no caller's rate, but each costs the gateway a read and a write.
func NewProbeLimiter() *rate.Limiter { return rate.NewLimiter(100, 1000) }

// probeBytes is about the size of an HTTP/2 ping in its TLS record.
const probeBytes = 40

// NoteProbe counts a request for a sign of life. Past the limit it hangs up, and panics as HangUpOn does.
func (c *Conn) NoteProbe() {
	if !c.allowProbes(1) {
		panic(http.ErrAbortHandler)
	}
}

// noteIdleBytes counts what an HTTP/2 connection sends outside any call. The library
// answers its pings unseen, so that is all that shows them. A token answers for its own connections.
func (c *Conn) noteIdleBytes(bytes int) {
	if c.owner.Load() != nil {
		return
	}
	c.idleBytes += min(bytes, FreeBytes) // a new connection may bring hundreds of calls before the first has begun
	if probes := c.idleBytes / probeBytes; probes > 0 {
		c.idleBytes %= probeBytes
		c.allowProbes(probes)
	}
}

// NoteCall gives back what the headers of a call were counted as, since they came before it began.
func (c *Conn) NoteCall() {
	if c.http2.Load() && c.owner.Load() == nil {
		c.probes.AllowN(time.Now(), -FreeBytes/probeBytes)
	}
}

// allowProbes drops the connection if it has sent too many.
func (c *Conn) allowProbes(n int) bool {
	if c.proxy || c.probes.AllowN(time.Now(), n) {
		return true
	}
	HungUpTotal.Inc()
	c.Drop()
	return false
}
