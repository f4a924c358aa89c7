package roster_test

import (
	"errors"
	"slices"
	"testing"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/proof"
)

func TestTheCutDecidesWhichCancelledSplitsAreDropped(t *testing.T) {
	c := simloop.NewCast(1, simloop.Options{Shards: 2})
	c.Split(0, 64)
	c.Split(1, 192)
	asked := c.Roster
	if earlier, waits := asked.AwaitsTurn(3, c.Genesis.Cut); !waits || earlier.Shard != 2 {
		t.Errorf("shard 3 waits for %v: %v", earlier, waits)
	}
	calledOff := asked.Next()
	calledOff.Cancelled = []uint16{2, 3}

	settled := calledOff.Next()
	dropped := settled.SettleCancellations(proof.Cut{{Last: 63}, {Shard: 2, First: 64, Last: 127}, {Shard: 1, First: 128, Last: 255}})
	if !slices.Equal(settled.Shards(), []uint16{0, 1, 2}) || !slices.Equal(settled.Cancelled, []uint16{3}) || len(dropped) != 3 {
		t.Errorf("it has the shards %v, and has called off %v", settled.Shards(), settled.Cancelled)
	}
	if err := errors.Join(settled.Check(), calledOff.CheckSuccessor(settled), asked.CheckSuccessor(settled)); err != nil {
		t.Error(err)
	}
	if shard := settled.Next().AddSplit(1, 192); shard != 4 {
		t.Errorf("the next split makes shard %d", shard)
	}
	forgetful := settled.Next()
	forgetful.Cancelled = nil
	if settled.CheckSuccessor(forgetful) == nil || asked.CheckSuccessor(forgetful) == nil {
		t.Error("a roster can forget a split that was called off")
	}
	founder := settled.Next()
	founder.Cancelled = append(founder.Cancelled, 1)
	if founder.SettleCancellations(nil); settled.CheckSuccessor(founder) == nil {
		t.Error("a roster can drop a shard that no split made")
	}
}

// A restored seat and a moved one may each go by any of the three rosters. Only shards that exist answer them.
func TestQuorumsShareAShardThroughACallingOff(t *testing.T) {
	for old := 1; old <= 4; old++ {
		c := simloop.NewCast(1, simloop.Options{Shards: old})
		for _, span := range c.Genesis.Cut {
			c.Split(span.Shard, span.Last)
		}
		for outcome := range 1 << (2 * old) { // two bits for each split: it is called off, and it has happened
			calledOff, cut, exist := c.Roster.Next(), slices.Clone(c.Genesis.Cut), 1<<old-1
			for i := range old {
				if outcome>>(2*i)&1 != 0 {
					calledOff.Cancelled = append(calledOff.Cancelled, uint16(old+i))
				}
				if outcome>>(2*i)&2 != 0 {
					cut, exist = append(cut, proof.ShardCut{Shard: uint16(old + i)}), exist|1<<(old+i)
				}
			}
			settled := calledOff.Next()
			settled.SettleCancellations(cut)
			among := func(shards int) func(roster.Node) bool {
				return func(n roster.Node) bool { return shards&exist>>n.Shard&1 != 0 }
			}
			for _, pair := range [][2]*roster.Roster{{c.Roster, calledOff}, {calledOff, settled}, {c.Roster, settled}} {
				for some := range 1 << (2 * old) {
					if some&^exist == 0 && pair[0].CandidateQuorum(among(some)) && pair[1].CandidateQuorum(among(^some)) {
						t.Fatalf("of the shards %b, with %v called off, %b and the rest are both quorums", exist, calledOff.Cancelled, some)
					}
				}
			}
		}
	}
}
