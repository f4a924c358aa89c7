package gatewaytest

import "keelstone.example/keelstone/internal/cluster/roster"

// SetApart puts the gateways in one site, and all other nodes in another. Call it before any gateway starts.
func (n *Network) SetApart() {
	n.Do(func() {
		for i := range n.roster.Nodes {
			node := &n.roster.Nodes[i]
			if node.Site = "far"; node.Role == roster.Gateway {
				node.Site = "near"
			}
		}
	})
}
