package kept

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

func gauge(name, help string) prometheus.Gauge {
	return promauto.NewGauge(prometheus.GaugeOpts{Name: "keelstone_certifier_" + name, Help: help})
}

var (
	keptBytes   = gauge("kept_bytes", "Memory that holds attested spends until the archive has them.")
	limitBytes  = gauge("kept_limit_bytes", "The bound on that memory.")
	shardsShort = gauge("kept_short_shards", "Shards with attested spends that were forgotten for lack of room, and are not archived yet.")
)

func (k *Slices) measure() {
	short := 0
	for _, sh := range k.shards {
		if sh.dropped > sh.archived {
			short++
		}
	}
	keptBytes.Set(float64(k.bytes))
	limitBytes.Set(float64(k.limit))
	shardsShort.Set(float64(short))
}
