package datagram

import (
	"context"
	"io"
	"net"
	"time"

	"keelstone.example/keelstone/internal/sys/sockets"
)

// MaxExpect bounds the wait that a notice may ask for. It keeps a NAT's mapping alive.
const MaxExpect = 5 * time.Second

// DialUDP opens a socket to a gateway, on a new port that links it to no other. Each Write
// sends one datagram. Each that comes is passed to receive, which keeps it and never
// blocks. If the socket fails, as when the gateway's port is closed, receive gets nil.
func DialUDP(ctx context.Context, address string, receive func([]byte)) (io.WriteCloser, error) {
	conn, err := sockets.Dial(&net.Dialer{Timeout: 3 * time.Second}, ctx, "udp", address)
	if err != nil {
		return nil, err
	}
	go func() {
		for {
			buffer := make([]byte, MaxWholeSize+1)
			n, err := conn.Read(buffer)
			if err != nil {
				receive(nil)
				return
			}
			receive(buffer[:n])
		}
	}()
	return conn, nil
}
