package testnet

import "slices"

// Sequencer waits for exactly one replica to say that it is the sequencer. It needs real processes.
func (n *Network) Sequencer() *Node {
	n.T.Helper()
	var active []*Node
	n.Await("there to be one sequencer", func() bool {
		active = slices.DeleteFunc(n.Nodes("aggregator"), func(r *Node) bool { return r.Metric("keelstone_sequencer_active") != 1 })
		return len(active) == 1
	})
	return active[0]
}
