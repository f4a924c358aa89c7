package tenure

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
)

// restore puts a seat's whole folder back to a time before any approval. It is no member until it has an entry with every move.
func (i *instance) restore(to *roster.Roster) {
	i.Roster, i.approved, i.doubtful = to, nil, to != i.Env.Roster()
	i.Restart()
}

func TestRestoredApproversDoNotReviveAnOldInstance(t *testing.T) {
	for restored := 1; restored <= 3; restored++ {
		r := newRig(t)
		before := r.Roster
		r.first[4].Roster = before
		moved := r.move(0)
		r.approve(0, r.first[1:4]...)
		r.run(time.Minute)
		r.want(true, "after the move", moved...)
		for _, i := range r.first[1:][:restored] {
			i.restore(before)
		}
		r.run(time.Minute)
		r.want(false, "beside restored approvers", r.first[0])
	}
}

func TestAnAdmissionThatItsGiverMayHaveForgottenLapses(t *testing.T) {
	r := newRig(t)
	before := r.Roster
	r.first[3].Roster, r.first[4].Roster = before, before
	moved := r.move(0)
	r.approve(0, r.first[1:3]...)
	r.run(time.Minute)
	r.first[1].restore(before)
	r.run(time.Second)
	r.first[3].Roster = nil
	r.approve(0, r.first[3])
	r.run(time.Minute)
	r.want(false, "with four approvals left", moved...)
}

// As in TestOldInstancesOfTwoMovesDoNotKeepEachOtherSigning, but seat 4 has lost its approval of the first move.
func TestASeatThatHasLostAnApprovalGoesByItsRoster(t *testing.T) {
	r := newRig(t)
	r.first[1].Roster = r.Roster
	zero := r.move(0)[0]
	r.approve(0, r.first[2:]...)
	r.run(time.Minute)
	r.first[4].restore(r.Roster)
	r.run(time.Second)
	one := r.move(1)[0]
	r.approve(1, zero, r.first[2], r.first[3])
	r.run(time.Minute)
	r.want(true, "after both moves", zero, one)
}
