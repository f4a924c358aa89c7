package node

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/pprof"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"keelstone.example/keelstone/internal/config"
	"keelstone.example/keelstone/internal/fault"
)

// probePatience is how long a node's loop may take to answer a health check.
const probePatience = 2 * time.Second

var (
	readyGauge = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "keelstone_node_ready", Help: "1 if the node is caught up and can do its job.",
	})
	infoGauge = promauto.NewGaugeVec(prometheus.GaugeOpts{
		Name: "keelstone_node_info", Help: "Always 1; the labels say which node this is.",
	}, []string{"node", "role", "network"})
	memoryCapGauge = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "keelstone_node_memory_cap_bytes", Help: "The memory cap that was asked for, or 0.",
	})
	rosterGauge = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "keelstone_roster_version", Help: "The version of the roster in use.",
	})
)

// serveAdmin serves metrics, health checks and profiles. It has no
// authentication, so it listens on loopback unless the configuration says otherwise.
func (n *node) serveAdmin(listener net.Listener) {
	infoGauge.WithLabelValues(n.folder.Name, n.folder.Self().Role.String(), n.folder.Network.ID.String()).Set(1)
	memoryCapGauge.Set(float64(n.settings.MemoryCap))
	mux := http.NewServeMux()
	metrics := promhttp.Handler()
	mux.HandleFunc("GET /metrics", func(w http.ResponseWriter, r *http.Request) {
		_, _ = n.ready(r.Context()) // refreshes the gauge
		metrics.ServeHTTP(w, r)
	})
	mux.HandleFunc("GET /livez", func(w http.ResponseWriter, r *http.Request) {
		_, err := n.ready(r.Context())
		verdict(w, err == nil, "live")
	})
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, r *http.Request) {
		ready, _ := n.ready(r.Context())
		w.Header().Set(config.KeyHeader, n.folder.PublicKey.String())
		verdict(w, ready, "ready")
	})
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/debug/pprof/symbol", pprof.Symbol)
	mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	mux.Handle("/faults", fault.Handler())
	mux.Handle("/faults/", fault.Handler())
	server := http.Server{Handler: mux, ReadHeaderTimeout: 10 * time.Second, IdleTimeout: 2 * time.Minute}
	n.fail(server.Serve(listener))
}

func (n *node) ready(ctx context.Context) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, probePatience)
	defer cancel()
	ready, err := n.service.ready(ctx)
	if ready = ready && !n.stopping.Load(); ready {
		readyGauge.Set(1)
	} else {
		readyGauge.Set(0)
	}
	return ready, err
}

func verdict(w http.ResponseWriter, good bool, word string) {
	if !good {
		http.Error(w, "not "+word, http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(w, word)
}
