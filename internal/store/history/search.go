package history

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"

	"keelstone.example/keelstone/internal/sys/disk"
)

const (
	searchBytes = 64 << 10 // of possible starts, in one read
	sectorSize  = 512
)

// nextRecord returns the first sound record from offset on whose round is later than after, and
// where it starts. It passes over damage, and returns io.EOF if there is no such record.
func nextRecord(file disk.File, offset int64, after uint64) (rec record, start int64, err error) {
	if rec, err := readAt(file, offset, after+1); !isDamage(err) {
		return rec, offset, err
	}
	window := make([]byte, searchBytes+disk.RecordHeader+maxRecord)
	for ; ; offset += searchBytes {
		n, err := file.ReadAt(window, offset)
		if err != nil && (n == 0 || !errors.Is(err, io.EOF)) {
			return record{}, 0, err
		}
		for at := range min(searchBytes, n-recordHead) {
			if length := int(binary.BigEndian.Uint32(window[at:])); length < recordHead || length > maxRecord {
				continue
			}
			payload, _, err := disk.ReadRecord(window[at:n])
			if err == nil {
				rec, err = parseRecord(payload)
			}
			if err != nil && !isDamage(err) {
				return record{}, 0, err
			}
			if start = offset + int64(at); err == nil && rec.Header.Round > after {
				rec.end = start + disk.RecordHeader + int64(len(payload))
				return rec, start, nil
			}
		}
	}
}

// looksTorn reports whether the bytes from start up to end, which hold no sound record, are what a
// power loss leaves of an append: some sector was never written. No record has so many zeros, nor
// starts with three.
func looksTorn(file disk.File, start, end int64) (bool, error) {
	gap := make([]byte, min(end-start, 1<<20))
	if _, err := file.ReadAt(gap, start); err != nil {
		return false, err
	}
	var zeros [sectorSize]byte
	for n := sectorSize - int(start%sectorSize); n <= len(gap); gap, n = gap[n:], sectorSize {
		if n >= 3 && bytes.Equal(gap[:n], zeros[:n]) {
			return true, nil
		}
	}
	return false, nil
}
