package node

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/pprof"
	"net/netip"
	"time"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/targets"
	"keelstone.example/keelstone/internal/ops/backup/feed"
	"keelstone.example/keelstone/internal/sys/fault"
)

// probePatience is how long a node's loop may take to answer a health check.
const probePatience = 2 * time.Second

// serveAdmin serves metrics, health checks, profiles and backups. Anyone who can
// reach it may read the first two, so it listens on loopback unless the
// configuration says otherwise.
func (n *node) serveAdmin(life context.Context, listener net.Listener) {
	n.keeper.FreeAtLeave(listener, n.peers)
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", n.metrics())
	mux.HandleFunc("GET /livez", func(w http.ResponseWriter, r *http.Request) {
		_, err := n.ready(r.Context())
		w.Header().Set(config.KeyHeader, n.folder.PublicKey.String())
		verdict(w, err == nil, "live")
	})
	mux.HandleFunc("GET /readyz", n.serveReadiness)
	mux.Handle("/debug/pprof/", localOnly(pprof.Index))
	mux.Handle("/debug/pprof/profile", localOnly(pprof.Profile))
	mux.Handle("/debug/pprof/symbol", localOnly(pprof.Symbol))
	mux.Handle("/debug/pprof/trace", localOnly(pprof.Trace))
	if l, ok := n.service.(*looped); ok && l.feed != nil {
		mux.Handle(feed.Prefix, l.feed)
	}
	targets.Handle(mux, n.folder.Network.ID, n.rosters.current, n.folder.Self().Machine())
	mux.Handle("/faults", fault.Handler())
	mux.Handle("/faults/", fault.Handler())
	server := newAdminServer(mux)
	context.AfterFunc(life, func() { server.Close() })
	n.fail(server.Serve(listener))
}

func (n *node) serveReadiness(w http.ResponseWriter, r *http.Request) {
	ctx, cancel := context.WithTimeout(r.Context(), probePatience)
	defer cancel()
	ready, _ := n.ready(ctx)
	w.Header().Set(config.KeyHeader, n.folder.PublicKey.String())
	verdict(w, ready, "ready")
	if need := n.follower.Need(); need != "" && !ready {
		fmt.Fprint(w, need)
	} else if l, ok := n.service.(*looped); ok && !ready {
		fmt.Fprint(w, l.waiting(ctx))
	}
	fmt.Fprint(w, n.rosters.outdated())
}

func (n *node) ready(ctx context.Context) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, probePatience)
	defer cancel()
	ready, err := n.service.ready(ctx)
	return ready && n.inService(), err
}

func (n *node) inService() bool { return !n.stopping.Load() && n.rosters.outdated() == "" }

// localOnly keeps other machines from taking profiles, which slow a node, when
// the admin port is opened to them for its metrics.
func localOnly(next http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if !sameMachine(r.RemoteAddr, fmt.Sprint(r.Context().Value(http.LocalAddrContextKey))) {
			http.Error(w, "profiles are served only to this machine", http.StatusForbidden)
			return
		}
		next(w, r)
	}
}

// sameMachine reports whether a connection's two addresses are of one machine.
func sameMachine(remoteAddress, localAddress string) bool {
	remote, _ := netip.ParseAddrPort(remoteAddress)
	local, _ := netip.ParseAddrPort(localAddress)
	return remote.Addr().IsLoopback() || remote.IsValid() && remote.Addr() == local.Addr()
}

func verdict(w http.ResponseWriter, good bool, word string) {
	if !good {
		http.Error(w, "not "+word, http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(w, word)
}
