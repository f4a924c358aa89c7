// Package targets lists a network's processes for Prometheus to scrape.
package targets

import (
	"encoding/json"
	"net"
	"net/http"
	"strconv"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/proof"
)

// Group is an entry of Prometheus's service discovery, by file or by HTTP.
type Group struct {
	Targets []string          `json:"targets"`
	Labels  map[string]string `json:"labels"`
}

// List returns the nodes and the machines' services. If only is set, it returns that host's, at their loopback addresses.
func List(network proof.Hash, r *roster.Roster, only string) []Group {
	nodes, groups := r.Servers(), []Group{}
	for _, m := range r.Machines {
		nodes = append(nodes, m.Service())
	}
	for _, n := range nodes {
		host, port, _ := net.SplitHostPort(n.Admin)
		address := n.Admin
		if only != "" {
			if host != only {
				continue
			}
			address = net.JoinHostPort("127.0.0.1", port)
		}
		labels := map[string]string{"network": network.String()[:8], "node": n.Name, "role": n.Role.String(), "instance": n.Admin}
		if n.Role.HoldsShard() {
			labels["shard"] = strconv.Itoa(int(n.Shard))
		}
		if n.Site != "" {
			labels["site"] = n.Site
		}
		if n.On != "" {
			labels["machine"] = n.On
		}
		groups = append(groups, Group{[]string{address}, labels})
	}
	return groups
}

// Handle serves the list for http_sd_configs: whole at /targets, and that of the named host at /targets/local.
func Handle(mux *http.ServeMux, network proof.Hash, current func() *roster.Roster, host string) {
	for path, only := range map[string]string{"GET /targets": "", "GET /targets/local": host} {
		mux.HandleFunc(path, func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Type", "application/json")
			groups := List(network, current(), only)
			for _, g := range groups { // by which an alert tells a thief's roster from a repair
				g.Labels["host"], _, _ = net.SplitHostPort(g.Labels["instance"])
			}
			_ = json.NewEncoder(w).Encode(groups) // it fails only if the caller has gone
		})
	}
}
