package gatewaytest

import (
	"slices"
	"time"

	"keelstone.example/keelstone/internal/crypto/chain"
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

// Skip adds idle rounds of which no gateway hears, and certifies one more. They have no votes, so there can be days of them.
func (n *Network) Skip(rounds int) {
	n.mu.Lock()
	for range rounds {
		parent := n.Chain.Latest()
		block := parent.Child(parent.Header.Time, parent.Cut, parent.Roots, parent.Header.Leaves, nil)
		n.Chain.Rounds = append(n.Chain.Rounds, chain.Round{Block: block})
	}
	n.certify(slices.Clone(n.Chain.Latest().Cut), nil)
	n.mu.Unlock()
}
