package wire

import (
	"encoding/binary"
	"errors"

	"keelstone.example/keelstone/internal/crypto/chain"
)

// RoundList travels as one string of bytes, since CBOR's work on each field was
// most of a new replica's time. It has each round's chain.Parts, each after its length (2 bytes).
type RoundList []chain.Round

var errRoundList = errors.New("a list of rounds is malformed")

// MarshalBinary implements encoding.BinaryMarshaler.
func (l RoundList) MarshalBinary() (b []byte, err error) {
	for i, r := range l {
		if i == 1 { // the rest are about as large
			b = append(make([]byte, 0, len(b)*len(l)*9/8), b...)
		}
		for _, part := range r.Parts() {
			b = append(binary.BigEndian.AppendUint16(b, uint16(len(part))), part...)
		}
	}
	return b, nil
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (l *RoundList) UnmarshalBinary(b []byte) error {
	for *l = nil; len(b) > 0; {
		var parts chain.Parts
		for i := range parts {
			if len(b) < 2 || len(b)-2 < int(binary.BigEndian.Uint16(b)) {
				return errRoundList
			}
			end := 2 + int(binary.BigEndian.Uint16(b))
			parts[i], b = b[2:end], b[end:]
		}
		r, err := parts.Parse()
		if err != nil {
			return err
		}
		*l = append(*l, r)
	}
	return nil
}
