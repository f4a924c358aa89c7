// Package genesis supplies the leaves of round 0: generated from a seed, or
// imported from a list of spent states.
package genesis

import "keelstone.example/keelstone/proof"

// MaxLeaves is the most that a network is made for. A subtree then has 781 million, and
// package tree reports it full at about a billion.
const MaxLeaves = 200_000_000_000

// Source is a set of leaves of round 0.
type Source interface {
	// Scan visits a subtree's leaves in strict ID order. Each batch is a few thousand
	// at most, and is valid only during the call. Scans may run concurrently.
	Scan(subtree uint8, visit func([]proof.Leaf) error) error
}

// Of returns a network's genesis leaves if its file says what they are, as it does
// when there are none. It returns nil if they were imported.
func Of(network *proof.Network) Source {
	if network.Generated.Leaves != network.Genesis.Leaves {
		return nil
	}
	return Generated{Leaves: network.Generated.Leaves, Seed: network.Generated.Seed}
}
