package wire

import (
	"errors"
	"reflect"

	"github.com/fxamacker/cbor/v2"

	"keelstone.example/keelstone/internal/cluster/roster"
)

// Bounds on the lists in one message from a certifier. They leave room for two thousand handovers.
const (
	maxListItems    = 1 << 11
	maxMessageItems = 1 << 15
)

// Unmarshal decodes CBOR from a node of the given role, unless that would take much more memory than its bytes.
// Two seats may lie without stopping anything, so their lists must be short as well.
func Unmarshal(sender roster.Role, data []byte, into any) error {
	ofSeat := sender == roster.Certifier || sender == roster.Checker
	if ofSeat && !shortLists(data) || !isLight(data, reflect.TypeOf(into)) {
		return errors.New("its lists are too long or malformed")
	}
	return cbor.Unmarshal(data, into)
}

// CBOR's major types, and its byte for null (RFC 8949, section 3).
const (
	byteString, textString, array, pairs, tag = 2, 3, 4, 5, 6
	null                                      = 0xf6
)

// nextHead reads the head of an item. It refuses one that is reserved, or of indefinite length.
func nextHead(data []byte) (major byte, argument uint64, rest []byte, ok bool) {
	if len(data) == 0 || data[0]&0x1f > 27 {
		return 0, 0, nil, false
	}
	major, argument = data[0]>>5, uint64(data[0]&0x1f)
	width := 0
	if argument >= 24 {
		argument, width = 0, 1<<(argument-24)
	}
	if len(data) <= width {
		return 0, 0, nil, false
	}
	for _, b := range data[1 : 1+width] {
		argument = argument<<8 | uint64(b)
	}
	return major, argument, data[1+width:], true
}

// shortLists reports whether the arrays in some CBOR are within bounds, at any depth alike.
func shortLists(data []byte) bool {
	var items uint64
	for len(data) > 0 {
		major, argument, rest, ok := nextHead(data)
		if data = rest; !ok {
			return false
		}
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
