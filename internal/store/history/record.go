package history

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"slices"

	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// A record's payload is, big-endian:
//
//	version(1) changes(8) handover(8) checkpoint length(2) cut length(2)
//	checkpoint, padded to MaxCheckpointSize
//	cut: the length of its code(2), that code, and its base's code if it repeats that
//	frontier
//	the next committee, if the header names one
//
// The frontier leaves out the hashes that it shares with its anchor's.
const (
	recordVersion = 3
	recordHead    = 1 + 8 + 8 + 2 + 2 + proof.MaxCheckpointSize
	usualRecord   = 1 << 10
	maxRecord     = 32 << 10
	anchorEvery   = 16
)

// anchor returns the round whose frontier starts this one's: the last multiple of
// anchorEvery. A multiple itself has the genesis, whose frontier is empty.
func anchor(round uint64) uint64 {
	if round%anchorEvery == 0 {
		return 0
	}
	return round - round%anchorEvery
}

// shared is how many hashes of a round's frontier are its anchor's.
func shared(round uint64) int { return bits.OnesCount64(anchor(round)) }

// links lead from a record to what completes it.
type links struct {
	changes  uint64 // how many rounds so far have changed the root: see ring
	handover uint64 // the previous epoch's last round; 0 in the first epoch
}

// record is a stored round. As it is parsed it is thin, the shared hashes of its frontier
// are zero, and it has only the code of its cut.
type record struct {
	chain.Round
	links
	code, baseCode cutCode
	known          *knownCut
	version        uint8
	end            int64 // in the file, if it was read from there
}

// child returns the record of the round after rec.
func (rec record) child(r chain.Round, version uint8) record {
	next := record{Round: r, links: rec.linksOfChild(r.Header), version: version}
	if r.Thin() && r.Header.Root == rec.Header.Root {
		next.Roots = rec.Roots
	}
	next.packCut(rec.known)
	return next
}

func (rec record) linksOfChild(h proof.Header) links {
	next := rec.links
	if h.Root != rec.Header.Root {
		next.changes++
	}
	if rec.Next != nil {
		next.handover = rec.Header.Round
	}
	return next
}

// append appends the framed record.
func (rec record) append(dst []byte) []byte {
	checkpoint, cut := rec.Checkpoint().Append(nil), []byte(rec.code)
	if rec.version == recordVersion {
		cut = slices.Concat(binary.BigEndian.AppendUint16(nil, uint16(len(rec.code))), cut, rec.baseCode)
	}
	b := append(make([]byte, 0, usualRecord), rec.version)
	b = binary.BigEndian.AppendUint64(b, rec.changes)
	b = binary.BigEndian.AppendUint64(b, rec.handover)
	b = binary.BigEndian.AppendUint16(b, uint16(len(checkpoint)))
	b = binary.BigEndian.AppendUint16(b, uint16(len(cut)))
	b = append(append(b, checkpoint...), make([]byte, proof.MaxCheckpointSize-len(checkpoint))...)
	b = appendHashes(append(b, cut...), rec.Frontier[shared(rec.Header.Round):])
	if rec.Next != nil {
		b = rec.Next.Append(b)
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
	if len(b) > 0 && (b[0] < firstVersion || b[0] > recordVersion) {
		return record{}, fmt.Errorf("history: a record has format version %d: run the release that wrote it", b[0])
	}
	if len(b) < recordHead {
		return record{}, errLayout
	}
	rec := record{version: b[0], links: links{binary.BigEndian.Uint64(b[1:]), binary.BigEndian.Uint64(b[9:])}}
	checkpointSize, cutSize := int(binary.BigEndian.Uint16(b[17:])), int(binary.BigEndian.Uint16(b[19:]))
	if checkpointSize > proof.MaxCheckpointSize || recordHead+cutSize > len(b) {
		return record{}, errLayout
	}
	checkpoint, checkpointErr := proof.ParseCheckpoint(b[21 : 21+checkpointSize])
	if checkpointErr != nil || rec.parseCut(b[recordHead:recordHead+cutSize]) != nil {
		return record{}, errLayout
	}
	if rec.changes > checkpoint.Round || rec.handover >= checkpoint.Round {
		return record{}, errLayout
	}
	rec.Header, rec.Certificate = checkpoint.Header, checkpoint.Certificate
	return rec, rec.parseHashes(b[recordHead+cutSize:])
}

func (rec *record) parseCut(b []byte) (err error) {
	if rec.version != recordVersion {
		rec.code = b
		rec.Cut, err = proof.ParseCut(b)
		return err
	}
	if len(b) < 2 {
		return errLayout
	}
	size, codes := int(binary.BigEndian.Uint16(b)), b[2:]
	if size < 2 || size > len(codes) {
		return errLayout
	}
	rec.code, rec.baseCode = codes[:size], codes[size:]
	return nil
}

// parseHashes reads the frontier, the next committee and any subtree roots.
func (rec *record) parseHashes(b []byte) error {
	round := rec.Header.Round
	rec.Frontier = make([]proof.Hash, bits.OnesCount64(round))
	stored := rec.Frontier[shared(round):]
	if rec.version == firstVersion {
		stored = rec.Frontier
	}
	var fields []*proof.Hash
	for i := range stored {
		fields = append(fields, &stored[i])
	}
	if !rec.Header.NextCommittee.IsZero() {
		rec.Next = new(proof.Committee)
		for i := range rec.Next {
			fields = append(fields, (*proof.Hash)(&rec.Next[i]))
		}
	}
	if rec.version == firstVersion && rec.changes == round {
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

// readAt returns the record of round, which starts at offset.
func readAt(file io.ReaderAt, offset int64, round uint64) (record, error) {
	payload, err := disk.ReadRecordAt(file, offset, maxRecord)
	if err != nil {
		return record{}, err
	}
	rec, err := parseRecord(payload)
	if err == nil && rec.Header.Round != round {
		err = fmt.Errorf("found round %d in its place: %w", rec.Header.Round, disk.ErrCorrupt)
	}
	rec.end = offset + disk.RecordHeader + int64(len(payload))
	return rec, err
}

// isDamage tells bytes that are wrong or missing from a disk that failed to read.
func isDamage(err error) bool { return errors.Is(err, disk.ErrCorrupt) || errors.Is(err, io.EOF) }
