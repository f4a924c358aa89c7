package conns

import (
	"net"

	"keelstone.example/keelstone/internal/gateway/clock"
)

// handshakeLimiter turns away the TLS connections that there is no room for. It does so
// before they are read, counted or given a goroutine: a new phone cannot be asked
// to hold back, so a flood of them is survived only if refusing is next to free.
type handshakeLimiter struct {
	net.Listener
	admits func(net.Conn) bool
}

func (l handshakeLimiter) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		if err != nil || l.admits(conn) {
			return conn, err
		}
		refuseHandshake(conn)
	}
}

// admitsHandshake asks whether the gateway has room for another client, and then whether the cores have.
// A trusted proxy is always let in: it would take a refusal for the gateway's failure.
func (s *Server) admitsHandshake(conn net.Conn) bool {
	return s.table.proxies.made(conn) || s.config.AdmitsHandshake() && s.table.scheduler.admitHandshake(clock.Now())
}

// internalErrorAlert is a whole TLS record.
var internalErrorAlert = []byte{21, 3, 3, 0, 2, 2, 80}

func refuseHandshake(conn net.Conn) {
	refusedHandshakesTotal.Inc()
	_, _ = conn.Write(internalErrorAlert) // a new socket has room, and its client may have gone
	conn.Close()
}
