package load

import (
	"errors"
	"io/fs"
	"maps"
	"slices"

	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/store/archive"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// A round that was locked when its shard was lost may be certified only after the new replicas' folders
// are written. With no archive, its leaves go in the folder that has the backup's, in a file of their own.
const (
	lockedFile    = "locked-leaves"
	lockedVersion = 1
)

// KeepLocked gives a new replica's data the leaves that each of some locked rounds would add, in ID order.
func KeepLocked(data disk.FS, rounds [][]proof.Leaf) error {
	encoded := make([][]byte, len(rounds))
	for i, leaves := range rounds {
		for _, leaf := range leaves {
			encoded[i] = leaf.Append(encoded[i])
		}
	}
	return disk.WriteFile(data, lockedFile, wire.Pack(lockedVersion, encoded))
}

// LockedAccounts returns each way in which those rounds may have been certified or passed over. The roots tell which it was.
func LockedAccounts(data disk.FS) (accounts []archive.Account, err error) {
	var rounds [][]byte
	packed, err := disk.ReadFile(data, lockedFile)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err == nil {
		err = wire.Unpack(lockedVersion, packed, &rounds)
	}
	if err != nil {
		return nil, err
	}
	rivals := map[uint64][][]proof.Leaf{}
	for _, encoded := range rounds {
		var leaves []proof.Leaf
		for leaf := range slices.Chunk(encoded, proof.LeafSize) {
			leaves = append(leaves, proof.DecodeLeaf(leaf))
		}
		rivals[leaves[0].Round] = append(rivals[leaves[0].Round], leaves)
	}
	choices := [][][]proof.Leaf{nil}
	for _, number := range slices.Sorted(maps.Keys(rivals)) {
		for _, earlier := range choices {
			for _, leaves := range rivals[number] {
				choices = append(choices, append(slices.Clip(earlier), leaves))
			}
		}
	}
	for _, choice := range slices.Backward(choices) {
		accounts = append(accounts, func(subtree uint8) []proof.Leaf { return archive.LeavesIn(subtree, choice) })
	}
	return accounts, nil
}
