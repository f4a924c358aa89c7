package streams

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gorilla/websocket"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/internal/gateway/access"
)

// A write may start just after its stream is cut off.
func TestAWriteThatOutlivesTheCutOffIsEnded(t *testing.T) {
	carriers := make(chan *socketCarrier, 1)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		upgraded, _ := upgrader.Upgrade(w, r, nil)
		carriers <- newSocketCarrier(upgraded.NetConn(), nil)
	}))
	defer server.Close()
	deaf, response, err := websocket.DefaultDialer.Dial("ws"+strings.TrimPrefix(server.URL, "http"), nil)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	defer deaf.Close()
	c := <-carriers
	defer c.conn.Close()
	s := &session{outbox: newOutbox(c.abort, new(atomic.Int64), new(access.Caller)), carrier: c}

	s.close()
	ended := make(chan error, 1)
	go func() { ended <- s.send([]pb.Batch{make(pb.Batch, 64<<20)}) }()
	for range 1000 {
		select {
		case err := <-ended:
			if err == nil {
				t.Fatal("the write did not block, so nothing was tested")
			}
			return
		case <-time.After(10 * time.Millisecond):
			s.close() // as Sweep does
		}
	}
	t.Fatal("the stream's writer is blocked for good")
}
