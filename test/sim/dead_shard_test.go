package sim

import (
	"testing"
	"time"

	"keelstone.example/keelstone/test/quick"
)

// fillAShard fills one shard's disks for longer than a deadline. Its leader stays, and no replica applies another round.
func fillAShard(t *testing.T, seatsRestartAt time.Duration) {
	const seed = 1
	p := newPlan(seed)
	p.mode, p.shards, p.replicas, p.sequencerReplicas, p.maxRate = pair, 2, 3, 3, 0
	p.roundLength, p.certifyDelay, p.sendGap, p.hotSubtrees = time.Second, 0, 50*time.Millisecond, 20
	p.stormTime, p.provesAll = 20*time.Second, true
	p.story = func(r *run) {
		r.later(5*time.Second, func() { r.fillDisksOf(r.replicas(1), 15*time.Second) })
		if seatsRestartAt != 0 {
			r.later(seatsRestartAt, func() { r.blackoutOf(r.certifiers()) })
		}
	}
	if result := play(seed, p, nil, false); result.Check != "" {
		t.Fatalf("%s: %s", result.Check, result.Detail)
	}
}

func TestTheSeatsProveSpendsInTimeWhileAShardsDisksAreFull(t *testing.T) {
	t.Parallel()
	fillAShard(t, 0)
}

func TestSpendsAreProvedInTimeThoughAShardsDisksAreFullAndTheSeatsRestart(t *testing.T) {
	t.Parallel()
	fillAShard(t, 9*time.Second)
}

// They have not yet been told that the shard has stopped.
func TestSpendsAreProvedThoughTheSeatsRestartJustAsTheirShardStops(t *testing.T) {
	t.Parallel()
	fillAShard(t, 6*time.Second)
}

// The new gateway has seen none of the rounds in which the shard last changed.
func TestSpendsAreProvedThoughTheirGatewayRestartsAndEverySeatHasMissedARound(t *testing.T) {
	t.Parallel()
	for seed := uint64(MissedWitnesses + 1); seed <= MissedWitnesses+uint64(quick.AtMost(1, 8)); seed++ {
		p := newPlan(seed)
		p.planMissedWitnessesThen(func(r *run) { r.later(3*time.Second, r.gateway.losePower) })
		if result := play(seed, p, nil, false); result.Check != "" {
			t.Fatalf("seed %d: %s: %s", seed, result.Check, result.Detail)
		}
	}
}

// In each storm a shard's only replica is cut from the sequencer past a deadline. A change to the product can take
// a seed elsewhere, as it has the first two: see journal/bugs/cut-off-replica-delays-an-outcome.md.
func TestAnOutcomeIsOnTimeThoughALoneReplicaIsCutFromTheSequencer(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{7217751, 7218856, 9102550} {
		pass(t, seed)
	}
}

// Four of the shard's five replicas lose data at once, and one of those returns on an old disk a second time.
func TestAReplicaThatIsRestoredTwiceBecomesReady(t *testing.T) {
	pass(t, 8503530)
}
