package fence

import (
	"errors"
	"fmt"

	"keelstone.example/keelstone/internal/disk"
	"keelstone.example/keelstone/internal/loop"
	"keelstone.example/keelstone/internal/roster"
	"keelstone.example/keelstone/internal/wire"
)

// The registry's file is a disk.Cell holding a version byte and an Export in CBOR.
const (
	recordsFile    = "fence"
	recordsVersion = 1
	maxRecordSize  = 184
	recordsSize    = 4 + roster.MaxShards*maxRecordSize
)

func openRecords(env loop.Env) (*disk.Cell, Export, error) {
	cell, value, err := disk.OpenCellOrReset(env.FS, recordsFile, recordsSize, func(err error) {
		env.Log.Error("claims and marks are damaged; taking them from peers", "error", err)
	})
	if err != nil {
		return nil, nil, err
	}
	records, err := parseRecords(value)
	if err != nil {
		return nil, nil, errors.Join(err, cell.Close())
	}
	return cell, records, nil
}

func parseRecords(value []byte) (Export, error) {
	if len(value) == 0 {
		return nil, nil
	}
	var records Export
	if err := wire.Unpack(recordsVersion, value, &records); err != nil {
		return nil, err
	}
	for i := 1; i < len(records); i++ {
		if records[i].Claim.Shard <= records[i-1].Claim.Shard {
			return nil, fmt.Errorf("shards are out of order: %w", disk.ErrCorrupt)
		}
	}
	return records, nil
}

func encodeRecords(records Export) []byte { return wire.Pack(recordsVersion, records) }
