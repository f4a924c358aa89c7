package streams

import (
	"bufio"
	"net"
	"net/http"

	pb "keelstone.example/keelstone/api/keelstone/v1"
)

const (
	// maxCredit lets the largest message come in fragments as short as their headers.
	maxCredit = 2*pb.MaxRequestBytes + framingCredit
	// framingCredit covers the headers of a short message's frames.
	framingCredit = 64
)

// meteredSocket ends a WebSocket that sends far more framing than content. The library's read
// limit counts only content, and it skips empty fragments without returning, however many come.
// Only the goroutine that reads uses credit.
type meteredSocket struct {
	net.Conn
	credit int // the bytes that may still be read
}

func (s *meteredSocket) Read(p []byte) (int, error) {
	if s.credit < 0 {
		return 0, errFlooding
	}
	n, err := s.Conn.Read(p)
	s.credit -= n
	return n, err
}

// received pays for a whole message, ping or pong of this size.
func (s *meteredSocket) received(size int) {
	s.credit = min(s.credit+2*size+framingCredit, maxCredit)
}

// meteringWriter gives the WebSocket library a meteredSocket when it takes over the connection.
type meteringWriter struct{ http.ResponseWriter }

func (w meteringWriter) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	conn, buffers, err := http.NewResponseController(w.ResponseWriter).Hijack()
	if err != nil {
		return nil, nil, err
	}
	return &meteredSocket{Conn: conn, credit: maxCredit}, buffers, nil
}

// upgrade makes a WebSocket of r's connection. If it fails, it has replied or hung up.
func upgrade(w http.ResponseWriter, r *http.Request) (*socketCarrier, error) {
	conn, err := upgrader.Upgrade(meteringWriter{w}, r, nil)
	if err != nil {
		return nil, err
	}
	return &socketCarrier{conn: conn, socket: conn.NetConn().(*meteredSocket)}, nil
}
