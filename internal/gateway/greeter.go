package gateway

import "net"

// greeter turns away the TLS connections that there is no room for. It does so
// before they are read, counted or given a goroutine: a new phone cannot be asked
// to hold back, so a flood of them is survived only if refusing is next to free.
type greeter struct {
	net.Listener
	greets func() bool
}

func (l greeter) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		if err != nil || l.greets() {
			return conn, err
		}
		refuseHandshake(conn)
	}
}

func (g *Gateway) shakesHands() bool { return g.Greets() && g.connections.usher.letIn(clock()) }

// internalErrorAlert is a whole TLS record.
var internalErrorAlert = []byte{21, 3, 3, 0, 2, 2, 80}

func refuseHandshake(conn net.Conn) {
	refusedHandshakesTotal.Inc()
	_, _ = conn.Write(internalErrorAlert) // a new socket has room, and its client may have gone
	conn.Close()
}
