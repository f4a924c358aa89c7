package fence

import (
	"errors"
	"fmt"

	"github.com/fxamacker/cbor/v2"

	"keelstone.example/keelstone/internal/disk"
	"keelstone.example/keelstone/internal/loop"
	"keelstone.example/keelstone/internal/roster"
)

// The registry's file is a disk.Cell holding a version byte and an Export in CBOR.
const (
	recordsFile    = "fence"
	recordsVersion = 1
	maxRecordSize  = 184
	recordsSize    = 4 + roster.MaxShards*maxRecordSize
)

func openRecords(env loop.Env) (*disk.Cell, Export, error) {
	cell, value, err := disk.OpenCell(env.FS, recordsFile, recordsSize)
	if errors.Is(err, disk.ErrCorrupt) {
		env.Log.Error("claims and marks are damaged; taking them from peers", "error", err)
		if err := env.FS.Remove(recordsFile); err != nil {
			return nil, nil, err
		}
		cell, value, err = disk.OpenCell(env.FS, recordsFile, recordsSize)
	}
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
	if value[0] != recordsVersion {
		return nil, fmt.Errorf("format version %d is unknown: run the release that wrote it", value[0])
	}
	var records Export
	if err := cbor.Unmarshal(value[1:], &records); err != nil {
		return nil, err
	}
	for i := 1; i < len(records); i++ {
		if records[i].Claim.Shard <= records[i-1].Claim.Shard {
			return nil, fmt.Errorf("shards are out of order: %w", disk.ErrCorrupt)
		}
	}
	return records, nil
}

func encodeRecords(records Export) ([]byte, error) {
	body, err := cbor.Marshal(records)
	return append([]byte{recordsVersion}, body...), err
}

func storeRecords(cell *disk.Cell, records Export) error {
	value, err := encodeRecords(records)
	if err != nil {
		return err
	}
	return cell.Store(value)
}
