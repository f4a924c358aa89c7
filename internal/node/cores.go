package node

import (
	"net"
	"os"
	"runtime"

	"keelstone.example/keelstone/internal/cluster/roster"
)

// minGatewayThreads keeps a gateway's reads, routing and writes from queueing behind each other.
const minGatewayThreads = 4

// shareCores limits the threads of a gateway whose whole network is on this
// machine. With a thread for every core, each small message wakes an idle one,
// which costs as much as the message and takes that core from the certifiers.
// GOMAXPROCS in the environment turns this off.
func shareCores(self roster.Node, r *roster.Roster) {
	if self.Role != roster.Gateway || os.Getenv("GOMAXPROCS") != "" || !onOneHost(r) {
		return
	}
	cores := runtime.GOMAXPROCS(0)
	runtime.GOMAXPROCS(min(cores, max(minGatewayThreads, cores/(2*len(r.ServingGateways())+2))))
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
