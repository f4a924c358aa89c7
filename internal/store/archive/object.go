package archive

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

const (
	version = 1
	// maxObject bounds what a reader takes in. Writers aim for a tenth of it.
	maxObject = 512 << 20
)

var magic = [3]byte{'K', 'S', 'A'}

// kind says what an object's body holds.
type kind uint8

const (
	kindRounds kind = iota + 1
	kindLeaves
	kindSpends
	kindGap // in place of leaves that no replica could supply
	kindBase
	kindPart
	kindTally
	kindPack
)

// header starts every object, big-endian, and is followed by its own CRC-32C.
type header struct {
	Magic       [3]byte
	Version     uint8
	Kind        kind
	Network     proof.Hash
	Owner       uint16 // a shard or a subtree
	First, Last uint64 // rounds
	// Extra is a run's Link.NeedsBase, a base's number of parts, or a part's number.
	Extra    uint64
	BodySize uint64
	BodySum  uint32
}

const headerSize = 3 + 1 + 1 + proof.HashSize + 2 + 4*8 + 4 + 4

// Problems with an object. An *ObjectError wraps each.
var (
	ErrMissing   = errors.New("it is missing")
	ErrTruncated = errors.New("it is cut short")
	ErrDamaged   = errors.New("it is damaged")
	ErrForeign   = errors.New("it does not belong here")
	// ErrLaterFormat is about an archive's label.
	ErrLaterFormat = errors.New("it is of a later release")
	// ErrNotYet is about the object that would follow the last of its series.
	ErrNotYet = errors.New("it has not been written")
)

// ObjectError names an object that cannot be built on.
type ObjectError struct {
	Name string
	Err  error
}

func (e *ObjectError) Error() string { return fmt.Sprintf("archive object %s: %v", e.Name, e.Err) }
func (e *ObjectError) Unwrap() error { return e.Err }

// Unreachable reports whether err is a failure of the bucket, which may pass,
// and says nothing about what the bucket holds.
func Unreachable(err error) bool {
	_, is := errors.AsType[outage](err)
	return is
}

type outage struct{ error }

func (o outage) Unwrap() error { return o.error }

// newObject returns room for a header, to which the caller appends a body.
func newObject(bodySize int) []byte { return make([]byte, headerSize, headerSize+bodySize) }

// seal fills in the header of an object from newObject.
func seal(object []byte, h header) {
	body := object[headerSize:]
	h.Magic, h.Version, h.BodySize, h.BodySum = magic, version, uint64(len(body)), disk.Checksum(0, body)
	size, _ := binary.Encode(object, binary.BigEndian, h) // there is room
	binary.BigEndian.PutUint32(object[size:], disk.Checksum(0, object[:size]))
}

func parseHeader(object []byte) (h header, err error) {
	switch {
	case len(object) >= len(magic) && [3]byte(object) != magic:
		return h, fmt.Errorf("%w: it does not start as an archive's objects do", ErrForeign)
	case len(object) < headerSize:
		return h, ErrTruncated
	}
	size, _ := binary.Decode(object, binary.BigEndian, &h) // there is enough
	switch {
	case h.Version != version:
		return h, fmt.Errorf("%w, or of a later release: its format is %d, and this release reads %d", ErrDamaged, h.Version, version)
	case binary.BigEndian.Uint32(object[size:]) != disk.Checksum(0, object[:size]):
		return h, fmt.Errorf("%w: its header fails its checksum", ErrDamaged)
	}
	return h, nil
}

func (h header) checkBody(body []byte) error {
	switch {
	case uint64(len(body)) < h.BodySize:
		return fmt.Errorf("%w: it has %d of %d bytes", ErrTruncated, len(body), h.BodySize)
	case uint64(len(body)) > h.BodySize || disk.Checksum(0, body) != h.BodySum:
		return fmt.Errorf("%w: it fails its checksum", ErrDamaged)
	}
	return nil
}

func leavesObject(leaves []proof.Leaf) []byte {
	object := newObject(len(leaves) * proof.LeafSize)
	for i := range leaves {
		object = leaves[i].Append(object)
	}
	return object
}

func appendLeaves(leaves []proof.Leaf, body []byte) ([]proof.Leaf, error) {
	if len(body)%proof.LeafSize != 0 {
		return nil, fmt.Errorf("%w: it ends within a leaf", ErrDamaged)
	}
	leaves = slices.Grow(leaves, len(body)/proof.LeafSize)
	for ; len(body) > 0; body = body[proof.LeafSize:] {
		leaves = append(leaves, proof.DecodeLeaf(body))
	}
	return leaves, nil
}
