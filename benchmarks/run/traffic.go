package main

import (
	"context"
	"fmt"
	"os/exec"
	"strings"
	"time"
)

// socket is one end of a TCP connection of some node's.
type socket struct {
	node, peer string // peer is the address of the other end
	received   float64
}

// sockets reads the kernel's counts, by local and remote address. Those include TLS, and need nothing of the program.
func (n *network) sockets(ctx context.Context) (map[string]socket, error) {
	out, err := exec.CommandContext(ctx, "ss", "--tcp", "--info", "--numeric", "--processes", "--no-header", "--oneline").Output()
	if err != nil {
		return nil, fmt.Errorf("count the bytes between nodes with ss, of iproute2: %w", err)
	}
	names, sockets := map[int]string{}, map[string]socket{}
	for _, name := range n.nodes("") {
		names[n.pid(name)] = name
	}
	delete(names, 0)
	for line := range strings.Lines(string(out)) {
		if f, node := strings.Fields(line), names[int(numberAfter(strings.ReplaceAll(line, ",", " "), " pid="))]; node != "" {
			sockets[f[3]+" "+f[4]] = socket{node, f[4] + " " + f[3], numberAfter(line, " bytes_received:")}
		}
	}
	return sockets, nil
}

// sites returns each node's, which is empty on a network that names none.
func (n *network) sites(ctx context.Context) (map[string]string, error) {
	var status struct{ Nodes []struct{ Name, Site string } }
	_, err := n.command(ctx, &status, "status", "--network", n.path("certifier-0", "network.json"))
	sites := map[string]string{}
	for _, node := range status.Nodes {
		sites[node.Name] = node.Site
	}
	return sites, err
}

// traffic is bytes a second.
type traffic struct{ betweenNodes, betweenSites float64 }

// steadyTraffic measures the same time as steadyCores.
func (n *network) steadyTraffic(ctx context.Context, from time.Time) (t traffic, err error) {
	sites, err := n.sites(ctx)
	if err != nil {
		return t, err
	}
	_ = sleep(ctx, time.Until(from)+costSettle) // if ctx has ended, ss says so
	began := time.Now()
	before, err := n.sockets(ctx)
	if err != nil {
		return t, err
	}
	_ = sleep(ctx, time.Until(began)+n.duration)
	seconds := time.Since(began).Seconds()
	after, err := n.sockets(ctx)
	for key, s := range after {
		peer, isNode := after[s.peer]
		if !isNode {
			continue
		}
		rate := (s.received - before[key].received) / seconds
		if t.betweenNodes += rate; sites[s.node] != sites[peer.node] {
			t.betweenSites += rate
		}
	}
	return t, err
}
