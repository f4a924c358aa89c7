package node

import (
	"context"
	"net/http"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	dto "github.com/prometheus/client_model/go"
	"golang.org/x/sync/singleflight"

	"keelstone.example/keelstone/internal/certifier/check"
	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/store/tree"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/internal/sys/release"
)

var (
	readyGauge      = gauge("node_ready", "1 if the node is caught up and can do its job.")
	liveGauge       = gauge("node_live", "1 if the node's logic answered this scrape within 2 s.")
	memoryCapGauge  = gauge("node_memory_cap_bytes", "The memory cap in force, or 0.")
	freeGauge       = gauge("node_disk_free_bytes", "Free space on the disk of the node's data.")
	clockGauge      = gauge("node_time_seconds", "The node's clock when this scrape began.")
	backupGauge     = gauge("node_backup_time_seconds", "When the last backup of this folder succeeded, or 0.")
	rosterGauge     = gauge("roster_version", "The version of the roster in use.")
	entryGauge      = gauge("roster_entry", "The height of the newest entry in the chain of rosters that the node obeys.")
	generationGauge = gauge("roster_generation", "The height of the entry by which a seat last changed hands, or 0.")
	mappedGauge     = gauge("tree_mapped_bytes", "Memory that the tree holds outside the Go heap.")
	infoGauge       = promauto.NewGaugeVec(prometheus.GaugeOpts{
		Name: "keelstone_node_info", Help: "Always 1; the labels say which node this is.",
	}, []string{"node", "role", "network", "version"})
)

func gauge(name, help string) prometheus.Gauge {
	return promauto.NewGauge(prometheus.GaugeOpts{Name: "keelstone_" + name, Help: help})
}

// owners says which role each family of metrics is about. One binary registers
// them all, and a gateway that reported a replica's zeros would set off alerts.
var owners = map[string]roster.Role{
	"aggregator": roster.Aggregator, "leafstore": roster.Aggregator, "log": roster.Aggregator,
	"sequencer": roster.Aggregator, "tree": roster.Aggregator,
	"certifier": roster.Certifier, "checker": roster.Checker, "gateway": roster.Gateway,
}

// reports tells whether a node of this role serves the metric of this name.
func reports(role roster.Role, name string) bool {
	family, _, _ := strings.Cut(strings.TrimPrefix(name, "keelstone_"), "_")
	owner, owned := owners[family]
	aboutChecking := role == roster.Checker && check.Measures(name)
	return !owned || owner == role || aboutChecking
}

// metrics serves those of the node's own role.
func (n *node) metrics() http.Handler {
	self := n.folder.Self()
	infoGauge.WithLabelValues(self.Name, self.Role.String(), n.folder.Network.ID.String(), release.Version()).Set(1)
	memoryCapGauge.Set(float64(n.settings.MemoryCap))
	gather := func() (any, error) {
		n.measure()
		families, err := prometheus.DefaultGatherer.Gather()
		return slices.DeleteFunc(families, func(f *dto.MetricFamily) bool { return !reports(self.Role, f.GetName()) }), err
	}
	// Scrapes that overlap share one gathering, and hold nothing that another needs
	// while they are sent. Compressing would take a megabyte for each.
	var gathering singleflight.Group
	return promhttp.HandlerFor(prometheus.GathererFunc(func() ([]*dto.MetricFamily, error) {
		families, err, _ := gathering.Do("", gather)
		return families.([]*dto.MetricFamily), err
	}), promhttp.HandlerOpts{DisableCompression: true})
}

// measure sets the gauges that nothing else keeps up to date.
func (n *node) measure() {
	clockGauge.Set(float64(time.Now().UnixMilli()) / 1000)
	ready, err := n.ready(context.Background())
	flag := map[bool]float64{true: 1}
	readyGauge.Set(flag[ready])
	liveGauge.Set(flag[err == nil])
	mappedGauge.Set(float64(tree.MappedBytes()))
	for _, dir := range []string{n.folder.Dir, n.folder.Path(config.DataDir)} { // a gateway may have no data
		if free, err := disk.OS(dir).Free(); err == nil {
			freeGauge.Set(float64(free))
		}
	}
	if stamp, err := os.Stat(n.folder.Path(config.StampFile)); err == nil {
		backupGauge.Set(float64(stamp.ModTime().Unix()))
	}
}
