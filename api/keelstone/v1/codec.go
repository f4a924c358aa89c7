package keelstonev1

import (
	"bytes"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"
)

// fastMessage is what vtprotobuf generates for every message.
type fastMessage interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
	UnmarshalVTUnsafe([]byte) error
}

// Codec is the protobuf codec for this package's messages and for *Batch. It
// writes the standard encoding without reflection.
type Codec struct{}

// Name is the codec's name in a content type.
func (Codec) Name() string { return "proto" }

// Marshal encodes m.
func (c Codec) Marshal(m any) ([]byte, error) { return c.MarshalAppend(nil, m) }

// MarshalAppend appends the encoding of m.
func (Codec) MarshalAppend(dst []byte, m any) ([]byte, error) {
	switch m := m.(type) {
	case *Batch:
		return append(dst, *m...), nil
	case fastMessage:
		start, size := len(dst), m.SizeVT()
		dst = slices.Grow(dst, size)[:start+size]
		_, err := m.MarshalToSizedBufferVT(dst[start:])
		return dst, err
	}
	return standardMarshal(dst, m)
}

// Unmarshal decodes data into m, which keeps no reference to it.
func (Codec) Unmarshal(data []byte, m any) error {
	switch m := m.(type) {
	case *Batch:
		*m = append((*m)[:0], data...)
		return nil
	case fastMessage:
		return m.UnmarshalVTUnsafe(bytes.Clone(data))
	}
	return standardUnmarshal(data, m)
}

// The standard encoders serve gRPC's own status message.

func standardMarshal(dst []byte, m any) ([]byte, error) {
	if m, ok := m.(proto.Message); ok {
		return proto.MarshalOptions{}.MarshalAppend(dst, m)
	}
	return nil, fmt.Errorf("%T is not a protobuf message", m)
}

func standardUnmarshal(data []byte, m any) error {
	if m, ok := m.(proto.Message); ok {
		return proto.Unmarshal(data, m)
	}
	return fmt.Errorf("%T is not a protobuf message", m)
}
