package transport

import (
	"testing"
	"time"
)

func TestAFetchWaitsForALongReplyOverASlowLink(t *testing.T) {
	t.Parallel()
	const size, pieces = 1 << 20, 64
	c := newCluster(t)
	slow := c.open(c.config(certifier))
	go func() {
		conn, err := greetNext(slow, c.listeners[certifier])
		if err != nil {
			return
		}
		defer conn.close()
		announce(conn, size, 0)
		for range pieces {
			time.Sleep((timeFor(0) + time.Second) / pieces)
			_, _ = conn.tls.Write(make([]byte, size/pieces)) // Fetch shows any failure
		}
		<-t.Context().Done()
	}()
	if reply, err := c.open(c.config(leader)).Fetch(t.Context(), c.node(certifier), []byte("a page")); err != nil || len(reply) != size {
		t.Fatalf("it got %d bytes: %v", len(reply), err)
	}
}
