package disk

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
)

// RecordHeader is the size of a record's framing: the payload's length, then
// the CRC-32C of that length and the payload, both 32-bit big-endian.
const RecordHeader = 8

// ErrTorn is the kind of ErrCorrupt given by a record that runs past the end
// of its file. A torn write can also give plain ErrCorrupt.
var ErrTorn = fmt.Errorf("record is cut short: %w", ErrCorrupt)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Checksum extends the CRC-32C sum, which starts at zero, with data.
func Checksum(sum uint32, data []byte) uint32 { return crc32.Update(sum, castagnoli, data) }

func recordSum(record []byte) uint32 {
	return Checksum(Checksum(0, record[:4]), record[RecordHeader:])
}

// AppendRecord appends one record, whose payload is the parts joined.
func AppendRecord(dst []byte, parts ...[]byte) []byte {
	start := len(dst)
	dst = append(dst, make([]byte, RecordHeader)...)
	for _, part := range parts {
		dst = append(dst, part...)
	}
	record := dst[start:]
	binary.BigEndian.PutUint32(record, uint32(len(record)-RecordHeader))
	binary.BigEndian.PutUint32(record[4:], recordSum(record))
	return dst
}

// ReadRecord splits the first record off buf, without copying. It returns
// io.EOF if buf is empty or starts with zeros, as preallocated space does, and
// otherwise fails only with errors that match ErrCorrupt.
func ReadRecord(buf []byte) (payload, rest []byte, err error) {
	length, err := payloadLength(buf)
	if err != nil {
		return nil, buf, err
	}
	if length > int64(len(buf)-RecordHeader) {
		return nil, buf, ErrTorn
	}
	end := RecordHeader + int(length)
	if recordSum(buf[:end]) != binary.BigEndian.Uint32(buf[4:]) {
		return nil, buf, fmt.Errorf("record fails its checksum: %w", ErrCorrupt)
	}
	return buf[RecordHeader:end:end], buf[end:], nil
}

func payloadLength(buf []byte) (int64, error) {
	var header [RecordHeader]byte
	n := copy(header[:], buf)
	switch {
	case header == [RecordHeader]byte{}:
		return 0, io.EOF
	case n < RecordHeader:
		return 0, ErrTorn
	}
	return int64(binary.BigEndian.Uint32(header[:])), nil
}

// ReadRecordAt is ReadRecord for the record at offset in a file. A payload
// longer than limit is damage. The next record starts RecordHeader +
// len(payload) bytes further on.
func ReadRecordAt(f io.ReaderAt, offset int64, limit int) (payload []byte, err error) {
	header := make([]byte, RecordHeader)
	n, err := f.ReadAt(header, offset)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	length, err := payloadLength(header[:n])
	if err != nil {
		return nil, err
	}
	if length > int64(limit) {
		return nil, fmt.Errorf("record claims %d bytes, over the limit of %d: %w", length, limit, ErrCorrupt)
	}
	record := slices.Grow(header, int(length))[:RecordHeader+length]
	n, err = f.ReadAt(record[RecordHeader:], offset+RecordHeader)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	payload, _, err = ReadRecord(record[:RecordHeader+n])
	return payload, err
}
