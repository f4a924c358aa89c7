package ballot

import (
	"errors"
	"testing"

	"keelstone.example/keelstone/proof"
)

func TestVotesOfTwoGenerationsMakeNoQuorum(t *testing.T) {
	p, b := newProps(), ballotOf(1)
	block := p.block("a")
	for _, behind := range []int{0, 1} { // seats that sign in the generation before
		votes := func(statement func(Epoch) []byte) (all []proof.Vote) {
			for seat := range proof.Quorum {
				generation := uint64(3)
				if seat < behind {
					generation = 0
				}
				all = append(all, p.sign(seat, statement(p.epoch.In(generation))))
			}
			return all
		}
		prepared := &Prepared{Ballot: b, Generation: 3, Block: block, Votes: votes(func(e Epoch) []byte { return e.PrepareStatement(b, block.Header) })}
		_, locks := p.epoch.Commit(b, prepared, votes(func(e Epoch) []byte { return e.LockStatement(b, block.Header) }))
		var statuses []Status
		for _, vote := range votes(func(e Epoch) []byte { return e.StatusStatement(b, Rank{}) }) {
			statuses = append(statuses, Status{Vote: vote})
		}
		for kind, err := range map[string]error{"statuses": p.epoch.In(3).justifies(b, Rank{}, statuses), "prepare votes": p.epoch.Verify(prepared), "lock votes": locks} {
			if (err == nil) != (behind == 0) {
				t.Errorf("%s, with %d of an earlier generation: %v", kind, behind, err)
			}
		}
	}
}

func TestABallotBelongsToOneGeneration(t *testing.T) {
	v := Voter{Epoch: newProps().epoch}
	if _, err := v.Open(ballotOf(1)); err != nil {
		t.Fatal(err)
	}
	v.Epoch = v.Epoch.In(2)
	if _, err := v.Open(ballotOf(1)); !errors.Is(err, ErrPromised) {
		t.Fatalf("it promises the same ballot in the next generation: %v", err)
	}
	if _, err := v.Open(ballotOf(2)); err != nil {
		t.Fatal(err)
	}
}
