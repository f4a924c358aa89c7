package machine

import (
	"fmt"
	"net/http"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/targets"
	"keelstone.example/keelstone/internal/cluster/wire"
)

// admin serves the service's metrics and health, and the network's targets for Prometheus.
func (s *service) admin(host string) http.Handler {
	f, mux := s.rosters.folder(), http.NewServeMux()
	targets.Handle(mux, f.Network.ID, s.rosters.current, host)
	mux.Handle("GET /metrics", promhttp.HandlerFor(s.metrics(), promhttp.HandlerOpts{}))
	mux.HandleFunc("GET /livez", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set(config.KeyHeader, f.PublicKey.String())
		fmt.Fprintln(w, "live")
	})
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set(config.KeyHeader, f.PublicKey.String())
		switch report := s.report(); {
		case report == nil:
			http.Error(w, "not ready", http.StatusServiceUnavailable)
		case len(report.Problems) > 0:
			http.Error(w, "not ready\n"+strings.Join(report.Problems, "\n"), http.StatusServiceUnavailable)
		default:
			fmt.Fprintln(w, "ready")
		}
	})
	return mux
}

func (s *service) metrics() *prometheus.Registry {
	registry := prometheus.NewRegistry()
	gauge := func(name, help string, value func(*wire.MachineReport) int) {
		registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 {
			if report := s.report(); report != nil {
				return float64(value(report))
			}
			return 0
		}))
	}
	gauge("keelstone_machine_nodes", "Nodes that run on this machine.", func(r *wire.MachineReport) int { return len(r.Running) })
	gauge("keelstone_machine_offers", "Further nodes that this machine offers to run.", func(r *wire.MachineReport) int { return len(r.Offers) })
	gauge("keelstone_machine_problems", "Problems that this machine's /readyz names.", func(r *wire.MachineReport) int { return len(r.Problems) })
	gauge("keelstone_machine_roster_version", "Version of the roster that this machine's service follows.", func(r *wire.MachineReport) int { return int(r.Version) })
	gauge("keelstone_machine_free_bytes", "Room on the disk that holds this machine's folder.", func(r *wire.MachineReport) int { return int(r.FreeBytes) })
	gauge("keelstone_machine_tokens_serial", "Edition of the tokens that this machine's gateways have.", func(*wire.MachineReport) int { return int(s.supplies.tokens.Load().Newest().Stamp().Serial) })
	return registry
}
