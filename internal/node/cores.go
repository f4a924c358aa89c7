package node

import (
	"net"
	"os"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/sys/parallel"
)

// minGatewayThreads keeps a gateway's reads, routing and writes from queueing behind each other.
const minGatewayThreads = 4

// shareCores counts the node's cores. It takes only a share for a gateway whose whole network
// is on this machine. With a thread for every core, each small message wakes an idle one,
// which costs as much as the message and takes that core from the certifiers.
// GOMAXPROCS in the environment turns this off.
func (n *node) shareCores() {
	if os.Getenv("GOMAXPROCS") != "" {
		return
	}
	r := n.rosters.current()
	parallel.CountCores(func(cores int) int {
		if n.folder.Self().Role != roster.Gateway || !onOneHost(r) {
			return cores
		}
		return min(cores, max(minGatewayThreads, cores/(2*len(r.ServingGateways())+2)))
	})
}

func onOneHost(r *roster.Roster) bool {
	hosts := map[string]bool{}
	for _, n := range r.Servers() {
		hosts[hostOf(n)] = true
	}
	return len(hosts) == 1
}

func hostOf(n roster.Node) string {
	host, _, _ := net.SplitHostPort(n.Address) // the roster has been checked
	return host
}
