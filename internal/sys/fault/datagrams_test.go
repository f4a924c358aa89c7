//go:build faults

package fault

import (
	"testing"
	"testing/synctest"
	"time"

	"keelstone.example/keelstone/internal/sys/udp"
)

// echo gives back the first datagram of each write.
type echo struct {
	udp.Conn
	sent chan udp.Datagram
}

func (e echo) Write(batch []udp.Datagram) { e.sent <- batch[0] }

func (e echo) Read(batch []udp.Datagram) (int, error) {
	batch[0] = <-e.sent
	return 1, nil
}

func TestDatagramsObeyTheLink(t *testing.T) {
	turnOn(t, "link.slow", "200ms")
	turnOn(t, "link.narrow", "1024ms") // a millisecond a KiB
	synctest.Test(t, func(t *testing.T) {
		inward.freeAt, outward.freeAt = time.Time{}, time.Time{}
		link, start := Datagrams(echo{sent: make(chan udp.Datagram, 1)}), time.Now()
		data, got := make([]byte, 1<<10), make([]udp.Datagram, 1)
		link.Write([]udp.Datagram{{Data: data}})
		data[0] = 1 // a writer reuses its buffer
		_, _ = link.Read(got)
		if took := time.Since(start); took != 202*time.Millisecond || got[0].Data[0] != 0 {
			t.Errorf("it took %v, and starts with %d", took, got[0].Data[0])
		}
	})
}
