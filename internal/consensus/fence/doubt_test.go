package fence

import (
	"slices"
	"testing"

	"keelstone.example/keelstone/proof"
)

const doubtNonce = 7

// tell gives seat 0 a replica's answer.
func (c *committee) tell(replica uint8, term uint64, last proof.Position) {
	c.call(Signer(0, replica), 0, &Tail{Nonce: doubtNonce, Term: term, Last: last})
}

// Replica 0 alone has entries 8 and 9, which the seat has forgotten that it marked.
func TestARegistryInDoubtGrantsOnlyToTheLongestOfAllLogs(t *testing.T) {
	c := newCommittee(t, 1)
	seat, short, long := c.registries[0], c.claim(4, 1, 1), c.claim(4, 0, 1)
	seat.Doubt(doubtNonce)
	c.tell(1, 3, proof.Position{Term: 3, Index: 7})
	c.tell(2, 0, proof.Position{})
	c.call(long.Owner(), 0, &Tail{Nonce: doubtNonce + 1}) // for an earlier process
	c.want(short, &Ask{short}, nil)
	if got := seat.Extent(short.Shard).Undecided(1 << 60); got != ^uint64(0) {
		t.Fatalf("it rules out spends after entry %d", got)
	}
	if got := seat.Awaited(); !slices.Equal(got, []string{long.Owner()}) {
		t.Fatalf("it waits for %v", got)
	}
	c.tell(0, 3, proof.Position{Term: 3, Index: 9})
	c.want(short, &Ask{short}, nil)
	c.want(long, &Ask{c.claim(3, 0, 2)}, nil) // a term that it may have granted before
	c.wantGrant(long, Mark{})
	if seat.Recovered() {
		t.Fatal("it has recovered, with no mark")
	}
	if c.want(long, c.note(long, 10), &Noted{Term: 4, Index: 10}); !seat.Recovered() {
		t.Fatal("it has not recovered with a new mark")
	}
	c.wantGrant(c.claim(5, 1, 1), c.note(long, 10).Mark)
}

// Replica 0 has slept through term 4, which replica 2 and the seat have forgotten.
func TestARegistryInDoubtNotesNoMarkOfATermThatAReplicaHasLeft(t *testing.T) {
	c := newCommittee(t, 1)
	deposed := c.claim(3, 0, 1)
	c.registries[0].Doubt(doubtNonce)
	c.tell(0, 3, proof.Position{Term: 3, Index: 9})
	c.tell(2, 3, proof.Position{Term: 3, Index: 9})
	c.want(deposed, c.note(deposed, 9), nil)
	c.tell(1, 4, proof.Position{Term: 4, Index: 8})
	c.want(deposed, c.note(deposed, 9), nil)
	c.registries[0].EndDoubt()
	c.want(deposed, c.note(deposed, 9), &Noted{Term: 3, Index: 9})
}

func TestARegistryInDoubtGoesWithoutAReplicaOnlyIfThatIsNamedAndSilent(t *testing.T) {
	c := newCommittee(t, 1)
	seat, short, holder := c.registries[0], c.claim(4, 1, 1), Signer(0, 0)
	seat.Doubt(doubtNonce)
	seat.GoWithout([]string{Signer(0, 2)}, true)
	c.Run(awaitedFor)
	c.tell(1, 3, proof.Position{Term: 3, Index: 7})
	c.want(short, &Ask{short}, nil)
	if got := seat.Awaited(); !slices.Equal(got, []string{holder}) {
		t.Fatalf("it waits for %v", got)
	}
	seat.GoWithout([]string{holder, Signer(0, 2)}, true)
	c.want(short, &Ask{short}, nil) // it may be starting
	c.Run(awaitedFor)
	c.tell(0, 3, proof.Position{Term: 3, Index: 9})
	c.want(short, &Ask{short}, nil)
	c.Run(awaitedFor)
	c.wantGrant(short, Mark{})
}
