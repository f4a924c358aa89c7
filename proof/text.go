package proof

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"unicode/utf16"

	"keelstone.example/keelstone/internal/sys/exactjson"
)

// MaxFileSize bounds a network file and a proof file. It leaves room for
// about a thousand changes of committee.
const MaxFileSize = 8 << 20

func load[T any](path string, parse func([]byte) (*T, error)) (*T, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = f.Close() }() // only read
	data, err := io.ReadAll(io.LimitReader(f, MaxFileSize+1))
	if err != nil {
		return nil, err
	}
	value, err := parse(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return value, nil
}

func decodeJSON(what string, data []byte, into any) error {
	if len(data) > MaxFileSize {
		return invalid("%s: larger than %d bytes", what, MaxFileSize)
	}
	text, err := plainUTF8(data)
	if err == nil {
		err = exactjson.DecodePublic(text, into, "gateways")
	}
	if err != nil {
		return invalid("%s: %v", what, err)
	}
	return nil
}

func encodeJSON(value any) []byte {
	data, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		panic(err) // the types in this package always encode
	}
	return append(data, '\n')
}

// plainUTF8 undoes what Windows editors and shells do to a text file: a byte
// order mark, with or without UTF-16.
func plainUTF8(data []byte) ([]byte, error) {
	var order binary.ByteOrder
	switch {
	case bytes.HasPrefix(data, []byte{0xff, 0xfe}):
		order = binary.LittleEndian
	case bytes.HasPrefix(data, []byte{0xfe, 0xff}):
		order = binary.BigEndian
	default:
		return bytes.TrimPrefix(data, []byte{0xef, 0xbb, 0xbf}), nil
	}
	if len(data)%2 != 0 {
		return nil, errors.New("its UTF-16 ends in half a character")
	}
	units := make([]uint16, len(data)/2-1)
	for i := range units {
		units[i] = order.Uint16(data[2+2*i:])
	}
	return []byte(string(utf16.Decode(units))), nil
}
