package gatewaytest

import (
	"slices"
	"time"
)

// PutBack stops the gateways, and returns the network as it would be on a snapshot of an early round,
// before any spend. Start its gateways with Start.
func (n *Network) PutBack(round int) *Network {
	gateways := len(n.Public().Gateways)
	for i := range gateways {
		n.Stop(i)
	}
	twin := New(n.t, len(n.Shards)-1, gateways)
	n.Do(func() {
		twin.Do(func() {
			twin.Chain.Network, twin.Chain.Rounds = n.Chain.Network, slices.Clone(n.Chain.Rounds[:round+1])
		})
	})
	return twin
}

// CertifyAfter waits, and then certifies a round.
func (n *Network) CertifyAfter(wait time.Duration) {
	time.Sleep(wait)
	n.Certify()
}
