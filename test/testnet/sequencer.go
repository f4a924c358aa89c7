package testnet

import (
	"slices"

	"keelstone.example/keelstone/test/simhost"
)

// Sequencer waits for exactly one replica to say that it is the sequencer.
func (n *Network) Sequencer() *Node {
	n.T.Helper()
	var active []*Node
	n.Await("there to be one sequencer", func() bool {
		active = slices.DeleteFunc(n.Nodes("aggregator"), func(r *Node) bool { return !r.sequences() })
		return len(active) == 1
	})
	return active[0]
}

func (n *Node) sequences() bool {
	if simhost.Active() {
		return n.status().Sequencer
	}
	return n.Metric("keelstone_sequencer_active") == 1
}
