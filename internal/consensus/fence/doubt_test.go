package fence

import (
	"slices"
	"testing"

	"keelstone.example/keelstone/proof"
)

const doubtNonce = 7

// resume has seat 0 go on in doubt, as its operator's word does.
func (c *committee) resume() *Registry {
	c.registries[0].Doubt(doubtNonce)
	c.registries[0].Confine(c.Roster.Shards())
	return c.registries[0]
}

// tell gives seat 0 the answers of a replica's first process, and repeats those of its peers.
func (c *committee) tell(replica uint8, term uint64, last proof.Position) {
	c.tails[replica] = Tail{Nonce: doubtNonce, Process: 1, Term: term, Last: last}
	c.call(Signer(0, replica), 0, new(c.tails[replica]))
	c.repeatTails()
}

func (c *committee) repeatTails() {
	for replica, tail := range c.tails {
		if tail.Sent = c.seat(0).Env.Elapsed(); tail.Process != 0 {
			c.call(Signer(0, uint8(replica)), 0, &tail)
		}
	}
}

// Replica 0 alone has entries 8 and 9, which the seat has forgotten that it marked.
func TestARegistryInDoubtGrantsOnlyToTheLongestOfAllLogs(t *testing.T) {
	c := newCommittee(t, 1)
	seat, short, long := c.resume(), c.claim(4, 1, 1), c.claim(4, 0, 1)
	c.tell(1, 3, proof.Position{Term: 3, Index: 7})
	c.tell(2, 0, proof.Position{})
	c.call(long.Owner(), 0, &Tail{Nonce: doubtNonce + 1}) // for an earlier process
	c.want(short, &Ask{Claim: short}, nil)
	if got := seat.Extent(short.Shard).Undecided(1 << 60); got != ^uint64(0) {
		t.Fatalf("it rules out spends after entry %d", got)
	}
	if got := seat.Awaited(); !slices.Equal(got, []string{long.Owner()}) {
		t.Fatalf("it waits for %v", got)
	}
	c.tell(0, 3, proof.Position{Term: 3, Index: 9})
	c.want(short, &Ask{Claim: short}, nil)
	c.want(long, &Ask{Claim: c.claim(3, 0, 1)}, nil) // a term that it may have granted before
	c.wantGrant(long, Mark{})
	if len(seat.Confined()) == 0 {
		t.Fatal("its doubt is over, with no mark")
	}
	if c.want(long, c.note(long, 10), c.noted(0, 4, 10)); !seat.Recovered() || len(seat.Confined()) > 0 {
		t.Fatal("it has not recovered with a new mark")
	}
	c.wantGrant(c.claim(5, 1, 1), c.note(long, 10).Mark)
}

// Replica 0 has slept through term 4, which replica 2 and the seat have forgotten.
func TestARegistryInDoubtNotesNoMarkOfATermThatAReplicaHasLeft(t *testing.T) {
	c := newCommittee(t, 1)
	deposed := c.claim(3, 0, 1)
	c.resume()
	c.tell(0, 3, proof.Position{Term: 3, Index: 9})
	c.tell(2, 3, proof.Position{Term: 3, Index: 9})
	c.want(deposed, c.note(deposed, 9), nil)
	c.tell(1, 4, proof.Position{Term: 4, Index: 8})
	c.want(deposed, c.note(deposed, 9), nil)
	c.registries[0].EndDoubt()
	c.want(deposed, c.note(deposed, 9), c.noted(0, 3, 9))
}

func TestARegistryInDoubtGoesWithoutAReplicaOnlyIfThatIsNamedAndSilent(t *testing.T) {
	c := newCommittee(t, 1)
	seat, short, holder := c.resume(), c.claim(4, 1, 1), Signer(0, 0)
	seat.GoWithout([]string{Signer(0, 2)}, true)
	c.Run(awaitedFor)
	c.tell(1, 3, proof.Position{Term: 3, Index: 7})
	c.want(short, &Ask{Claim: short}, nil)
	if got := seat.Awaited(); !slices.Equal(got, []string{holder}) {
		t.Fatalf("it waits for %v", got)
	}
	seat.GoWithout([]string{holder, Signer(0, 2)}, true)
	c.want(short, &Ask{Claim: short}, nil) // it may be starting
	c.Run(awaitedFor)
	c.tell(0, 3, proof.Position{Term: 3, Index: 9})
	c.want(short, &Ask{Claim: short}, nil)
	c.Run(awaitedFor)
	c.wantGrant(short, Mark{})
}

func TestARegistryInDoubtServesNoShardWithoutItsOperatorsWord(t *testing.T) {
	c := newCommittee(t, 1)
	claim := c.claim(4, 0, 1)
	c.registries[0].Doubt(doubtNonce)
	for replica := range uint8(3) {
		c.tell(replica, 3, proof.Position{Term: 3, Index: 9})
	}
	c.want(claim, &Ask{Claim: claim}, nil)
	c.want(claim, c.note(claim, 10), nil)
	c.registries[0].Confine(c.Roster.Shards())
	c.wantGrant(claim, Mark{})
}

// Replica 1 had entry 9 when it answered. It may have passed that on before it went back to a backup.
func TestARegistryInDoubtCountsNoTailFromBeforeAReplicasRestart(t *testing.T) {
	c := newCommittee(t, 1)
	c.resume()
	for replica, index := range []uint64{8, 9, 8} {
		c.tell(uint8(replica), 3, proof.Position{Term: 3, Index: index})
	}
	restored := c.claim(4, 1, 2)
	c.want(restored, &Ask{Claim: restored}, nil)
	c.tails[1].Process, c.tails[1].Last.Index = restored.Nonce, 8
	c.call(restored.Owner(), 0, new(c.tails[1]))
	later := c.tails[1]
	later.Sent = c.seat(0).Env.Elapsed()
	c.call(restored.Owner(), 0, &later)
	c.want(restored, &Ask{Claim: restored}, nil)
	c.repeatTails()
	c.wantGrant(restored, Mark{})
}
