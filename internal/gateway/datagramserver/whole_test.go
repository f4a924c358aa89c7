package datagramserver

import (
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"keelstone.example/keelstone/internal/datagram"
)

func TestAProofIsOneDatagramOnlyWhereItsLossWouldSoonShow(t *testing.T) {
	for name, c := range map[string]struct {
		phone    string
		proof    int
		forecast bool
		want     []int // datagrams in the first copy, and in the second
	}{
		"a short proof":             {"[2001:db8::1]:9", 1000, true, []int{1, 1}},
		"a long one over IPv4":      {"192.0.2.1:9", 1400, true, []int{1, 2}},
		"a long one over IPv6":      {"[2001:db8::1]:9", 1400, true, []int{2, 2}},
		"too long for any path":     {"192.0.2.1:9", 1500, true, []int{2, 2}},
		"the gateway has been idle": {"192.0.2.1:9", 1000, false, []int{2, 2}},
	} {
		synctest.Test(t, func(t *testing.T) {
			r := newRig()
			if c.forecast {
				r.outbox.forecast.note(time.Now(), time.Second)
				time.Sleep(time.Second)
			}
			x, reply := r.exchange(), certification
			x.first.path.Remote, reply.Proof = netip.MustParseAddrPort(c.phone), make([]byte, c.proof)
			x.Deliver(acceptance)
			r.writeAll()
			x.Deliver(reply)
			first, second := r.newBatch(), r.newBatch()
			x.push(first, time.Now())
			x.repeat(arrival{path: x.first.path}, second, time.Now())
			if got := []int{len(first.datagrams), len(second.datagrams)}; !slices.Equal(got, c.want) || len(second.datagrams[0].Data) > datagram.MaxSize {
				t.Errorf("%s: %v datagrams, want %v", name, got, c.want)
			}
		})
	}
}
