package shardlog

import (
	"fmt"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/sys/disk"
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

// The others go on claiming terms that they cannot use, so the first claim after any long wait is out of date.
func TestTheLastHolderIsElectedHoweverOftenItsClaimsHaveClashed(t *testing.T) {
	for seed := range uint64(20) {
		s := newShard(t, seed, 5)
		s.commit(2)
		s.converge()
		holder, others := s.replicas[4], s.replicas[:4]
		var backups []*disk.Mem
		for _, r := range others {
			backups = append(backups, r.Disk.Clone())
		}
		s.commit(2)
		s.converge()
		s.Isolate(holder.Name)
		for i, r := range others {
			r.restore(backups[i])
		}
		s.Run(5 * time.Second)
		for range 20 {
			holder.log.backOff()
		}
		s.Heal()
		s.await(fmt.Sprint("the holder's election on seed ", seed), 8*time.Second, func() bool { return s.leader() == holder })
	}
}
