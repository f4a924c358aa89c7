package setup

import (
	"errors"
	"math/rand/v2"
	"net"
	"strconv"
	"sync"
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
// now. They lie below the range that systems lend to outgoing connections.
//
// The nodes will not listen for a while, and meanwhile another network might
// choose the same ports. So this process binds the UDP port before the first until
// it exits, which other callers respect and no node needs.
func FreePorts(count int) (int, error) {
	for range 100 {
		base := 10000 + 100*rand.IntN(200)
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

func portsFree(first, count int) bool {
	for port := first; port < first+count; port++ {
		l, err := net.Listen("tcp", address(loopback, port))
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
