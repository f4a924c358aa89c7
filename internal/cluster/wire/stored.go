package wire

import (
	"errors"
	"fmt"

	"github.com/fxamacker/cbor/v2"
)

// Pack returns the form in which a node stores parts of messages: a version
// byte, then CBOR. Whatever holds it adds the checksum.
func Pack(version byte, v any) []byte {
	packed, err := marshalAfter(v, version)
	if err != nil {
		panic(err) // messages are plain data
	}
	return packed
}

// Unpack reads what Pack wrote under the same version.
func Unpack(version byte, data []byte, into any) error {
	switch {
	case len(data) == 0:
		return errors.New("it is empty")
	case data[0] != version:
		return fmt.Errorf("format version %d is unknown: run the release that wrote it", data[0])
	}
	return cbor.Unmarshal(data[1:], into)
}
