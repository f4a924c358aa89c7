// Package attest is the evidence that a voter needs for a header: what certifiers
// sign once they have checked a slice, and what its shard signs of its cut (see [Move]).
//
// An attestation is a fact about the tree and not a vote: these roots become
// those by adding so many leaves of this round, each signed by its owner. A fact
// cannot contradict another, so signing one needs no ballot and no memory of
// others. Three of any five attesters are honest. A voter therefore takes their
// word for a slice that it never saw, and no round waits for a particular seat.
package attest

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/proof"
)

const domain = "keelstone/attest1" // ends in the statement's version

// Fact is the change that a round makes to subtrees First to Last, as a replica of Shard showed it.
type Fact struct {
	Round         uint64
	Shard         uint16
	First, Last   uint8
	Before, After proof.Hash // the Digest of the range's roots
	Added         uint64
	Spends        proof.Hash // the SpendsDigest of the new leaves
}

// EntryDigest stands for the signed spends that one log entry gives a slice, end to end and in its order. It covers
// their signatures, so a follower whose log has the same bytes need not check those.
func EntryDigest(spends []byte) proof.Hash { return sha256.Sum256(spends) }

// SpendsDigest stands for a slice's leaves, given the EntryDigest of each entry that makes any. It is zero for none.
func SpendsDigest(entries []proof.Hash) proof.Hash {
	if len(entries) == 0 {
		return proof.Hash{}
	}
	return Digest(slices.SortedFunc(slices.Values(entries), func(a, b proof.Hash) int { return bytes.Compare(a[:], b[:]) }))
}

// Digest stands for a range's roots.
func Digest(roots []proof.Hash) proof.Hash {
	h := sha256.New()
	for i := range roots {
		h.Write(roots[i][:])
	}
	return proof.Hash(h.Sum(nil))
}

// Statement is what the committee of an epoch signs.
func (f Fact) Statement(network proof.Hash, epoch uint32) []byte {
	m := append([]byte(domain), network[:]...)
	m = binary.BigEndian.AppendUint32(m, epoch)
	m = binary.BigEndian.AppendUint64(m, f.Round)
	m = binary.BigEndian.AppendUint16(m, f.Shard)
	m = append(m, f.First, f.Last)
	m = append(m, f.Before[:]...)
	m = append(m, f.After[:]...)
	m = append(m, f.Spends[:]...)
	return binary.BigEndian.AppendUint64(m, f.Added)
}

// Evidence is five attestations of one range. The rest of their Fact is in the
// block that it comes with, and in that block's parent.
type Evidence struct {
	Added  uint64
	Spends proof.Hash
	Votes  []proof.Vote
	// Licences are for those of the votes that checkers made.
	Licences []wire.Licence
}

// licenceOf returns nil if the seat signs with its own key.
func (e Evidence) licenceOf(seat uint8) *wire.Licence {
	if i := slices.IndexFunc(e.Licences, func(l wire.Licence) bool { return l.Seat == seat }); i >= 0 {
		return &e.Licences[i]
	}
	return nil
}

// CheckChild checks that evidence accounts for every root that a block changes,
// and for every leaf that it counts. There is one piece for each range of the
// parent's cut that changes, in order. committee is that of the block's epoch.
func CheckChild(committee proof.Committee, parent, child chain.Block, evidence []Evidence) error {
	h, leaves := child.Header, parent.Header.Leaves
	b := batch{Panel: Panel{h.Network, h.Epoch, committee}}
	for _, span := range parent.Cut { // disjoint, and all 256 subtrees
		before, after := parent.Roots[span.First:int(span.Last)+1], child.Roots[span.First:int(span.Last)+1]
		if slices.Equal(before, after) {
			continue
		}
		if len(evidence) == 0 {
			return fmt.Errorf("round %d changes shard %d with no attestations", h.Round, span.Shard)
		}
		fact := Fact{h.Round, span.Shard, span.First, span.Last, Digest(before), Digest(after), evidence[0].Added, evidence[0].Spends}
		if err := b.addQuorum(fact, evidence[0]); err != nil {
			return fmt.Errorf("round %d makes a change without five attestations: %w", h.Round, err)
		}
		leaves, evidence = leaves+fact.Added, evidence[1:]
	}
	if leaves != h.Leaves {
		return fmt.Errorf("round %d counts %d leaves, but its slices give %d", h.Round, h.Leaves, leaves)
	}
	if err := b.verify(); err != nil {
		return fmt.Errorf("round %d makes a change without five attestations: %w", h.Round, err)
	}
	return nil
}
