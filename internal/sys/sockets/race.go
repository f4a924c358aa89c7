package sockets

import (
	"context"
	"net"
	"time"
)

// HeadStart is how long the likeliest address of a name may take before the next is dialled beside it, as in RFC 8305.
const HeadStart = 250 * time.Millisecond

// An Attempt dials one address.
type Attempt func(context.Context) (net.Conn, error)

// Race makes count attempts, which it takes from next one by one, and returns the first connection
// that opens, or the last error. Each attempt starts once another has failed, or stagger after the one before.
func Race(ctx context.Context, count int, stagger time.Duration, next func() Attempt) (_ net.Conn, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type dialled struct {
		conn net.Conn
		err  error
	}
	results, over := make(chan dialled), make(chan struct{})
	defer close(over)
	for racing := 0; racing > 0 || count > 0; {
		var another <-chan time.Time
		if count > 0 {
			attempt := next()
			racing, count, another = racing+1, count-1, time.After(stagger)
			go func() {
				conn, err := attempt(ctx)
				select {
				case results <- dialled{conn, err}:
				case <-over:
					if err == nil {
						conn.Close()
					}
				}
			}()
		}
		select {
		case r := <-results:
			if r.err == nil {
				return r.conn, nil
			}
			racing, err = racing-1, r.err
		case <-another:
		}
	}
	return nil, err
}
