package kept

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

func gauge(name, help string) prometheus.Gauge {
	return promauto.NewGauge(prometheus.GaugeOpts{Name: "keelstone_certifier_" + name, Help: help})
}

var (
	keptBytes  = gauge("kept_bytes", "Disk space that holds attested spends until the archive has them.")
	limitBytes = gauge("kept_limit_bytes", "The space that they may take: half of that and of what is free.")
	filesLost  = promauto.NewCounter(prometheus.CounterOpts{
		Name: "keelstone_certifier_kept_lost_files_total", Help: "Files in data/kept that were found deleted or cut short before the archive had what they held.",
	})
	shardsShort = gauge("kept_short_shards", "Shards for which too little of that space is left, so that this seat asks them to refuse new spends.")
)

func (k *Slices) measure() {
	var bytes int64
	short := 0
	for id, s := range k.shards {
		bytes += s.bytes
		if k.Short(id) {
			short++
		}
	}
	keptBytes.Set(float64(bytes))
	limitBytes.Set(float64(bytes+k.free) / 2)
	shardsShort.Set(float64(short))
}
