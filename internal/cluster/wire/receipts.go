package wire

import (
	"crypto/sha256"
	"iter"

	"keelstone.example/keelstone/proof"
)

func init() {
	Register[Receipts]()
	Register[Saved]()
	Register[Trace]()
	Register[Traced]()
}

// These let a gateway learn that a spend was accepted by way of another, while its shard is down.

// Receipts goes from a leader to every seat, once an entry is marked. Data is the digests of the spends that it is about to accept.
type Receipts struct {
	Position proof.Position
	Deadline uint64
	Deposit  uint64 `cbor:",omitempty"` // see Saved
	Bulk
}

// Saved answers Receipts once they are stored. It says whether the seat has stored the Absences with
// that number too, or those of the whole entry.
type Saved struct {
	Deposit  uint64
	Absences bool `cbor:",omitempty"`
}

// Trace asks a seat whether it has a shard's receipts for some spends. Data is their digests, up to MaxEntrySpends.
type Trace struct {
	Tag   uint64
	Shard uint16
	Bulk
}

// Traced answers every Trace.
type Traced struct {
	Tag uint64
	// Data has an Accepted answer for each spend that was found, whose tag is its place in the Trace.
	Data []byte
}

// SpendDigest stands for a spend's binary form. It covers the signature, so a forgery has no receipt.
func SpendDigest(spend []byte) proof.Hash { return sha256.Sum256(spend) }

// Digests yields the whole digests of data, each with its place.
func Digests(data []byte) iter.Seq2[int, proof.Hash] {
	return func(yield func(int, proof.Hash) bool) {
		for i := range len(data) / proof.HashSize {
			if !yield(i, proof.Hash(data[i*proof.HashSize:])) {
				return
			}
		}
	}
}
