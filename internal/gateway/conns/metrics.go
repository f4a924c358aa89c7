package conns

import (
	"keelstone.example/keelstone/internal/gateway/meters"
)

var (
	openConnections        = meters.Gauge("connections", "Open HTTP connections, not counting WebSockets.")
	certificateExpiry      = meters.Gauge("certificate_expiry_seconds", "When the TLS certificate in use, or one that it depends on, expires. It is 0 without one.")
	refusedHandshakesTotal = meters.Counter("refused_handshakes_total", "New TLS connections turned away for overload.")
	evictedTotal           = meters.Counter("evicted_total", "Connections without a token that were closed to make room.")
)

// HungUpTotal is shared with the streams, which hang up by themselves.
var HungUpTotal = meters.Counter("hung_up_total", "Connections and streams closed because their caller stayed far over its limits.")
