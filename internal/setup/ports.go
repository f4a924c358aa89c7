package setup

import (
	"errors"
	"math/rand/v2"
	"net"
	"strconv"
)

const (
	loopback = "127.0.0.1"
	// DefaultBasePort is the first port of a network on many machines.
	DefaultBasePort = 7400
	maxPort         = 65535
)

// FreePorts returns the first of count consecutive loopback ports that are free
// now. They lie below the range that systems lend to outgoing connections.
func FreePorts(count int) (int, error) {
	for range 100 {
		if base := 10000 + 100*rand.IntN(200); portsFree(base, count) {
			return base, nil
		}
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

func portOf(address string) int {
	_, text, _ := net.SplitHostPort(address)
	port, _ := strconv.Atoi(text)
	return port
}
