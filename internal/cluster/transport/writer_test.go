package transport

import (
	"bytes"
	"sync/atomic"
	"testing"

	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/sys/rawio"
)

// crampedSocket takes all of one write, half of the next and none of the third.
type crampedSocket struct {
	rawio.TryWriter
	tries atomic.Int64
}

func (s *crampedSocket) TryWrite(p []byte) int {
	return s.TryWriter.TryWrite(p[:len(p)*int(s.tries.Add(1)%3)/2])
}

func TestWhatASenderCannotWriteAtOnceFollowsInOrder(t *testing.T) {
	c := newCluster(t)
	from, _ := c.start(leader)
	_, inbox := c.start(certifier)
	data := func(i uint64) []byte { return bytes.Repeat([]byte{byte(i)}, int(1+i*i*31%(2*maxAtOnce))) }
	var sent, received uint64
	exchange := func(count int) {
		for range count {
			from.Send(certifier, &wire.Ahead{Index: sent, Bulk: wire.Bulk{Data: data(sent)}})
			sent++
		}
		for ; received < sent; received++ {
			if m := next[wire.Ahead](t, inbox, leader); m.Index != received || !bytes.Equal(m.Data, data(received)) {
				t.Fatalf("message %d came in the place of %d, or changed", m.Index, received)
			}
		}
	}
	exchange(1)
	w := from.link(linkKey{certifier, wire.LaneOf(&wire.Ahead{})}).writer.Load()
	socket := &crampedSocket{TryWriter: w.conn.socket.tryer}
	if socket.TryWriter == nil {
		t.Skip("only Linux writes at once")
	}
	w.conn.socket.tryer = socket
	for turn := 0; socket.tries.Load() < 100; turn++ {
		if turn == 1e6 {
			t.Fatal("senders seldom write at once")
		}
		w.mu.Lock()
		w.usedAt = w.usedAt.Add(-minQuiet)
		w.mu.Unlock()
		exchange(1 + turn%4)
	}
}
