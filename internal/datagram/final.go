package datagram

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/proof"
)

// A final answer is a StreamAnswer without what the phone knows already, so that a proof
// fits in one datagram. The phone puts it all back, and then verifies the answer as it would any other.

// The first byte of a final answer.
const (
	wholeProof  = 0
	withoutLeaf = 1 // the proof ended with the spend's own leaf, of the checkpoint's round
)

// leafSize covers a leaf's state ID, payload and round.
const leafSize = 2*proof.HashSize + 8

// AppendFinal appends the answer about the state with this ID. It changes a, which must have
// no checkpoint: c is that, or nil.
func AppendFinal(dst []byte, a *pb.StreamAnswer, c *proof.Checkpoint, id proof.Hash) []byte {
	form := byte(wholeProof)
	if c != nil {
		a.Checkpoint = appendShort(make([]byte, 0, proof.MaxCheckpointSize), c)
	}
	if c != nil && a.Outcome == pb.Outcome_OUTCOME_CERTIFIED {
		a.Acceptance = nil // the notice had it, and only an expiry needs it again
		if at := len(a.Proof) - leafSize; at > 0 && bytes.HasPrefix(a.Proof[at:], id[:]) && binary.BigEndian.Uint64(a.Proof[len(a.Proof)-8:]) == c.Round {
			form, a.Proof = withoutLeaf, a.Proof[:at]
		}
	}
	dst = append(append(dst, form), make([]byte, a.SizeVT())...)
	_, _ = a.MarshalToSizedBufferVT(dst) // fails only on a short buffer
	return dst
}

// ParseFinal gives back what AppendFinal was given, with the checkpoint in its binary form.
// The payload is the spend's, if there is one. It verifies nothing.
func ParseFinal(b []byte, network, id, payload proof.Hash) (*pb.StreamAnswer, error) {
	a := new(pb.StreamAnswer)
	if len(b) == 0 || b[0] > withoutLeaf || a.UnmarshalVTUnsafe(b[1:]) != nil {
		return nil, errMalformed
	}
	if len(a.Checkpoint) == 0 && b[0] == wholeProof {
		return a, nil
	}
	c, ok := parseShort(a.Checkpoint)
	if !ok {
		return nil, errMalformed
	}
	c.Network = network
	a.AsOfRound, a.Checkpoint = c.Round, c.Append(make([]byte, 0, proof.MaxCheckpointSize))
	if b[0] == withoutLeaf {
		a.Proof = slices.Concat(a.Proof, id[:], payload[:], binary.BigEndian.AppendUint64(nil, c.Round))
	}
	return a, nil
}

// appendShort appends a checkpoint that has been verified, and so has its votes in order.
func appendShort(dst []byte, c *proof.Checkpoint) []byte {
	for _, n := range [...]uint64{uint64(c.Epoch), c.Round, uint64(c.Time), c.Leaves, c.Term, c.Attempt} {
		dst = binary.AppendUvarint(dst, n)
	}
	for _, h := range hashesOf(c) {
		dst = append(dst, h[:]...)
	}
	seats := len(dst)
	dst = append(dst, 0)
	for _, v := range c.Votes {
		dst[seats] |= 1 << v.Signer
		dst = append(dst, v.Signature[:]...)
	}
	if c.NextCommittee != (proof.Hash{}) {
		dst = append(dst, c.NextCommittee[:]...)
	}
	return dst
}

func hashesOf(c *proof.Checkpoint) [4]*proof.Hash {
	return [...]*proof.Hash{&c.Previous, &c.Root, &c.History, &c.Cut}
}

func parseShort(b []byte) (c proof.Checkpoint, ok bool) {
	var epoch, time uint64
	for _, n := range [...]*uint64{&epoch, &c.Round, &time, &c.Leaves, &c.Term, &c.Attempt} {
		var size int
		if *n, size = binary.Uvarint(b); size <= 0 {
			return c, false
		}
		b = b[size:]
	}
	hashes := hashesOf(&c)
	if epoch > math.MaxUint32 || len(b) <= len(hashes)*proof.HashSize {
		return c, false
	}
	c.Epoch, c.Time = uint32(epoch), int64(time)
	for _, h := range hashes {
		b = b[copy(h[:], b):]
	}
	seats, b := b[0], b[1:]
	rest := len(b) - bits.OnesCount8(seats)*len(proof.Signature{})
	if seats >= 1<<proof.CommitteeSize || rest != 0 && rest != proof.HashSize {
		return c, false
	}
	c.Votes = make([]proof.Vote, bits.OnesCount8(seats))
	for i := range c.Votes {
		c.Votes[i].Signer = uint8(bits.TrailingZeros8(seats))
		seats &= seats - 1
		b = b[copy(c.Votes[i].Signature[:], b):]
	}
	copy(c.NextCommittee[:], b)
	return c, true
}
