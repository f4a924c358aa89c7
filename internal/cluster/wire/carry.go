package wire

import (
	"encoding/binary"
	"iter"
	"time"

	"keelstone.example/keelstone/internal/crypto/branch"
	"keelstone.example/keelstone/proof"
)

func init() {
	Register[Carry]()
	Register[Carried]()
}

// These let a gateway prove what became of an accepted spend whose shard is down.
// Their Data is read with Branches.

// CarriedRounds is how long seats keep a witness, and so can prove a spend's outcome without its shard.
// It outlasts a client's usual timeout.
func CarriedRounds(n *proof.Network) uint64 { return n.Rounds(16 * time.Second) }

// LoggedIn returns the round that a leader knew to be certified when it gave an entry a deadline. Only later rounds bear on that entry.
func LoggedIn(deadline uint64) uint64 { return deadline - min(deadline, DeadlineRounds) }

// Carry asks a seat for the branches of some states in a certified round. A state comes with the
// branch.Descent to go on from. One that comes with nothing is answered only if the seat has a step with it.
type Carry struct {
	Round uint64
	Roots *proof.Roots
	// Since is set if the states are those of accepted spends. It is the oldest round that can have a step which they need.
	Since uint64 `cbor:",omitempty"`
	Bulk
}

// Carried answers a Carry, with a whole branch or a descent for each state to which the seat can add anything.
type Carried struct {
	Round uint64
	Data  []byte // a seat may send no Bulk
}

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
