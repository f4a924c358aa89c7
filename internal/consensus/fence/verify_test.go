package fence

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
)

func (c *committee) noteOf(shard uint16, index uint64) *Note {
	return c.note(SignClaim(c.Network.ID, c.Keys[roster.AggregatorName(shard, 0)], shard, 1, 0, 1), index)
}

// hand gives seat 0 a Note with no delay.
func (c *committee) hand(n *Note) {
	from, _ := c.Roster.Node(n.Claim.Owner())
	c.registries[0].Handle(from, n)
}

func TestAForgerySpoilsNoOtherMarkOfItsBatch(t *testing.T) {
	const shards = 16
	c := newCommittee(t, shards)
	noted := map[uint16]bool{}
	c.hear = func(roster.Node, any) {}
	for shard := range uint16(shards) {
		n := c.noteOf(shard, 9)
		switch shard % 4 {
		case 1:
			n.Mark.Signature[0]++
		case 2:
			n.Acks[0].Signature[0]++
		default:
			noted[shard] = true
		}
		c.hand(n)
	}
	c.Run(time.Second)
	for shard := range uint16(shards) {
		if got := c.registries[0].stored.of(shard).Mark.Index == 9; got != noted[shard] {
			t.Errorf("shard %d: noted is %v", shard, got)
		}
	}
}

func TestAFloodOfMarksWaitsAsItsHighest(t *testing.T) {
	c := newCommittee(t, 1)
	c.hear = func(roster.Node, any) {}
	for _, index := range []uint64{1, 2, 9, 3, 4} {
		c.hand(c.noteOf(0, index))
	}
	if waiting := len(c.registries[0].unverified.notes); waiting != 1 {
		t.Errorf("%d of one replica's marks wait", waiting)
	}
	c.Run(time.Second)
	if index := c.registries[0].stored.of(0).Mark.Index; index != 9 {
		t.Errorf("the mark is at %d", index)
	}
}

func TestAKeyThatLeavesWhileItsAckIsVerifiedDoesNotCount(t *testing.T) {
	c := newCommittee(t, 3)
	c.hear = func(roster.Node, any) {}
	c.JobTime = simloop.Span{Min: 20 * time.Millisecond, Max: 20 * time.Millisecond}
	for _, shard := range []uint16{2, 1, 0} {
		c.hand(c.noteOf(shard, 9))
	}
	c.Run(10 * time.Millisecond)
	c.move(1)
	c.Run(time.Second)
	if moved, other := c.registries[0].record(0).Mark.Index, c.registries[0].record(1).Mark.Index; moved != 0 || other != 9 {
		t.Errorf("the marks are at %d and %d, want 0 and 9", moved, other)
	}
}
