package setup

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"strconv"
	"sync"

	"keelstone.example/keelstone/internal/sys/sockets"
)

const (
	loopback = "127.0.0.1"
	// DefaultBasePort is the first port of a network on many machines.
	DefaultBasePort = 7400
	maxPort         = 65535
)

// leases keeps open the sockets by which this process has claimed runs of ports.
var leases sync.Map

// FreePorts returns the first of count consecutive loopback ports that are free
// now. They lie outside the range that the system lends to outgoing connections,
// one of which could take the port of a node that is down.
//
// The nodes will not listen for a while, and meanwhile another network might
// choose the same ports. So this process binds the UDP port before the first until
// it exits, which other callers respect and no node needs.
func FreePorts(count int) (int, error) {
	low, high := LentPorts()
	bases := basePorts(count, low, high)
	for _, i := range rand.Perm(len(bases)) {
		base := bases[i]
		lease, err := net.ListenPacket("udp", address(loopback, base-1))
		if err != nil {
			continue
		}
		if portsFree(base, count) {
			leases.Store(base, lease)
			return base, nil
		}
		lease.Close()
	}
	return 0, errors.New("found no run of free ports: choose one with --base-port")
}

// ReleasePorts gives up the claim on a run that FreePorts returned. There are only 200.
func ReleasePorts(base int) {
	if lease, held := leases.LoadAndDelete(base); held {
		lease.(net.PacketConn).Close()
	}
}

// LentPorts returns the range of ports that the system lends to outgoing connections.
func LentPorts() (low, high int) {
	text, _ := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range") // only Linux has it
	if _, err := fmt.Sscan(string(text), &low, &high); err != nil {
		return 49152, maxPort
	}
	return low, high
}

// basePorts returns where runs of count ports may start: from 10000 to 29900, or in place of
// those that are lent, from the top down. If all are lent, it makes do with the former.
func basePorts(count, low, high int) (bases []int) {
	var usual []int
	for i := range 200 {
		first := 10000 + 100*i
		usual = append(usual, first)
		for _, base := range []int{first, (maxPort-count)/100*100 - 100*i} {
			if base+count <= low || base-1 > high {
				bases = append(bases, base)
				break
			}
		}
	}
	if len(bases) == 0 {
		return usual
	}
	return bases
}

func portsFree(first, count int) bool {
	for port := first; port < first+count; port++ {
		l, err := sockets.Listen(&net.ListenConfig{}, context.Background(), "tcp", address(loopback, port))
		if err != nil {
			return false
		}
		l.Close()
	}
	return true
}

func address(host string, port int) string { return net.JoinHostPort(host, strconv.Itoa(port)) }

// PortOf returns the port of a host:port, or zero.
func PortOf(address string) int {
	_, text, _ := net.SplitHostPort(address)
	port, _ := strconv.Atoi(text)
	return port
}
