package proof

import (
	"crypto/sha256"
	"encoding/binary"
)

// HeaderSize is the length of a header's binary form.
const HeaderSize = 1 + 4 + 3*8 + 6*HashSize

// Header is what the committee certifies about one round.
type Header struct {
	Network       Hash   `json:"network"`
	Epoch         uint32 `json:"epoch"` // which committee signs it
	Round         uint64 `json:"round"`
	Time          int64  `json:"time_ms"`  // Unix milliseconds; never before the parent's
	Previous      Hash   `json:"previous"` // the parent's hash; zero in the genesis
	Root          Hash   `json:"root"`     // of the state tree
	Leaves        uint64 `json:"leaves"`
	History       Hash   `json:"history"`        // RFC 6962 root over the hashes of all earlier headers
	Cut           Hash   `json:"cut"`            // Cut.Hash
	NextCommittee Hash   `json:"next_committee"` // Committee.Hash in an epoch's last round, else zero
}

// Append appends the binary form.
func (h Header) Append(dst []byte) []byte {
	dst = append(append(dst, Version), h.Network[:]...)
	dst = binary.BigEndian.AppendUint32(dst, h.Epoch)
	dst = binary.BigEndian.AppendUint64(dst, h.Round)
	dst = binary.BigEndian.AppendUint64(dst, uint64(h.Time))
	dst = append(append(dst, h.Previous[:]...), h.Root[:]...)
	dst = binary.BigEndian.AppendUint64(dst, h.Leaves)
	dst = append(append(dst, h.History[:]...), h.Cut[:]...)
	return append(dst, h.NextCommittee[:]...)
}

// Hash names the header.
func (h Header) Hash() Hash {
	b := [1 + HeaderSize]byte{HeaderTag}
	return sha256.Sum256(h.Append(b[:1]))
}

// NextEpoch returns the epoch whose committee signs the round after this one.
func (h Header) NextEpoch() uint32 {
	if h.NextCommittee.IsZero() {
		return h.Epoch
	}
	return h.Epoch + 1
}

// ParseHeader reads the binary form.
func ParseHeader(b []byte) (Header, error) {
	if err := checkVersion("header", b); err != nil {
		return Header{}, err
	}
	r := reader{rest: b}
	h := r.header()
	return h, r.finish("header")
}

// header reads a header whose version the caller has checked.
func (r *reader) header() Header {
	r.byte()
	return Header{
		Network: r.hash(), Epoch: r.uint32(), Round: r.uint64(), Time: int64(r.uint64()),
		Previous: r.hash(), Root: r.hash(), Leaves: r.uint64(),
		History: r.hash(), Cut: r.hash(), NextCommittee: r.hash(),
	}
}
