package shardlog

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/simloop"
)

// Each case kills a leader in conditions that make its followers get in each other's way.
// The limits are on the mean time without a leader.
func TestRivalsDelayAnElectionLittle(t *testing.T) {
	const ms, seeds = time.Millisecond, 30
	for _, c := range []struct {
		name  string
		setUp func(s *shard, first *replica) // first is the follower that stands first
		limit time.Duration
	}{
		{"links slower than the stagger", func(s *shard, _ *replica) { s.Latency = simloop.Span{Min: 40 * ms, Max: 60 * ms} }, 700 * ms},
		{"uneven links", func(s *shard, _ *replica) { s.Latency = simloop.Span{Min: ms, Max: 120 * ms} }, 900 * ms},
		{"slow disks", func(s *shard, _ *replica) { s.JobTime = simloop.Span{Min: 20 * ms, Max: 100 * ms} }, 700 * ms},
		{"a deaf rival", func(s *shard, first *replica) {
			s.Hook = func(p *simloop.Packet) { p.Drop = p.To == first.Node && len(s.replicas) > 3 } // of three, it is needed
			s.Run(time.Second)
		}, 200 * ms},
		{"a rival that reaches no certifier", func(s *shard, first *replica) {
			for _, n := range s.certifiers {
				s.Cut(first.Name, n.Name)
			}
		}, time.Second},
		{"a rival whose log is short", func(s *shard, first *replica) {
			s.Cut(s.leader().Name, first.Name)
			s.commit(2)
			first.log.takeOver()
		}, 700 * ms},
	} {
		t.Run(c.name, func(t *testing.T) {
			var sum time.Duration
			for seed := range uint64(seeds) {
				s := newShard(t, seed, 3+2*int(seed%2))
				for _, r := range s.replicas {
					r.log.vetting.vetter = nil // so that the warm-up draws on the seed as it did when the limits were set
				}
				s.commit(2)
				s.Run(time.Second)
				for _, r := range s.replicas {
					r.log.vetting.vetter = r
				}
				old := s.leader()
				c.setUp(s, s.replicas[1])
				start := s.Elapsed()
				old.Kill()
				s.await("a new leader", 20*time.Second, func() bool { return s.leader() != nil })
				sum += s.Elapsed() - start
			}
			if mean := sum / seeds; mean > c.limit {
				t.Fatalf("the shard had no leader for %v on average", mean)
			}
		})
	}
}

func TestThePreferredReplicaLeadsANewLogThoughItStartsLast(t *testing.T) {
	s := newShard(t, 1, 3)
	s.replicas[0].Kill()
	s.Run(time.Second)
	s.replicas[0].Restart()
	if got := s.awaitLeader(); got != s.replicas[0] {
		t.Fatalf("%s leads", got.Name)
	}
}
