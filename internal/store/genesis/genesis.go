// Package genesis supplies the leaves of round 0: generated from a seed, or
// imported from a list of spent states.
package genesis

import "keelstone.example/keelstone/proof"

// Source is a set of leaves of round 0.
type Source interface {
	// Scan visits a subtree's leaves in strict ID order. Each batch is all the
	// leaves of one or more 16-bit prefixes, and is valid only during the call.
	// Scans may run concurrently.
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
