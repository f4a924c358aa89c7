package datagram

import (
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
	anyAnswer = 0
	// justCertified is the usual answer: an accepted spend is certified in the checkpoint's own round.
	// It has no protobuf around it, and leaves out the spend's leaf, with which its proof ends.
	justCertified = 1
	// justCertifiedLinked is that, after a held hash.
	justCertifiedLinked = 2
)

// handsOver is the bit of a short checkpoint's seats that no seat has. It says that the next committee follows.
const handsOver = 1 << proof.CommitteeSize

// AppendFinal appends the answer about the state with this ID. It changes a, which must have
// no checkpoint: c is that, or nil.
func AppendFinal(dst []byte, a *pb.StreamAnswer, c *proof.Checkpoint, id proof.Hash) []byte {
	if c != nil && isJustCertified(a, c.Round, id) {
		at := a.Acceptance
		form := byte(justCertified)
		if len(a.HeldHash) > 0 {
			form = justCertifiedLinked
		}
		dst = appendShort(append(append(dst, form), a.HeldHash...), c)
		dst = appendVarints(dst, uint64(at.Shard), at.Term, at.Index, at.Deadline-c.Round)
		return append(dst, a.Proof[:len(a.Proof)-proof.LeafSize]...)
	}
	if c != nil {
		a.Checkpoint = appendShort(make([]byte, 0, proof.MaxCheckpointSize), c)
	}
	dst = append(append(dst, anyAnswer), make([]byte, a.SizeVT())...)
	_, _ = a.MarshalToSizedBufferVT(dst) // fails only on a short buffer
	return dst
}

func isJustCertified(a *pb.StreamAnswer, round uint64, id proof.Hash) bool {
	if a.Outcome != pb.Outcome_OUTCOME_CERTIFIED || a.Acceptance.GetDeadline() < max(round, 1) || len(a.Proof) <= proof.LeafSize {
		return false
	}
	leaf := proof.DecodeLeaf(a.Proof[len(a.Proof)-proof.LeafSize:])
	return leaf.ID == id && leaf.Round == round
}

// ParseFinal gives back what AppendFinal was given, with the checkpoint in its binary form.
// The payload is the spend's, if there is one. It verifies nothing.
func ParseFinal(b []byte, network, id, payload proof.Hash) (*pb.StreamAnswer, error) {
	a := new(pb.StreamAnswer)
	var ok bool
	switch {
	case len(b) == 0:
	case b[0] == anyAnswer:
		ok = parseAnyAnswer(a, b[1:], network)
	case b[0] == justCertified:
		ok = parseJustCertified(a, b[1:], network, id, payload)
	case b[0] == justCertifiedLinked && len(b) > pb.HeldHashSize:
		a.HeldHash = b[1:][:pb.HeldHashSize]
		ok = parseJustCertified(a, b[1+pb.HeldHashSize:], network, id, payload)
	}
	if !ok {
		return nil, errMalformed
	}
	return a, nil
}

func parseAnyAnswer(a *pb.StreamAnswer, b []byte, network proof.Hash) bool {
	if err := a.UnmarshalVTUnsafe(b); err != nil || len(a.Checkpoint) == 0 {
		return err == nil
	}
	rest, ok := restoreCheckpoint(a, a.Checkpoint, network)
	return ok && len(rest) == 0
}

func parseJustCertified(a *pb.StreamAnswer, b []byte, network, id, payload proof.Hash) (ok bool) {
	b, ok = restoreCheckpoint(a, b, network)
	if !ok {
		return false
	}
	var shard, term, index, roundsLeft uint64
	b, ok = cutVarints(b, &shard, &term, &index, &roundsLeft)
	if !ok || shard > math.MaxUint16 || roundsLeft > math.MaxUint64-a.AsOfRound {
		return false
	}
	a.Outcome = pb.Outcome_OUTCOME_CERTIFIED
	a.Acceptance = &pb.Acceptance{Shard: uint32(shard), Term: term, Index: index, Deadline: a.AsOfRound + roundsLeft}
	a.Proof = slices.Concat(b, id[:], payload[:], binary.BigEndian.AppendUint64(nil, a.AsOfRound))
	return true
}

// restoreCheckpoint gives a the usual form of the short checkpoint that b starts with.
func restoreCheckpoint(a *pb.StreamAnswer, b []byte, network proof.Hash) (rest []byte, ok bool) {
	c, rest, ok := cutShort(b)
	c.Network = network
	a.AsOfRound, a.Checkpoint = c.Round, c.Append(make([]byte, 0, proof.MaxCheckpointSize))
	return rest, ok
}

func appendVarints(dst []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		dst = binary.AppendUvarint(dst, n)
	}
	return dst
}

func cutVarints(b []byte, numbers ...*uint64) (rest []byte, ok bool) {
	for _, n := range numbers {
		var size int
		if *n, size = binary.Uvarint(b); size <= 0 {
			return nil, false
		}
		b = b[size:]
	}
	return b, true
}

// appendShort appends a checkpoint that has been verified, and so has its votes in order.
func appendShort(dst []byte, c *proof.Checkpoint) []byte {
	dst = appendVarints(dst, uint64(c.Epoch), c.Round, uint64(c.Time), c.Leaves, c.Term, c.Attempt)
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
		dst[seats] |= handsOver
		dst = append(dst, c.NextCommittee[:]...)
	}
	return dst
}

func hashesOf(c *proof.Checkpoint) [4]*proof.Hash {
	return [...]*proof.Hash{&c.Previous, &c.Root, &c.History, &c.Cut}
}

func cutShort(b []byte) (c proof.Checkpoint, rest []byte, ok bool) {
	var epoch, time uint64
	b, ok = cutVarints(b, &epoch, &c.Round, &time, &c.Leaves, &c.Term, &c.Attempt)
	hashes := hashesOf(&c)
	if !ok || epoch > math.MaxUint32 || len(b) <= len(hashes)*proof.HashSize {
		return c, nil, false
	}
	c.Epoch, c.Time = uint32(epoch), int64(time)
	for _, h := range hashes {
		b = b[copy(h[:], b):]
	}
	var next []byte
	if b[0]&handsOver != 0 {
		next = c.NextCommittee[:]
	}
	seats, b := b[0]&^handsOver, b[1:]
	if len(b) < bits.OnesCount8(seats)*len(proof.Signature{})+len(next) {
		return c, nil, false
	}
	c.Votes = make([]proof.Vote, bits.OnesCount8(seats))
	for i := range c.Votes {
		c.Votes[i].Signer = uint8(bits.TrailingZeros8(seats))
		seats &= seats - 1
		b = b[copy(c.Votes[i].Signature[:], b):]
	}
	b = b[copy(next, b):]
	return c, b, true
}
