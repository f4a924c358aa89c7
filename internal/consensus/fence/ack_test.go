package fence

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/proof"
)

func TestOneReplicaCannotMarkWhatNoOtherHolds(t *testing.T) {
	for name, forge := range map[string]func(*committee, *Note){
		"alone":            func(_ *committee, n *Note) { n.Acks = nil },
		"its own ack":      func(c *committee, n *Note) { n.Acks[0] = c.ack(n.Claim, 0, 9) },
		"an earlier entry": func(c *committee, n *Note) { n.Acks[0] = c.ack(n.Claim, 1, 8) },
		"a later entry":    func(c *committee, n *Note) { n.Acks[0] = c.ack(n.Claim, 1, 10) },
		"other data": func(c *committee, n *Note) {
			n.Chain.Digests[8*digestSize] = 2
			n.Mark = SignMark(c.Network.ID, c.Keys[n.Claim.Owner()], n.Claim, 9, tipAt(3, 8).Next(3, proof.Hash{2}).Link)
		},
		"an earlier term": func(c *committee, n *Note) { n.Acks[0] = c.ack(c.claim(2, 0, 1), 1, 9) },
		"another shard's": func(c *committee, n *Note) { n.Acks[0] = c.ack(Claim{Shard: 1, Term: 3}, 1, 9) },
		"a raised index":  func(_ *committee, n *Note) { n.Acks[0].Index++ },
		"a former key":    func(c *committee, _ *Note) { c.move(1) },
		"a spoiled mark":  func(_ *committee, n *Note) { n.Mark.Signature[0]++ },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCommittee(t, 2)
			claim := c.claim(3, 0, 1)
			sound, note := c.note(claim, 5), c.note(claim, 9)
			c.want(claim, sound, c.noted(0, 3, 5))
			forge(c, note)
			c.want(claim, note, nil)
			c.wantGrant(c.claim(4, 2, 1), sound.Mark)
		})
	}
}

func TestAMovedFollowersAckSpoilsNoMarkThatAnotherBearsOut(t *testing.T) {
	c := newCommittee(t, 1)
	claim := c.claim(3, 0, 1)
	note := c.note(claim, 9)
	note.Acks = append(note.Acks, c.ack(claim, 2, 9))
	c.move(1)
	c.want(claim, note, c.noted(0, 3, 9))
}

// The leader's disk is behind its follower's, whose acknowledgements each cover several entries.
func TestAMarkIsOfTheLastCommittedEntryThatAFollowerHasNamed(t *testing.T) {
	c := newCommittee(t, 1)
	claim := c.claim(3, 0, 1)
	marker := newMarker(c.Node(claim.Owner()).Env, claim, 9)
	c.hear = func(from roster.Node, m any) { marker.Add(from, m.(*Noted)) }
	marker.Acknowledge(c.ack(claim, 1, 9))
	marker.Acknowledge(c.ack(claim, 2, 5))
	for _, step := range []struct{ committed, marked uint64 }{{4, 0}, {8, 5}, {9, 9}} {
		marker.Commit(step.committed)
		if c.Run(time.Second); marker.Marked() != step.marked {
			t.Fatalf("with entry %d committed, %d is marked", step.committed, marker.Marked())
		}
	}
}
