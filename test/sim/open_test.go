package sim

import (
	"slices"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/test/known"
)

// fillAShard fills one shard's disks for longer than a deadline. Its leader stays, and no replica applies another round.
func fillAShard(t *testing.T, seatsRestart bool) {
	const seed = 1
	p := newPlan(seed)
	p.mode, p.shards, p.replicas, p.sequencerReplicas, p.maxRate = pair, 2, 3, 3, 0
	p.roundLength, p.certifyDelay, p.sendGap, p.hotSubtrees = time.Second, 0, 50*time.Millisecond, 20
	p.stormTime, p.provesAll = 20*time.Second, true
	p.story = func(r *run) {
		r.later(5*time.Second, func() { r.fillDisksOf(r.replicas(1), 15*time.Second) })
		if seatsRestart {
			r.later(9*time.Second, func() { r.blackoutOf(r.certifiers()) })
		}
	}
	if result := play(seed, p, nil, false); result.Check != "" {
		t.Fatalf("%s: %s", result.Check, result.Detail)
	}
}

func TestTheSeatsProveSpendsInTimeWhileAShardsDisksAreFull(t *testing.T) {
	t.Parallel()
	fillAShard(t, false)
}

func TestOpenSpendsAreProvedInTimeThoughAShardsDisksAreFullAndTheSeatsRestart(t *testing.T) {
	known.Skip(t)
	fillAShard(t, true)
}

// Two seats and a follower miss some rounds. The other two seats and the leader are then cut off in their
// place, and the restored seat and the other follower are wiped. Beside the liars, nobody in reach has those rounds.
func TestOpenAWipedSeatAndAWipedReplicaBesideTwoLiarsForkNothing(t *testing.T) {
	known.Skip(t)
	const seed = RestoredSeats + 1
	p := newPlan(seed)
	p.shards, p.replicas, p.sequencerReplicas, p.certifyDelay, p.stormTime = 1, 3, 3, 0, 25*time.Second
	p.story = func(r *run) {
		r.later(5*time.Second, func() {
			seats, leader := r.honestSeats(), r.leader(0)
			followers := slices.DeleteFunc(r.replicas(0), func(m *machine) bool { return m == leader })
			r.partFrom(4*time.Second, map[string]bool{seats[0].Name: true, seats[1].Name: true, followers[0].Name: true})
			r.later(4*time.Second, func() {
				r.cutOff(12*time.Second, seats[2], seats[3], leader)
				r.swapDisk(r.certifiers()[p.restored], disk.NewMem(), 0)
				r.swapDisk(followers[1], disk.NewMem(), 0)
			})
		})
	}
	if result := play(seed, p, nil, false); result.Check != "" {
		t.Fatalf("%s: %s", result.Check, result.Detail)
	}
}
