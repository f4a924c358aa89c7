package certifier

import (
	"math"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/consensus/fence"
)

// wantVoting checks that certifier 0 votes in the rig's ballot.
func (r *rig) wantVoting() {
	r.t.Helper()
	r.heard = nil
	idle := r.child(0)
	r.prepare(idle)
	r.wantVote(idle)
}

func TestNoKeyOpensABallotThatCannotBeOutbid(t *testing.T) {
	for _, b := range [][2]uint64{{math.MaxUint64 - 1, 1}, {1, math.MaxUint64}, {1, 1 << 50}} {
		r := newRig(t, Config{})
		last := r.signOpen(1, b[0], b[1])
		r.Run(ballot.LeaseTime)
		r.send(follower, &last)
		r.restartHearing(func(m *Knowledge) { m.Open = &last })
		r.wantVoting()
	}
}

func TestTheHighestAttemptIsSoonOutbid(t *testing.T) {
	r := newRig(t, Config{})
	ceiling := fence.Ceiling(simloop.Start.Add(r.Elapsed()), 0)
	r.openBallot(ceiling)
	want[ballot.Promised](r)
	r.openBallot(ceiling + 1)
	r.wantVoting()
}

func TestAPeerCannotOpenABallotWithAFormerKey(t *testing.T) {
	for name, b := range map[string][2]uint64{"in the term in which it left": {1, 9}, "in a later term": {2, 1}} {
		for _, rosterShowsTheMove := range []bool{true, false} {
			t.Run(name, func(t *testing.T) {
				r := newRig(t, Config{})
				forged := r.signOpen(1, b[0], b[1])
				if rosterShowsTheMove {
					r.Rekey(follower)
				}
				liars := 2
				r.restartHearing(func(m *Knowledge) {
					if liars--; liars >= 0 {
						m.Open = &forged
					}
				})
				r.wantVoting()
			})
		}
	}
}

func TestAFormerKeyCannotUseItsSuccessorsTerm(t *testing.T) {
	r := newRig(t, Config{})
	former := r.Keys[sequencer]
	r.Node(sequencer).Key = r.Rekey(sequencer)
	r.Node(sequencer).Restart()
	r.openBallot(2)
	higher := r.open.Ballot
	higher.Attempt = 9
	forged := ballot.SignOpen(r.epoch, higher, sequencer, former)
	r.restartHearing(func(m *Knowledge) { m.Open = &forged })
	r.wantVoting()
}

func TestARivalIsIgnoredWhileTheLeaseIsRenewedUnlessNoRoundComesOfIt(t *testing.T) {
	r := newRig(t, Config{})
	higher := r.signOpen(1, 50, 1)
	for r.Elapsed() < 29*time.Second {
		r.send(sequencer, new(ballot.Renew))
		r.Run(ballot.LeaseTime - 3*beat)
		r.send(follower, &higher)
		wantNo[ballot.Promised](r)
	}
	r.Run(2 * time.Second)
	r.send(sequencer, new(ballot.Renew)) // it has certified nothing in all that time
	r.send(follower, &higher)
	want[ballot.Promised](r)
}

func TestAStoredPromiseInAnImpossibleTermIsDropped(t *testing.T) {
	r := newRig(t, Config{})
	r.send(sequencer, &fence.Ask{Claim: fence.SignClaim(r.Network.ID, r.Keys[sequencer], 0, 1, 0, 0)})
	c, void := r.subject(), r.signOpen(1, math.MaxUint64-1, 1)
	c.voter.State.Promise = void.Ballot // as a release with no ceiling would have
	c.enterBallot(&void)
	c.store.sync()
	r.Run(time.Second)
	r.restart()

	r.prepare(r.child(0))
	wantNo[ballot.PrepareVote](r) // it no longer knows what it promised in term 1
	next := r.signOpen(0, 2, 1)
	r.send(sequencer, &next)
	want[ballot.Promised](r)
}
