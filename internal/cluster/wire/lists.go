package wire

import (
	"errors"

	"github.com/fxamacker/cbor/v2"

	"keelstone.example/keelstone/internal/cluster/roster"
)

// Bounds on the lists in one message from a certifier. They leave room for two
// thousand handovers. A bound on bytes is not enough, as a one-byte null
// decodes to a whole struct.
const (
	maxListItems    = 1 << 11
	maxMessageItems = 1 << 15
)

// Unmarshal decodes CBOR from a node of the given role. Two seats may lie
// without stopping anything, so theirs must not decode to much memory.
func Unmarshal(sender roster.Role, data []byte, into any) error {
	ofSeat := sender == roster.Certifier || sender == roster.Checker
	if ofSeat && !shortLists(data) {
		return errors.New("its lists are too long or malformed")
	}
	return cbor.Unmarshal(data, into)
}

// shortLists reports whether the arrays in some CBOR are within bounds. It
// reads only the head of each item (RFC 8949, section 3), at any depth alike.
func shortLists(data []byte) bool {
	const byteString, textString, array = 2, 3, 4
	var items uint64
	for len(data) > 0 {
		major, argument, width := data[0]>>5, uint64(data[0]&0x1f), 0
		if argument > 27 { // reserved, or of indefinite length
			return false
		} else if argument >= 24 {
			argument, width = 0, 1<<(argument-24)
		}
		if len(data) <= width {
			return false
		}
		for _, b := range data[1 : 1+width] {
			argument = argument<<8 | uint64(b)
		}
		data = data[1+width:]
		switch major {
		case byteString, textString:
			data = data[min(argument, uint64(len(data))):]
		case array:
			items += argument
			if argument > maxListItems || items > maxMessageItems {
				return false
			}
		}
	}
	return true
}
