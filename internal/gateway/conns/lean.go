//go:build lean

package conns

import (
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// leanHTTP2 is an experiment: the least that HTTP/2 can cost for a single call. It has
// no flow control, limits, timeouts, streaming or trailers, so it must not serve anyone.
// See journal/https-connections.md.
type leanHTTP2 struct {
	conn    *tls.Conn
	mu      sync.Mutex // guards the rest
	out     bytes.Buffer
	block   bytes.Buffer
	framer  *http2.Framer
	encoder *hpack.Encoder
}

func init() {
	experiment = func(s *http.Server) {
		s.TLSConfig.NextProtos = []string{"h2", "http/1.1"}
		s.Protocols.SetUnencryptedHTTP2(false)
		s.TLSNextProto = map[string]func(*http.Server, *tls.Conn, http.Handler){"h2": serveLean}
	}
}

type leanCall struct {
	request      *http.Request
	header       http.Header
	status       int
	body, answer bytes.Buffer
}

func (c *leanCall) Header() http.Header         { return c.header }
func (c *leanCall) WriteHeader(status int)      { c.status = status }
func (c *leanCall) Write(b []byte) (int, error) { return c.answer.Write(b) }

func serveLean(_ *http.Server, conn *tls.Conn, handler http.Handler) {
	ctx, cancel := context.WithCancel(withConnection(context.Background(), conn))
	defer cancel()
	l := &leanHTTP2{conn: conn}
	l.framer, l.encoder = http2.NewFramer(&l.out, conn), hpack.NewEncoder(&l.block)
	l.framer.ReadMetaHeaders = hpack.NewDecoder(4096, nil)
	if _, err := io.ReadFull(conn, make([]byte, len(http2.ClientPreface))); err != nil {
		return
	}
	_ = l.framer.WriteSettings()
	calls := map[uint32]*leanCall{}
	for {
		frame, err := l.framer.ReadFrame()
		if err != nil {
			return
		}
		id, ended := frame.Header().StreamID, false
		switch f := frame.(type) {
		case *http2.SettingsFrame:
			if !f.IsAck() {
				l.send(func() { _ = l.framer.WriteSettingsAck() })
			}
		case *http2.PingFrame:
			l.send(func() { _ = l.framer.WritePing(true, f.Data) })
		case *http2.MetaHeadersFrame:
			calls[id], ended = newLeanCall(ctx, f), f.StreamEnded()
		case *http2.DataFrame:
			if c := calls[id]; c != nil {
				c.body.Write(f.Data())
				ended = f.StreamEnded()
			}
		}
		if ended {
			go l.answer(id, calls[id], handler)
			delete(calls, id)
		}
	}
}

func newLeanCall(ctx context.Context, f *http2.MetaHeadersFrame) *leanCall {
	path := f.PseudoValue("path")
	r := http.Request{Method: f.PseudoValue("method"), URL: &url.URL{Path: path}, RequestURI: path, ProtoMajor: 2, Header: http.Header{}}
	for _, field := range f.RegularFields() {
		r.Header.Add(field.Name, field.Value)
	}
	return &leanCall{request: r.WithContext(ctx), header: http.Header{}, status: http.StatusOK}
}

func (l *leanHTTP2) answer(id uint32, c *leanCall, handler http.Handler) {
	c.request.Body, c.request.ContentLength = io.NopCloser(&c.body), int64(c.body.Len())
	handler.ServeHTTP(c, c.request)
	l.send(func() {
		l.block.Reset()
		_ = l.encoder.WriteField(hpack.HeaderField{Name: ":status", Value: strconv.Itoa(c.status)})
		for name, values := range c.header {
			_ = l.encoder.WriteField(hpack.HeaderField{Name: strings.ToLower(name), Value: values[0]})
		}
		_ = l.framer.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: l.block.Bytes(), EndHeaders: true})
		_ = l.framer.WriteData(id, true, c.answer.Bytes())
	})
}

func (l *leanHTTP2) send(write func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	write()
	l.conn.NetConn().(*Conn).Expect(l.out.Len())
	_, _ = l.conn.Write(l.out.Bytes())
	l.out.Reset()
}
