package node

import (
	"testing"

	"keelstone.example/keelstone/internal/cluster/roster"
)

func TestNodesWarmOnlyTheirShareOfAMachine(t *testing.T) {
	for _, c := range []struct {
		hosts        []string // the first is the node's own
		memory, want int64
	}{
		{[]string{"a", "b"}, 64 << 30, 2 << 30},
		{[]string{"a", "b"}, 1 << 30, 128 << 20},
		{[]string{"a", "a", "b"}, 8 << 30, 512 << 20},
		{[]string{"a", "b"}, 0, 0},
		{[]string{"a", "a"}, 64 << 30, 0},
		{[]string{"127.0.0.2", "127.0.0.3"}, 64 << 30, 0},
	} {
		var servers []roster.Node
		for _, host := range c.hosts {
			servers = append(servers, roster.Node{Address: host + ":7400"})
		}
		if got := bytesToWarm(servers[0], servers, c.memory); got != c.want {
			t.Errorf("on %v with %d bytes: %d, not %d", c.hosts, c.memory, got, c.want)
		}
	}
}
