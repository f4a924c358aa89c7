package history

import (
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// OpenFrozen reads a history as it is now, and changes nothing. Its node may be running.
// It needs no genesis, so only the rounds from 1 on are true.
func OpenFrozen(dir string, network proof.Hash) (*Store, error) {
	// After a cut with every shard, no round looks like a split whose roots must be written down.
	return Open(disk.Frozen(dir), chain.Block{Header: proof.Header{Network: network}, Cut: make(proof.Cut, proof.Subtrees)})
}
