package transport

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"keelstone.example/keelstone/internal/cluster/wire"
)

var laneNames = [allLanes]string{
	wire.Control: "control", wire.Data: "data", wire.Burst: "burst", secondBurst: "burst", wire.Background: "background",
}

var (
	sentBytes     = counter("sent_bytes", "Message bytes written to peers.", "lane")
	receivedBytes = counter("received_bytes", "Message bytes read from peers.", "lane")
	dropped       = counter("dropped_messages", "Messages that were never sent.", "lane", "reason")
	broken        = counter("broken_connections", "Connections with peers that ended.", "lane")
	rejected      = counter("rejected_connections", "Connections ended for a bad handshake, another version of the protocol, or a bad or slow message.", "reason")
	unknownKinds  = counter("unknown_messages", "Messages that were skipped, as this build does not know their kind.").WithLabelValues()
)

// A series that first appears at 1 shows no increase, so alerts would miss it.
func init() {
	for _, lane := range laneNames {
		dropped.WithLabelValues(lane, "queue_full")
	}
	rejected.WithLabelValues("handshake")
	rejected.WithLabelValues("message")
	rejected.WithLabelValues("slow")
	rejected.WithLabelValues("version")
}

func counter(name, help string, labels ...string) *prometheus.CounterVec {
	return promauto.NewCounterVec(prometheus.CounterOpts{Name: "keelstone_transport_" + name + "_total", Help: help}, labels)
}
