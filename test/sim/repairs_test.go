package sim

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/test/quick"
)

var repairsInARow = flag.Int("repairs", 12, "how often one shard is repaired; a hundred take a minute")

// Each victim is destroyed as soon as its predecessor's successor is ready. All the checks then run on what is left.
func TestManyRepairsOfOneShardLeaveTheNetworkAsGoodAsNew(t *testing.T) {
	t.Parallel()
	repairs := quick.AtMost(3, *repairsInARow)
	p := newPlan(Repairs + 1)
	p.shards, p.sendGap, p.suspects, p.replayers, p.crowdAt = 1, time.Second, 0, 0, 0
	var size [2]int // of the roster, half way and at the end
	p.planRepairs(rolling, func(s *spares) {
		var next func()
		next = func() {
			if size[1] = len(s.counted().Signed); s.promoted == repairs/2 {
				size[0] = size[1]
			}
			if s.promoted == repairs {
				s.stormEnds = true
				return
			}
			done := s.promoted + 1
			s.destroy(s.anyReplica())
			s.once(func() bool { return s.promoted == done && s.unready() == "" }, next)
		}
		next()
	})
	p.replicas, p.sequencerReplicas, p.stormTime = 3, 3, time.Duration(repairs)*12*time.Second
	result := play(Repairs+1, p, nil, false)
	if result.Check != "" {
		t.Fatalf("%s: %s", result.Check, result.Detail)
	}
	if got := fmt.Sprint(result.Counts["seen/learners"], result.Counts["seen/promotions"]); got != fmt.Sprint(repairs, repairs) {
		t.Errorf("%d losses had these learners and promotions: %s", repairs, got)
	}
	if repairs > 6*roster.KeptKeys && size[1] > size[0]+size[0]/50 {
		t.Errorf("the roster has grown from %d to %d bytes", size[0], size[1])
	}
	t.Logf("%d simulated seconds; the roster has %d bytes", result.Counts["seen/simulated-seconds"], size[1])
}

// The machine has the leader of one shard, and in turn each replica of the other. It comes back once both are replaced.
func TestARepairOfTwoShardsRefusesNoSpend(t *testing.T) {
	t.Parallel()
	for index := range quick.AtMost(1, 3) {
		seed := uint64(Repairs + 1 + index)
		p := newPlan(seed)
		p.shards, p.sendGap, p.maxRate, p.suspects, p.replayers, p.crowdAt = 2, 50*time.Millisecond, 0, 0, 0, 0
		p.planRepairs(rolling, func(s *spares) {
			s.once(func() bool { return s.unready() == "" && s.leader(0) != nil }, func() {
				s.run.storm.sickened = true // so that outcomes are counted
				s.destroy(s.leader(0))
				s.destroy(s.replicas(1)[index])
				s.once(func() bool { return s.promoted == 2 }, func() { s.every(time.Second, s.bringBack) })
			})
		})
		p.replicas, p.sequencerReplicas, p.roundLength, p.stormTime = 3, 3, time.Second, 25*time.Second
		result := play(seed, p, nil, false)
		if result.Check != "" {
			t.Fatalf("%s: %s", result.Check, result.Detail)
		}
		spends, unserved := result.Counts["seen/sick-spends"], result.Counts["seen/sick-spends-unserved"]
		if promotions := result.Counts["seen/promotions"]; promotions != 2 || spends < 300 || unserved > 0 {
			t.Errorf("with replica %d: %d promotions, and %d of %d spends were refused or ended unknown", index, promotions, unserved, spends)
		}
	}
}
