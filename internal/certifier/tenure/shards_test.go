package tenure

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
)

// moveUnknownToShardZero moves seat 0 in a network of three shards. One seat, shard 0 and a replica of shard 1 never hear of it.
func moveUnknownToShardZero(t *testing.T) (r *rig, before *roster.Roster) {
	r = newRigOf(t, 3)
	before = r.Roster
	for _, name := range []string{"certifier-4", "aggregator-0-0", "aggregator-0-1", "aggregator-0-2", "aggregator-1-0"} {
		r.Node(name).Roster = before
	}
	moved := r.move(0)
	r.approve(0, r.first[1:4]...)
	r.run(time.Minute)
	r.want(true, "after the move", moved...)
	return r, before
}

func TestOneWholeShardOfThreeDoesNotVouchThatNobodyMoved(t *testing.T) {
	r, before := moveUnknownToShardZero(t)
	r.first[1].restore(before)
	r.run(time.Minute)
	r.want(false, "beside a restored approver", r.first[0])
}

func TestRestoredReplicasDoNotVouchThatNobodyMoved(t *testing.T) {
	r, before := moveUnknownToShardZero(t)
	r.restarted = []string{"aggregator-1-1", "aggregator-1-2"}
	for _, name := range r.restarted {
		r.Node(name).Roster = before
	}
	r.first[1].restore(before)
	r.run(time.Minute)
	r.want(false, "beside a restored approver and restored replicas", r.first[0])
	if r.first[1].Awaited() == nil {
		t.Error("the approver names nobody, so its operator is not asked")
	}
}

func TestCandidatesOfBeforeASplitDoNotVouchThatNobodyMoved(t *testing.T) {
	r := newRigOf(t, 2)
	unsplit := r.Roster
	for _, n := range append(r.Roster.Replicas(1), r.Split(1, 200)...) {
		r.addCandidate(n.Name)
	}
	for _, name := range []string{"certifier-4", "aggregator-0-0", "aggregator-0-1", "aggregator-0-2"} {
		r.Node(name).Roster = r.Roster
	}
	moved := r.move(0)
	r.approve(0, r.first[1:4]...)
	r.run(time.Minute)
	r.want(true, "after the move", moved...)
	r.first[1].restore(unsplit)
	r.run(time.Minute)
	r.want(false, "beside an approver from before the split", r.first[0])
}

// A site is replaced with its replicas, whose old machines run on, as sure as ever.
func TestReplacedReplicasDoNotVouchThatNobodyMoved(t *testing.T) {
	r, before := moveUnknownToShardZero(t)
	r.restarted, r.longPaused = []string{"aggregator-1-2"}, true
	r.Node("aggregator-1-1").Roster, r.Node("aggregator-1-2").Roster = before, before
	r.first[1].restore(before)
	r.run(time.Minute)
	r.want(false, "beside a restored approver and replaced replicas", r.first[0])
}

func TestReplacedReplicasDoNotVouchThatNobodyMovedThoughEveryOneAnswers(t *testing.T) {
	r, before := moveUnknownToShardZero(t)
	r.longPaused, r.allHeard = true, true
	for _, candidate := range before.Candidates() {
		r.Node(candidate.Name).Roster = before
	}
	for _, approver := range r.first[1:4] {
		approver.restore(before)
	}
	r.run(time.Minute)
	r.want(false, "beside restored approvers and replaced replicas", r.first[0])
}
