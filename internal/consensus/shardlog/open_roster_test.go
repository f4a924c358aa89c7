package shardlog

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/test/known"
)

func TestOpenAFollowerWhoseRosterLacksThreeCertifiersStillVotes(t *testing.T) {
	elects := func(lacking int) bool {
		s, a, b, c := settled(t)
		stale := s.Roster.Next()
		for _, n := range stale.Certifiers()[:lacking] {
			n.Key = make([]byte, len(n.Key))
			stale.Put(n)
		}
		s.config.Committee = s.Roster.Committee
		b.Restart()
		b.log.env.Roster = func() *roster.Roster { return stale }
		a.Kill()
		return s.RunUntil(30*time.Second, func() bool { return b.log.leading != nil || c.log.leading != nil })
	}
	if !elects(0) {
		t.Fatal("no leader is elected even on the present roster")
	}
	known.Check(t, elects(3), "two replicas of three elect no leader")
}
