package client_test

import (
	"context"
	"net"
	"sync/atomic"
	"time"
)

// wires are the connections to one gateway.
type wires struct {
	delay atomic.Int64 // each way
	dials atomic.Int32
	// While frozen, nothing arrives either way; while deaf, nothing reaches the client.
	frozen, deaf atomic.Bool
}

func (w *world) dial(ctx context.Context, network, address string) (net.Conn, error) {
	far, err := w.Dial(ctx, network, address)
	if err != nil {
		return nil, err
	}
	path := &w.wires[gatewayAt(address)]
	path.dials.Add(1)
	return path.connect(w.t.Context(), far), nil
}

func gatewayAt(address string) int { return int(address[len(address)-1] - '0') }

// connect returns the client's end of a wire to far.
func (p *wires) connect(ctx context.Context, far net.Conn) net.Conn {
	near, middle := net.Pipe()
	go p.carry(ctx, middle, far, p.frozen.Load)
	go p.carry(ctx, far, middle, func() bool { return p.frozen.Load() || p.deaf.Load() })
	return near
}

type packet struct {
	data []byte
	due  time.Time
}

func (p *wires) carry(ctx context.Context, from, to net.Conn, held func() bool) {
	defer to.Close()
	packets := make(chan packet, 1024)
	go func() {
		defer close(packets)
		for buffer := make([]byte, 1<<16); ; {
			n, err := from.Read(buffer)
			if err != nil {
				return
			}
			packets <- packet{append([]byte(nil), buffer[:n]...), time.Now().Add(time.Duration(p.delay.Load()))}
		}
	}()
	for next := range packets {
		for ctx.Err() == nil && (held() || time.Now().Before(next.due)) {
			select {
			case <-time.After(time.Millisecond):
			case <-ctx.Done():
			}
		}
		_, _ = to.Write(next.data) // a closed end loses it
	}
}
