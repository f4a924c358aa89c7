package fence

import (
	"testing"
	"time"
)

func TestASuspendedShardGetsNoMarkNotedUntilTheNextRoster(t *testing.T) {
	c := newCommittee(t, 2)
	claim, noted := c.claim(3, 0, 1), c.noted(0, 3, 1)
	ask := func(version uint64, shard uint16, want bool) {
		t.Helper()
		c.registries[0].Suspend(Suspension{Roster: version, Shards: []uint16{shard}})
		c.Run(time.Second)
		if c.registries[0].Suspended().Covers(c.Roster.Version, shard) != want {
			t.Fatalf("shard %d is suspended: %v", shard, !want)
		}
	}
	c.want(claim, c.note(claim, 1), noted)
	ask(c.Roster.Version, 0, false) // it is not silent
	c.Run(Silence(c.Network.RoundLength))
	ask(c.Roster.Version+1, 0, false)
	ask(c.Roster.Version, 0, true)
	ask(c.Roster.Version, 1, true)

	c.seat(0).Crash()
	c.seat(0).Restart()
	c.want(claim, c.note(claim, 1), nil)
	if !c.registries[0].Marking(0) {
		t.Error("the operator is not told that the shard is back")
	}
	c.Roster = c.Roster.Next()
	c.Run(Silence(c.Network.RoundLength))
	ask(c.Roster.Version-1, 0, false) // a late request
	c.want(claim, c.note(claim, 1), noted)
}
