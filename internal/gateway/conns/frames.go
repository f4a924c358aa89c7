package conns

import (
	"context"
	"crypto/tls"
	"net/http"

	"golang.org/x/net/http2"
)

// The HTTP/2 library answers pings, settings and bad requests unseen, and no caller's rate counts
// those. So the frames are counted as they pass. Calls and answers pay for what honest clients send
// with them: a gRPC client may follow each frame of an answer with a ping, a setting and two
// window updates. Any other frame counts as a probe.
const (
	framesPerAnswer = 4
	// framesPerCall covers its headers and the answer's, trailers, and a reset from either end.
	framesPerCall = 24
	// firstFrames lets a new connection open and cancel all its calls before the first has begun.
	firstFrames = 2 * maxConnectionCalls
)

// frameScanner finds the frames' headers in one direction of a connection.
type frameScanner struct {
	header [9]byte
	filled int // bytes of header
	skip   int // bytes before the next header
}

func (s *frameScanner) scan(p []byte, found func(http2.FrameHeader)) {
	for len(p) > s.skip {
		p, s.skip = p[s.skip:], 0
		n := copy(s.header[s.filled:], p)
		p, s.filled = p[n:], s.filled+n
		if h := s.header; s.filled == len(h) {
			s.filled, s.skip = 0, int(h[0])<<16|int(h[1])<<8|int(h[2])
			found(http2.FrameHeader{Length: uint32(s.skip), Type: http2.FrameType(h[3]), Flags: http2.Flags(h[4])})
		}
	}
	s.skip -= len(p)
}

func (c *Conn) receivedFrame(h http2.FrameHeader) {
	if h.Type != http2.FrameData || h.Length == 0 || h.Flags.Has(http2.FlagDataPadded) {
		c.chargeFrames(1)
	}
}

func (c *Conn) sentFrame(h http2.FrameHeader) {
	switch h.Type {
	case http2.FrameData:
		c.paidFrames.Add(framesPerAnswer)
	case http2.FrameHeaders: // so an error that the library answers by itself earns nothing
		c.chargeFrames(framesPerAnswer)
	case http2.FrameRSTStream: // as for data that belongs to no call
		c.chargeFrames(1)
	default:
	}
}

func (c *Conn) chargeFrames(n int64) {
	if c.paidFrames.Add(-n) < 0 {
		c.paidFrames.Add(n)
		c.allowProbes(int(n))
	}
}

// readPlain counts the frames in what the socket gave, if that began with HTTP/2's preface.
func (c *Conn) readPlain(p []byte) {
	if !c.plainHTTP2.Load() {
		due := http2.ClientPreface[len(http2.ClientPreface)-c.prefaceDue:]
		n := min(len(due), len(p))
		if due == "" || string(p[:n]) != due[:n] {
			c.prefaceDue = 0
			return
		}
		c.prefaceDue -= n
		c.plainHTTP2.Store(c.prefaceDue == 0)
	}
	c.received.scan(p, c.receivedFrame)
}

// Write counts the frames of HTTP/2 without TLS.
func (c *Conn) Write(p []byte) (int, error) {
	if c.plainHTTP2.Load() {
		c.sent.scan(p, c.sentFrame)
	}
	return c.Conn.Write(p)
}

// secureHTTP2 counts the frames within TLS.
type secureHTTP2 struct {
	*tls.Conn
	beneath *Conn
}

func (s secureHTTP2) Read(p []byte) (int, error) {
	n, err := s.Conn.Read(p)
	s.beneath.received.scan(p[:n], s.beneath.receivedFrame)
	return n, err
}

func (s secureHTTP2) Write(p []byte) (int, error) {
	s.beneath.sent.scan(p, s.beneath.sentFrame)
	return s.Conn.Write(p)
}

// countSecureFrames has server speak HTTP/2 through a secureHTTP2.
//
//nolint:staticcheck // the copy of this package in net/http takes nothing but a *tls.Conn
func countSecureFrames(server *http.Server) {
	// The default scheduler looks at every open call for each frame that it writes, and most calls only wait for
	// their round. So each would cost more as a surge grew. This one keeps only those with something to write.
	h2 := &http2.Server{NewWriteScheduler: http2.NewRandomWriteScheduler}
	_ = http2.ConfigureServer(server, h2) // it fails only for a list of ciphers, and there is none
	server.TLSNextProto[http2.NextProtoTLS] = func(_ *http.Server, conn *tls.Conn, handler http.Handler) {
		ctx := withConnection(context.WithValue(context.Background(), http.ServerContextKey, server), conn)
		h2.ServeConn(secureHTTP2{conn, FromContext(ctx)}, &http2.ServeConnOpts{Context: ctx, BaseConfig: server, Handler: handler})
	}
}
