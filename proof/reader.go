package proof

import "encoding/binary"

// reader takes fixed-width fields from untrusted bytes. Past the end it
// returns zeros and remembers, so that a parser checks once, in finish.
type reader struct {
	rest  []byte
	short bool
}

// zeros backs reads past the end. The longest field is a path of MaxDepth hashes.
var zeros [MaxDepth * HashSize]byte

func (r *reader) take(n int) []byte {
	if n > len(r.rest) {
		r.rest, r.short = nil, true
		return zeros[:n]
	}
	field := r.rest[:n]
	r.rest = r.rest[n:]
	return field
}

func (r *reader) byte() byte     { return r.take(1)[0] }
func (r *reader) uint32() uint32 { return binary.BigEndian.Uint32(r.take(4)) }
func (r *reader) uint64() uint64 { return binary.BigEndian.Uint64(r.take(8)) }
func (r *reader) hash() Hash     { return Hash(r.take(HashSize)) }

// finish fails unless the input was used up exactly.
func (r *reader) finish(what string) error {
	if r.short {
		return invalid("%s: cut short", what)
	}
	if len(r.rest) > 0 {
		return invalid("%s: %d bytes left over", what, len(r.rest))
	}
	return nil
}

// checkVersion reads nothing: it judges the first byte of b, if there is one.
func checkVersion(what string, b []byte) error {
	if len(b) > 0 && b[0] != Version {
		return invalid("%s: format version %d, and this program reads version %d", what, b[0], Version)
	}
	return nil
}
