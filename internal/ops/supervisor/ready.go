package supervisor

import (
	"context"
	"errors"
	"maps"
	"net"
	"net/http"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/sys/sockets"
	"keelstone.example/keelstone/proof"
)

const (
	probeEvery    = 50 * time.Millisecond
	probePatience = 3 * time.Second
	// stragglerPatience is how long readiness waits for nodes that the network can do without.
	stragglerPatience = 30 * time.Second
)

var dial = sockets.Dialler(net.Dialer{})

// WaitReady returns once spends are taken. Until then it keeps calling waiting
// with the nodes that are running but not ready. It fails if so many nodes have
// given up that the rest can never take spends.
func (s *Supervisor) WaitReady(ctx context.Context, waiting func(names []string)) error {
	probes := &http.Client{Timeout: probePatience, Transport: &http.Transport{DialContext: dial}}
	defer probes.CloseIdleConnections()
	lastUnable := time.Now()
	for sleep(ctx, probeEvery) {
		var members *roster.Roster
		unready, failed, starting := map[string]bool{}, map[string]bool{}, map[string]bool{}
		children := s.current()
		for name, c := range children {
			if c.folder != nil {
				members = c.folder.Roster
			}
			if c.folder != nil && passes(ctx, probes, c.folder, "/readyz") {
				continue
			}
			unready[name] = true
			if !c.done() {
				starting[name] = true
			} else if c.failed && !c.retired { // a retired node's successor is about to come
				failed[name] = true
			}
		}
		switch {
		case len(failed) == len(children) || members == nil || !takesSpends(members, failed):
			return errors.New("too many nodes failed for the network to start")
		case len(unready) == len(children) || !takesSpends(members, unready):
			lastUnable = time.Now()
		case len(starting) == 0 || time.Since(lastUnable) > stragglerPatience:
			return nil
		}
		waiting(slices.Sorted(maps.Keys(starting)))
	}
	return ctx.Err()
}

// takesSpends reports whether the network works without the absent nodes.
func takesSpends(r *roster.Roster, absent map[string]bool) bool {
	present := func(nodes []roster.Node) int {
		return len(slices.DeleteFunc(nodes, func(n roster.Node) bool { return absent[n.Name] }))
	}
	for _, shard := range r.Shards() {
		if 2*present(r.Replicas(shard)) <= len(r.Replicas(shard)) {
			return false
		}
	}
	return present(r.Certifiers()) >= proof.Quorum && present(r.ServingGateways()) > 0
}

func passes(ctx context.Context, probes *http.Client, f *config.Folder, path string) bool {
	request, err := http.NewRequestWithContext(ctx, http.MethodHead, "http://"+f.AdminAddress()+path, nil)
	if err != nil {
		return false
	}
	response, err := probes.Do(request)
	if err != nil {
		return false
	}
	response.Body.Close()
	return response.StatusCode == http.StatusOK && response.Header.Get(config.KeyHeader) == f.PublicKey.String()
}
