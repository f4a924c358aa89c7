// Package spendbatch reads spends that are packed one after another, as they are
// in a gateway's message, a log entry and a certifier's buffer.
//
// A spend's first byte is its version, which gives its length. So a batch has no
// framing of its own, and one of first-version spends is what it always was.
package spendbatch

import (
	"encoding/binary"
	"iter"

	"keelstone.example/keelstone/proof"
)

// Batch is the binary forms of any number of spends, of either version.
type Batch []byte

// Spend is one spend within a Batch. Its length suits its first byte, and nothing
// else about it has been checked: package sigcheck does that.
type Spend []byte

// sizeOf takes a spend of an unknown version for one of the first, so that it
// alone is refused, and not its batch.
func sizeOf(version byte) int {
	if version == proof.SpendVersion2 {
		return proof.MaxSpendSize
	}
	return proof.SpendSize
}

// All yields each whole spend, with its slot. It copies nothing.
func (b Batch) All() iter.Seq2[int, Spend] {
	return func(yield func(int, Spend) bool) {
		for slot, rest := 0, b; len(rest) > 0; slot++ {
			size := sizeOf(rest[0])
			if size > len(rest) || !yield(slot, Spend(rest[:size:size])) {
				return
			}
			rest = rest[size:]
		}
	}
}

// Count returns the number of spends, and whether they use up the batch exactly.
func (b Batch) Count() (count int, whole bool) {
	left := len(b)
	for _, s := range b.All() {
		count, left = count+1, left-len(s)
	}
	return count, left == 0
}

// FirstVersion reports whether the spend has the first version's layout.
func (s Spend) FirstVersion() bool { return len(s) == proof.SpendSize }

// Owner returns the key that must have signed the spend, with its scheme.
func (s Spend) Owner() proof.Owner { return proof.Owner(s[1:]) }

// Source returns the hash that, with the owner, names the state being spent.
func (s Spend) Source() proof.Hash { return proof.Hash(s[proof.SpendSourceOffset:]) }

// StateID returns the ID of the state being spent. For many, hashbatch.StateIDs is quicker.
func (s Spend) StateID() proof.Hash { return s.Owner().StateID(s.Source()) }

// Payload returns the hash that the state is to be bound to.
func (s Spend) Payload() proof.Hash { return proof.Hash(s[proof.SpendPayloadOffset:]) }

// Forever is the last round of a spend that signs none.
const Forever = 1<<64 - 1

// LastRound returns the last round that may certify the spend.
func (s Spend) LastRound() uint64 {
	if s.FirstVersion() {
		return Forever
	}
	if signed := binary.BigEndian.Uint64(s[proof.SpendSize:]); signed != 0 {
		return signed
	}
	return Forever
}
