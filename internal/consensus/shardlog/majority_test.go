package shardlog

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/simloop"
)

// Only a bare majority is well, so every vote is needed. Links of a fixed length keep rivals in step.
func TestABareMajorityElectsOneOfItsOwn(t *testing.T) {
	const ms, seeds = time.Millisecond, 8
	for name, fault := range map[string]func(s *shard, old *replica){
		"dead": func(_ *shard, old *replica) { old.Kill() },
		"deaf": func(s *shard, old *replica) { s.Hook = func(p *simloop.Packet) { p.Drop = p.To == old.Node } },
		"deaf to its peers": func(s *shard, old *replica) {
			for _, r := range s.replicas {
				s.Cut(r.Name, old.Name)
			}
		},
		"sick": func(_ *shard, old *replica) { old.jobDelay = 400 * ms; old.yield() },
		"sick and taken over by all": func(s *shard, old *replica) {
			old.jobDelay = 400 * ms
			for _, r := range s.replicas {
				if r != old && r.Up() {
					r.log.takeOver()
				}
			}
		},
	} {
		for _, link := range []time.Duration{ms, 40 * ms, 100 * ms} {
			t.Run(fmt.Sprint(name, " ", link), func(t *testing.T) {
				var took []time.Duration
				for seed := range uint64(seeds) {
					s := newShard(t, seed, 3+2*int(seed%2))
					s.commit(2)
					if len(s.replicas) == 5 {
						s.replicas[1+seed/2%4].Kill()
					}
					s.Latency = simloop.Span{Min: link, Max: link}
					s.Run(time.Second + s.Draw(simloop.Span{Max: tick}))
					old, start := s.leader(), s.Elapsed()
					s.propose(old)
					fault(s, old)
					s.RunUntil(20*time.Second, func() bool { return s.leader() != nil && s.leader() != old })
					took = append(took, s.Elapsed()-start)
				}
				slices.Sort(took)
				t.Logf("median %v, worst %v", took[seeds/2].Round(ms), took[seeds-1].Round(ms))
				if took[seeds-1] > 5*time.Second {
					t.Errorf("no other replica led for %v", took[seeds-3:])
				}
			})
		}
	}
}
