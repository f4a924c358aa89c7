// Package meters registers a gateway's metrics. Each is declared in the package that sets it.
package meters

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// Prefix begins the name of each metric.
const Prefix = "keelstone_gateway_"

// Gauge registers a gauge.
func Gauge(name, help string) prometheus.Gauge {
	return promauto.NewGauge(prometheus.GaugeOpts{Name: Prefix + name, Help: help})
}

// Counter registers a counter.
func Counter(name, help string) prometheus.Counter {
	return promauto.NewCounter(prometheus.CounterOpts{Name: Prefix + name, Help: help})
}
