package datagramserver

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// fate is what became of a datagram.
type fate uint8

const (
	taken      fate = iota // a new request
	greeted                // a Hello
	busy                   // a Hello that there was no room for
	repeated               // a known request, from its own address
	replayed               // a known request, from another, as after a NAT's change of port
	challenged             // asked for a cookie
	stale                  // too old, or for a key that has gone
	shunned                // from a sender that has wasted too much
	malformed              // not of this protocol, or it does not open
	knocked                // asked for a turn
	unopened               // has yet to meet one of those
	fates
)

var fateNames = [...]string{"taken", "greeted", "busy", "repeated", "replayed", "challenged", "stale", "shunned", "malformed", "knocked"}

var (
	receivedTotal = countersByFate()
	sentBytes     = promauto.NewCounter(prometheus.CounterOpts{
		Name: "keelstone_gateway_datagram_sent_bytes_total", Help: "Bytes sent to clients in datagrams.",
	})
	remindersTotal = promauto.NewCounter(prometheus.CounterOpts{
		Name: "keelstone_gateway_datagram_reminders_total", Help: "Phones that were told that their request had not arrived.",
	})
	paceGauge = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "keelstone_gateway_datagram_pace", Help: "Proofs a second that the gateway's link has shown it can carry to phones.",
	})
	exchangesGauge = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "keelstone_gateway_datagram_exchanges", Help: "Sealed requests that are pending, or remembered against replays.",
	})
)

func countersByFate() (counters [len(fateNames)]prometheus.Counter) {
	vector := promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "keelstone_gateway_datagrams_total", Help: "Datagrams received, by what became of them.",
	}, []string{"fate"})
	for f, name := range fateNames {
		counters[f] = vector.WithLabelValues(name)
	}
	return counters
}

// count moves one batch's counts to the metrics.
func count(counts *[fates]int) {
	for f, counter := range receivedTotal {
		if counts[f] > 0 {
			counter.Add(float64(counts[f]))
		}
	}
	clear(counts[:])
}
