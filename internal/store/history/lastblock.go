package history

import (
	"slices"

	"keelstone.example/keelstone/internal/sys/disk"
)

// lastBlock is a copy of the records in the block that the next append starts in. To add
// to a block the kernel must read it, and disk.Guard writes off what it cannot. So an
// append writes these bytes again, and a failed read costs no earlier round.
type lastBlock struct {
	end   int64 // of the bytes, in the file
	bytes []byte
}

// before returns data with the earlier bytes of its first block, if they are known, and its new offset.
func (b *lastBlock) before(data []byte, offset int64) ([]byte, int64) {
	if offset != b.end {
		return data, offset
	}
	return slices.Concat(b.bytes, data), offset - int64(len(b.bytes))
}

// wrote takes note of data that is now at offset.
func (b *lastBlock) wrote(data []byte, offset int64) {
	end, start := offset+int64(len(data)), b.end-int64(len(b.bytes))
	switch {
	case end >= b.end:
		b.end, b.bytes = end, slices.Clone(data[max(0, int64(len(data))-end%disk.Align):])
	case offset >= start:
		copy(b.bytes[offset-start:], data)
	case end > start:
		copy(b.bytes, data[start-offset:])
	}
}

// read fills b from the file, up to end, if it can.
func (b *lastBlock) read(file disk.File, end int64) {
	*b = lastBlock{end, make([]byte, end%disk.Align)}
	if _, err := file.ReadAt(b.bytes, end-end%disk.Align); err != nil || disk.HasUnreadable(b.bytes) {
		b.bytes = nil
	}
}
