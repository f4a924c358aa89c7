package history

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/bits"

	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// A record's payload is, big-endian:
//
//	version(1) roots(8) handover(8) checkpoint length(2) cut length(2)
//	checkpoint, padded to MaxCheckpointSize
//	cut, frontier
//	the next committee, if the header names one
//	the subtree roots, if this round changed them
const (
	recordVersion = 1
	recordHead    = 1 + 8 + 8 + 2 + 2 + proof.MaxCheckpointSize
	maxRecord     = 32 << 10
)

// links lead from a record to the earlier ones that complete it.
type links struct {
	roots    uint64 // the round that holds its subtree roots: itself, if it changed them
	handover uint64 // the previous epoch's last round; 0 in the first epoch
}

type record struct {
	chain.Round
	links
}

// child returns the record of the round after rec.
func (rec record) child(r chain.Round) record {
	next := record{r, rec.links}
	if r.Header.Root != rec.Header.Root {
		next.roots = r.Header.Round
	}
	if rec.Next != nil {
		next.handover = rec.Header.Round
	}
	return next
}

// append appends the framed record.
func (rec record) append(dst []byte) []byte {
	checkpoint, cut := rec.Checkpoint().Append(nil), rec.Cut.Append(nil)
	b := binary.BigEndian.AppendUint64([]byte{recordVersion}, rec.roots)
	b = binary.BigEndian.AppendUint64(b, rec.handover)
	b = binary.BigEndian.AppendUint16(b, uint16(len(checkpoint)))
	b = binary.BigEndian.AppendUint16(b, uint16(len(cut)))
	b = append(append(b, checkpoint...), make([]byte, proof.MaxCheckpointSize-len(checkpoint))...)
	b = appendHashes(append(b, cut...), rec.Frontier)
	if rec.Next != nil {
		b = rec.Next.Append(b)
	}
	if rec.roots == rec.Header.Round {
		b = appendHashes(b, rec.Roots[:])
	}
	return disk.AppendRecord(dst, b)
}

func appendHashes(dst []byte, hashes []proof.Hash) []byte {
	for i := range hashes {
		dst = append(dst, hashes[i][:]...)
	}
	return dst
}

var errLayout = fmt.Errorf("record has the wrong layout: %w", disk.ErrCorrupt)

func parseRecord(b []byte) (record, error) {
	if len(b) > 0 && b[0] != recordVersion {
		return record{}, fmt.Errorf("history: a record has format version %d: run the release that wrote it", b[0])
	}
	if len(b) < recordHead {
		return record{}, errLayout
	}
	rec := record{links: links{binary.BigEndian.Uint64(b[1:]), binary.BigEndian.Uint64(b[9:])}}
	checkpointSize, cutSize := int(binary.BigEndian.Uint16(b[17:])), int(binary.BigEndian.Uint16(b[19:]))
	if checkpointSize > proof.MaxCheckpointSize || recordHead+cutSize > len(b) {
		return record{}, errLayout
	}
	checkpoint, checkpointErr := proof.ParseCheckpoint(b[21 : 21+checkpointSize])
	cut, cutErr := proof.ParseCut(b[recordHead : recordHead+cutSize])
	if checkpointErr != nil || cutErr != nil {
		return record{}, errLayout
	}
	if rec.roots > checkpoint.Round || rec.handover >= checkpoint.Round {
		return record{}, errLayout
	}
	rec.Header, rec.Certificate, rec.Cut = checkpoint.Header, checkpoint.Certificate, cut
	return rec, rec.parseHashes(b[recordHead+cutSize:])
}

// parseHashes reads the frontier, the next committee and the subtree roots.
func (rec *record) parseHashes(b []byte) error {
	rec.Frontier = make([]proof.Hash, bits.OnesCount64(rec.Header.Round))
	var fields []*proof.Hash
	for i := range rec.Frontier {
		fields = append(fields, &rec.Frontier[i])
	}
	if !rec.Header.NextCommittee.IsZero() {
		rec.Next = new(proof.Committee)
		for i := range rec.Next {
			fields = append(fields, (*proof.Hash)(&rec.Next[i]))
		}
	}
	if rec.roots == rec.Header.Round {
		rec.Roots = new(proof.Roots)
		for i := range rec.Roots {
			fields = append(fields, &rec.Roots[i])
		}
	}
	if len(b) != len(fields)*proof.HashSize {
		return errLayout
	}
	for i, field := range fields {
		*field = proof.Hash(b[i*proof.HashSize:])
	}
	return nil
}

// readAt returns the record of round, which starts at offset, and its end.
func (s *Store) readAt(offset int64, round uint64) (record, int64, error) {
	payload, err := disk.ReadRecordAt(s.rounds, offset, maxRecord)
	if err != nil {
		return record{}, 0, err
	}
	rec, err := parseRecord(payload)
	if err == nil && rec.Header.Round != round {
		err = fmt.Errorf("found round %d in its place: %w", rec.Header.Round, disk.ErrCorrupt)
	}
	return rec, offset + disk.RecordHeader + int64(len(payload)), err
}

// isDamage tells bytes that are wrong or missing from a disk that failed to read.
func isDamage(err error) bool { return errors.Is(err, disk.ErrCorrupt) || errors.Is(err, io.EOF) }
