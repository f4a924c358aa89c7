package shardlog

import (
	"fmt"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/simloop"
)

// With two seats down a claim needs all the rest, so two that are made together both fail.
func TestFollowersThatStandTogetherElectOneOverSlowLinks(t *testing.T) {
	for _, way := range []time.Duration{40 * time.Millisecond, 75 * time.Millisecond, 150 * time.Millisecond, 250 * time.Millisecond} {
		t.Run(fmt.Sprint(way), func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(40) {
				s := newShard(t, seed, 3+2*int(seed%2))
				s.commit(2)
				far := map[string]bool{}
				for _, n := range s.Roster.Servers() {
					far[n.Name] = s.Chance(0.5)
				}
				s.Hook = func(p *simloop.Packet) {
					if far[p.From.Name] != far[p.To.Name] {
						p.Delay = way
					}
				}
				s.Run(time.Second)
				s.Node("certifier-5").Kill()
				s.Node("certifier-6").Kill()
				s.awaitLeader().Kill()
				s.await(fmt.Sprint("a new leader on seed ", seed), 50*way, func() bool { return s.leader() != nil })
			}
		})
	}
}
