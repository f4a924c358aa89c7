package wire

import (
	"encoding/binary"
	"iter"

	"keelstone.example/keelstone/internal/crypto/branch"
	"keelstone.example/keelstone/proof"
)

func init() {
	Register[Absences]()
	Register[Carry]()
	Register[Carried]()
	Register[Stopped]()
	Register[StepSaved]()
}

// These let a gateway prove what became of an accepted spend whose shard is down.
// Their Data is read with Branches.

// Absences goes from a leader to a gateway, ahead of the acceptances of some spends of
// one entry, and to three seats. It proves their states unspent in the leader's newest round.
type Absences struct {
	Index, Deadline uint64
	Deposit         uint64 `cbor:",omitempty"` // see Saved
	Term            uint64 `cbor:",omitempty"` // the entry's, if these are the proofs of all its spends
	Bulk
}

// Carry asks a seat for the branches of some states in a certified round. A state
// comes with an earlier branch to start from, or else with an empty one.
type Carry struct {
	Round uint64
	Roots *proof.Roots
	Bulk
}

// Carried answers a Carry. It leaves out the states for which the seat lacks a witness.
type Carried struct {
	Round uint64
	Data  []byte // a seat may send no Bulk
	// Behind says that these are the seat's own absence proofs, which it could not carry. Another seat may.
	Behind bool `cbor:",omitempty"`
}

// StepSaved is a seat's word that it has stored a slice's witness as far as a step, so that a restart will not take it.
type StepSaved struct{ StepID }

// Stopped tells a seat that a shard has stopped applying rounds, so that it saves what it holds of that shard's only in memory.
type Stopped struct{ Shard uint16 }

// MaxCarryBytes is where the Data of a Carry or a Carried is cut, after the record that passes it.
const MaxCarryBytes = 512 << 10

const branchHead = proof.HashSize + 2

// AppendBranch appends one state's record.
func AppendBranch(dst []byte, id proof.Hash, b branch.Branch) []byte {
	return append(binary.BigEndian.AppendUint16(append(dst, id[:]...), uint16(len(b))), b...)
}

// Branches yields the whole records of data.
func Branches(data []byte) iter.Seq2[proof.Hash, branch.Branch] {
	return func(yield func(proof.Hash, branch.Branch) bool) {
		for rest := data; len(rest) >= branchHead; {
			end := branchHead + int(binary.BigEndian.Uint16(rest[proof.HashSize:]))
			if end > len(rest) || !yield(proof.Hash(rest), rest[branchHead:end:end]) {
				return
			}
			rest = rest[end:]
		}
	}
}
