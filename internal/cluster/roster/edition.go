package roster

import (
	"bytes"

	"keelstone.example/keelstone/proof"
)

// Edition names a roster. A version alone would not, as a rotation may start them again.
type Edition struct {
	Operator proof.PublicKey
	Version  uint64
}

// CancelEdition is the roster's edition if it calls off any split, and otherwise zero.
func (r *Roster) CancelEdition() (e Edition) {
	if len(r.Cancelled) > 0 {
		operator, _ := r.Node(OperatorName)
		copy(e.Operator[:], operator.Key)
		e.Version = r.Version
	}
	return e
}

// Reaches reports whether the roster is of that edition, or a later one.
func (r *Roster) Reaches(e Edition) bool {
	if e == (Edition{}) {
		return true
	}
	operator, _ := r.Node(OperatorName)
	if bytes.Equal(operator.Key, e.Operator[:]) {
		return r.Version >= e.Version
	}
	return operator.Had(e.Operator[:])
}
