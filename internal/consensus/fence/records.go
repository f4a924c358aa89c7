package fence

import (
	"errors"
	"fmt"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/sys/disk"
)

// The registry's file is a disk.Cell holding a version byte and an Export in CBOR.
const (
	recordsFile     = "fence"
	recordsVersion  = 2
	unlinkedVersion = 1 // its marks have no link
	maxRecordSize   = 273
	recordsSize     = 4 + roster.MaxShards*maxRecordSize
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

// dropVoidClaims frees the shards whose stored claim nobody could outbid. What
// takes its place is unsigned: it bars the terms up to its own, and is nobody's to lead.
func (r *Registry) dropVoidClaims() {
	for _, rec := range r.records {
		if !Void(r.env.Now(), rec.Claim.Term, rec.Mark.Term) {
			continue
		}
		r.env.Log.Warn("dropping a claim to an impossible term", "shard", rec.Claim.Shard, "term", rec.Claim.Term)
		rec.Claim = Claim{Shard: rec.Claim.Shard, Term: InPlaceOfVoid(rec.Mark.Term)}
		r.put(rec)
	}
}

func parseRecords(value []byte) (Export, error) {
	if len(value) == 0 {
		return nil, nil
	}
	records, err := unpackRecords(value)
	if err != nil {
		return nil, err
	}
	for i := 1; i < len(records); i++ {
		if records[i].Claim.Shard <= records[i-1].Claim.Shard {
			return nil, fmt.Errorf("shards are out of order: %w", disk.ErrCorrupt)
		}
	}
	return records, nil
}

func unpackRecords(value []byte) (records Export, err error) {
	if value[0] != unlinkedVersion {
		err = wire.Unpack(recordsVersion, value, &records)
		return records, err
	}
	var unlinked []struct {
		_     struct{} `cbor:",toarray"`
		Claim Claim
		Mark  struct {
			_           struct{} `cbor:",toarray"`
			Term, Index uint64
			Replica     uint8
			Signature   Signature
		}
	}
	err = wire.Unpack(unlinkedVersion, value, &unlinked)
	for _, r := range unlinked {
		mark := Mark{Term: r.Mark.Term, Index: r.Mark.Index, Replica: r.Mark.Replica, Signature: r.Mark.Signature}
		records = append(records, Record{Claim: r.Claim, Mark: mark, Noted: mark.Tip()})
	}
	return records, err
}

func encodeRecords(records Export) []byte { return wire.Pack(recordsVersion, records) }
