package proof

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"os"
	"strings"
	"unicode/utf16"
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
	data, err := exactKeys(plainUTF8(data))
	if err == nil {
		err = json.Unmarshal(data, into)
	}
	if err != nil {
		return invalid("%s: %v", what, err)
	}
	return nil
}

// exactKeys drops an object's keys that are not in lower-case ASCII, as all of
// ours are. encoding/json would take "PROOF" for "proof", and so find another
// proof in a file than other languages do.
func exactKeys(data []byte) ([]byte, error) {
	var fields map[string]json.RawMessage
	if err := json.Unmarshal(data, &fields); err != nil {
		return nil, err
	}
	maps.DeleteFunc(fields, func(key string, _ json.RawMessage) bool {
		return strings.ContainsFunc(key, func(c rune) bool { return c != '_' && (c < 'a' || c > 'z') && (c < '0' || c > '9') })
	})
	return json.Marshal(fields)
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
func plainUTF8(data []byte) []byte {
	var order binary.ByteOrder
	switch {
	case bytes.HasPrefix(data, []byte{0xff, 0xfe}):
		order = binary.LittleEndian
	case bytes.HasPrefix(data, []byte{0xfe, 0xff}):
		order = binary.BigEndian
	default:
		return bytes.TrimPrefix(data, []byte{0xef, 0xbb, 0xbf})
	}
	units := make([]uint16, len(data)/2-1)
	for i := range units {
		units[i] = order.Uint16(data[2+2*i:])
	}
	return []byte(string(utf16.Decode(units)))
}
