package wire

import (
	"encoding/binary"
	"iter"

	"keelstone.example/keelstone/proof"
)

func init() {
	Register[Absences]()
	Register[Carry]()
	Register[Carried]()
}

// These three let a gateway prove what became of an accepted spend whose shard is down.
// Each one's Data is read with StateProofs.

// Absences goes from a leader to a gateway, ahead of the acceptances of some spends.
// It proves their states unspent in the leader's newest round.
type Absences struct{ Bulk }

// Carry asks a seat to bring such proofs up to a later certified round. An empty
// proof stands for the last that the seat has carried of that state, for any gateway.
type Carry struct {
	Round uint64
	Roots *proof.Roots
	Bulk
}

// Carried answers a Carry. It leaves out the proofs for which the seat lacks a witness.
type Carried struct {
	Round uint64
	Data  []byte // a seat may send no Bulk
}

// MaxCarryBytes is where the Data of a Carry or a Carried is cut, after the record that passes it.
const MaxCarryBytes = 512 << 10

const stateProofHead = proof.HashSize + 2

// AppendStateProof appends one state's record.
func AppendStateProof(dst []byte, id proof.Hash, stateProof []byte) []byte {
	return append(binary.BigEndian.AppendUint16(append(dst, id[:]...), uint16(len(stateProof))), stateProof...)
}

// StateProofs yields the whole records of data.
func StateProofs(data []byte) iter.Seq2[proof.Hash, []byte] {
	return func(yield func(proof.Hash, []byte) bool) {
		for rest := data; len(rest) >= stateProofHead; {
			end := stateProofHead + int(binary.BigEndian.Uint16(rest[proof.HashSize:]))
			if end > len(rest) || !yield(proof.Hash(rest), rest[stateProofHead:end:end]) {
				return
			}
			rest = rest[end:]
		}
	}
}
