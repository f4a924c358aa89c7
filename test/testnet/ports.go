package testnet

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"time"

	"keelstone.example/keelstone/internal/ops/setup"
	"keelstone.example/keelstone/internal/sys/sockets"
)

const (
	// usualFirstPort is above the ports that init picks, and below those that
	// systems usually lend to outgoing connections.
	usualFirstPort = 30000
	blockPorts     = 100
	blocks         = 27
	portPatience   = 5 * time.Minute
)

// firstPort keeps clear of outgoing connections, as one could take the port of a node that is down.
func firstPort() int {
	if low, high := setup.LentPorts(); low < usualFirstPort+blocks*blockPorts && high+blocks*blockPorts < 1<<16 {
		return max(usualFirstPort, high+1)
	}
	return usualFirstPort
}

func anyBlock() int { return firstPort() + rand.IntN(blocks)*blockPorts }

// claimBlock holds a block's last port, so that no other test takes the block
// while its nodes are down. It tries the blocks that pick gives until one is free.
func claimBlock(t T, pick func() int) int {
	for giveUp := time.Now().Add(portPatience); time.Now().Before(giveUp); time.Sleep(pollEvery) {
		base := pick()
		if claim, err := sockets.Listen(&net.ListenConfig{}, context.Background(), "tcp", fmt.Sprint("127.0.0.1:", base+blockPorts-1)); err == nil {
			t.Cleanup(func() { claim.Close() })
			return base
		}
	}
	t.Fatalf("no block of ports, such as that from %d, came free: run fewer networks at once", pick())
	return 0
}
