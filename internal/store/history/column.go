package history

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
)

// A column holds numbers that lie close together. It is their median as a varint, and a byte: allEqual,
// or a width. Then comes each number's distance from the median, doubled, and less one if it lies below.
//
// A distance ends with its lowest bits, as many as the width. Before them is what is left of it: its length
// in unary, and then its bits after the first. So one shard that is far off costs the others nothing.
//
// Records are replaced in place, so the choice of width is part of the format.
const allEqual = 0xff

// appendColumn overwrites numbers, which must not be empty.
func appendColumn(dst []byte, numbers []uint64) []byte {
	sorted := slices.Clone(numbers)
	slices.Sort(sorted)
	median := sorted[len(sorted)/2]
	dst = binary.AppendUvarint(dst, median)
	if sorted[0] == sorted[len(sorted)-1] {
		return append(dst, allEqual)
	}
	distances := numbers
	for i, n := range numbers {
		signed := int64(n - median)
		distances[i] = uint64(signed<<1 ^ signed>>63)
	}
	width := bestWidth(distances)
	w := bitWriter{bytes: append(dst, byte(width))}
	for _, d := range distances {
		length := bits.Len64(d >> width)
		w.put(math.MaxUint64, length)
		w.put(0, 1)
		w.put(d, max(length-1, 0)+width)
	}
	return w.bytes
}

// bestWidth returns the least of the widths that take the fewest bits.
func bestWidth(distances []uint64) (best int) {
	least := math.MaxInt
	for width := range bits.Len64(slices.Max(distances)) {
		size := 0
		for _, d := range distances {
			size += max(2*bits.Len64(d>>width), 1) + width
		}
		if size < least {
			best, least = width, size
		}
	}
	return best
}

// readColumn fills numbers, and returns what follows the column.
func readColumn(b []byte, numbers []uint64) (rest []byte, ok bool) {
	median, n := binary.Uvarint(b)
	if n <= 0 || n == len(b) {
		return nil, false
	}
	width, r := int(b[n]), bitReader{bytes: b[n+1:]}
	for i := range numbers {
		numbers[i] = median
		if width == allEqual {
			continue
		}
		length := 0
		for r.take(1) == 1 {
			length++
		}
		size := max(length-1, 0) + width
		d := uint64(min(length, 1))<<size | r.take(size)
		numbers[i] += d>>1 ^ -(d & 1)
	}
	used := (r.taken + 7) / 8
	if used > len(r.bytes) {
		return nil, false
	}
	return r.bytes[used:], true
}

// bitWriter fills each byte from its highest bit.
type bitWriter struct {
	bytes []byte
	free  int // bits of the last byte
}

// put writes the lowest count bits of value.
func (w *bitWriter) put(value uint64, count int) {
	for count > 0 {
		if w.free == 0 {
			w.bytes, w.free = append(w.bytes, 0), 8
		}
		n := min(count, w.free)
		count, w.free = count-n, w.free-n
		w.bytes[len(w.bytes)-1] |= byte(value>>count&(1<<n-1)) << w.free
	}
}

// bitReader gives zeros past its end.
type bitReader struct {
	bytes []byte
	taken int // bits
}

func (r *bitReader) take(count int) (value uint64) {
	for end := r.taken + count; r.taken < end; r.taken++ {
		value <<= 1
		if at := r.taken >> 3; at < len(r.bytes) {
			value |= uint64(r.bytes[at] >> (7 - r.taken&7) & 1)
		}
	}
	return value
}
