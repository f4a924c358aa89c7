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

// NoteProbe counts a request for a sign of life. Past the limit it hangs up, and panics as HangUpOn does.
func (c *Conn) NoteProbe() {
	if !c.allowProbes(1) {
		panic(http.ErrAbortHandler)
	}
	c.paidFrames.Add(1 + framesPerAnswer) // its headers, and the answer's
}

// NoteCall pays for the HTTP/2 frames of a request that its caller answers for.
func (c *Conn) NoteCall() { c.paidFrames.Add(framesPerCall) }

// allowProbes drops the connection if it has sent too many.
func (c *Conn) allowProbes(n int) bool {
	if c.proxy || c.probes.AllowN(time.Now(), n) {
		return true
	}
	if !c.flooded.Swap(true) { // more of its frames may have been read already
		HungUpTotal.Inc()
		c.Drop()
	}
	return false
}
