package tenure

import (
	"slices"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
)

// addCandidates starts those other than the relay. They follow the roster.
func (r *rig) addCandidates() {
	for _, n := range r.Roster.Candidates()[1:] {
		r.addCandidate(n.Name)
	}
}

func (r *rig) addCandidate(name string) {
	r.candidates = append(r.candidates, r.AddStub(name, func(from roster.Node, m any) {
		if m, asks := m.(*wire.InstancesRequest); asks {
			env := r.Node(name).Env
			env.Send(from.Name, m.Answer(env.Roster(), !slices.Contains(r.restarted, name)))
		}
	}))
}

// restore puts a seat's whole folder back to a time before any approval.
func (i *instance) restore(to *roster.Roster) {
	i.Roster, i.approved, i.doubtful = to, nil, true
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
		r.candidates[0].Roster = before // so one candidate alone remembers
		r.run(time.Minute)
		r.want(false, "beside restored approvers", r.first[0])
	}
}

func TestANewInstanceIsAdmittedOnlyOnceMostCandidatesKnowOfIt(t *testing.T) {
	r := newRig(t)
	before := r.Roster
	r.first[4].Roster, r.candidates[0].Roster, r.candidates[1].Roster = before, before, before
	moved := r.move(0)
	r.approve(0, r.first[1:4]...)
	r.run(time.Minute)
	r.first[1].restore(before) // and every candidate tells it that nobody has moved
	r.run(time.Minute)

	r.first[1].Roster, r.candidates[0].Roster, r.candidates[1].Roster = nil, nil, nil
	r.approve(0, r.first[1])
	r.run(time.Minute)
	r.want(true, "once the candidates have the roster", moved...)
}

func TestAnAdmissionThatItsGiverMayHaveForgottenLapses(t *testing.T) {
	r := newRig(t)
	before := r.Roster
	r.first[3].Roster, r.first[4].Roster = before, before
	moved := r.move(0)
	r.approve(0, r.first[1:3]...)
	r.run(time.Minute)
	r.first[1].restore(before) // and seat 3 gives it a fifth grant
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

func TestARestoredSeatGrantsOnAFifthGrantOrEveryCandidatesWord(t *testing.T) {
	for _, returns := range []string{"a seat", "the candidate"} {
		r := newRig(t)
		restored, silent := r.first[2], r.candidates[0]
		r.first[0].Crash()
		r.first[1].Crash()
		silent.Crash()
		restored.restore(r.Roster)
		r.run(time.Minute)
		r.want(false, "while the restored seat grants nothing", r.first[3:]...)
		if awaited := restored.Awaited(); !slices.Equal(awaited, []string{silent.Name}) {
			t.Errorf("it says that it waits for %v", awaited)
		}
		if returns == "a seat" {
			r.first[0].Restart()
		} else {
			silent.Restart()
		}
		r.run(time.Second)
		r.want(true, "once "+returns+" is back", r.first[2:]...)
	}
}

func TestTheOperatorsWordOnRoundsRevivesNoOldInstance(t *testing.T) {
	r, before := moveUnknownToShardZero(t)
	r.first[1].resumed = true
	r.first[1].restore(before)
	r.run(time.Minute)
	r.want(false, "beside a resumed approver", r.first[0])
}

func TestResumedSeatsGrantOnceAQuorumOfCandidatesAnswers(t *testing.T) {
	r := newRig(t)
	r.candidates[0].Crash()
	r.restarted = []string{r.candidates[1].Name}
	for _, i := range r.first {
		i.resumed = true
		i.restore(r.Roster)
	}
	r.run(time.Second)
	r.want(true, "on their operators' word", r.first...)
}
