package node

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"keelstone.example/keelstone/internal/cluster/roster"
)

var errUnstored = errors.New("it cannot be stored")

// refusedRosters tells whether the network has nodes or an archive that this one cannot learn of, as
// when it has missed a rotation or its folder's disk is full. It is then outdated: it is not ready,
// and gives up the lead. One roster that the operator signed shows that. One that the node
// cannot verify counts only from three certifiers, of whom one is honest.
type refusedRosters struct {
	mu       sync.Mutex
	unstored refusal
	bySeat   [roster.Seats]refusal
	verdict  atomic.Pointer[string]
}

// refusal is a roster that was not adopted, and why. It is zero if there is none.
type refusal struct {
	roster *roster.Roster
	err    error
}

func (r refusal) outdates(mine *roster.Roster) bool {
	if r.err == nil {
		return false
	}
	// Versions under two keys do not compare, as a thief can sign any.
	operator, _ := mine.Node(roster.OperatorName)
	return (r.roster.Version > mine.Version || r.roster.Disowns(operator.Key)) && !mine.Covers(r.roster)
}

func (r refusal) String() string {
	return fmt.Sprintf("it cannot take roster version %d, which has new nodes or another archive: %v", r.roster.Version, r.err)
}

// note takes the result of an offer, after which the node's own roster is mine.
func (r *refusedRosters) note(from roster.Node, signed []byte, err error, mine *roster.Roster) {
	var refused refusal
	if err != nil {
		refused = refusal{roster.Unverified(signed), err}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if errors.Is(err, errUnstored) {
		r.unstored = refused
	}
	if from.Role == roster.Certifier {
		r.bySeat[from.Index] = refused
	}
	verdict, seats := "", 0
	for _, refused := range r.bySeat {
		if !refused.outdates(mine) {
			continue
		}
		if seats++; seats == enoughToDisown {
			verdict = refused.String()
		}
	}
	if r.unstored.outdates(mine) {
		verdict = r.unstored.String()
	}
	r.verdict.Store(&verdict)
}

// any reports whether some certifier's roster was refused.
func (r *refusedRosters) any() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.bySeat != [roster.Seats]refusal{}
}

// outdated says why the node is, or is empty.
func (r *refusedRosters) outdated() string {
	if verdict := r.verdict.Load(); verdict != nil {
		return *verdict
	}
	return ""
}
