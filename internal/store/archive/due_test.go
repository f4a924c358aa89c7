package archive

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/proof"
)

// vanished goes through a shard's stretches, as a sweep does.
func (r *record) vanished(shard uint16, from uint64) (lost []error) {
	for from != Newest {
		stretch, err := r.StretchFrom(r.Context(), shard, from)
		must(r.T, err)
		found, err := r.Vanished(r.Context(), r.twoShards(), stretch, r.Latest().Header.Round)
		must(r.T, err)
		lost, from = append(lost, found...), stretch.Next
	}
	return lost
}

func (r *record) twoShards() *proof.Network {
	network := *r.Network
	network.Genesis.Cut = proof.EvenCut(2).Hash()
	return &network
}

func (r *record) loseWithSpends(run Run) {
	r.lose(run.Name())
	r.lose(run.SpendsName())
}

func TestOnlyRoundsThatAddedToAShardCanHaveLostItsSpends(t *testing.T) {
	r := newRecord(t)
	for _, subtree := range []uint8{5, 200, 6, 200, 7, 8, 200} {
		r.certify(subtree)
	}
	first, idle, busy, _ := r.run(0, 1, 2), r.run(0, 3, 3), r.run(0, 4, 4), r.run(0, 8, 8)
	r.run(0, 5, 6)
	last := r.run(0, 7, 7)
	want := func(from uint64, rounds ...string) {
		t.Helper()
		var got []string
		for _, err := range r.vanished(0, from) {
			_, named, _ := strings.Cut(err.Error(), "which are ")
			got = append(got, named)
		}
		if fmt.Sprint(got) != fmt.Sprint(rounds) {
			t.Errorf("from round %d it misses %q, and should %q", from, got, rounds)
		}
	}
	for from := range uint64(9) {
		want(from + 1)
	}
	r.lose(first.Name())
	r.lose(idle.Name())
	want(1)
	r.loseWithSpends(busy)
	r.loseWithSpends(last)
	want(1, "3 to 4", "7 to 7")
	want(5, "7 to 7")
	r.loseWithSpends(first)
	want(1, "1 to 4", "7 to 7")
}

func TestAChainMayEndEarlyOnlyIfItsShardHasBeenIdleSince(t *testing.T) {
	r := newRecord(t)
	r.certify(200)
	other := r.run(1, 1, 2) // round 1 has no roots, so only this shows whose round 2's leaf is
	must(t, r.CheckEnd(t.Context(), r.twoShards(), 0, 2))
	r.certify(5)
	r.certify(6)
	r.certify(200)
	first, last := r.run(0, 1, 3), r.run(0, 4, 4)
	must(t, r.CheckEnd(t.Context(), r.twoShards(), 0, 5))
	for _, run := range []Run{last, first} {
		r.loseWithSpends(run)
		if err := r.CheckEnd(t.Context(), r.twoShards(), 0, 5); !errors.Is(err, ErrMissing) || !strings.Contains(err.Error(), run.Name()) {
			t.Errorf("without %s: %v", run.Name(), err)
		}
	}
	r.lose(other.Name())
	if err := r.CheckEnd(t.Context(), r.twoShards(), 1, 2); !errors.Is(err, ErrMissing) {
		t.Errorf("without the other shard's only run: %v", err)
	}
}

func TestADeletedIdleRunIsNoLossThoughItsRoundsLackTheirRoots(t *testing.T) {
	r := newRecord(t)
	parent := r.Latest()
	r.certify(200, 201)
	thin := r.Latest()
	thin.Roots = nil
	r.lose(r.RoundsChain().address(2).name)
	_, err := r.PutRounds(t.Context(), parent.Header, []chain.Round{thin})
	must(t, err)
	r.certify(5)
	idle, _, other := r.run(0, 1, 2), r.run(0, 3, 3), r.run(1, 1, 2)
	r.lose(idle.Name())
	r.lose(other.Name())
	if lost := r.vanished(0, 1); len(lost) > 0 {
		t.Errorf("the other shard's spends account for the round, yet: %v", lost)
	}
	r.lose(other.SpendsName())
	if lost := r.vanished(0, 1); len(lost) != 1 {
		t.Errorf("nothing accounts for the round, yet it misses %v", lost)
	}
}

func TestALostLastRunIsNoticedThoughItsRoundLacksItsRoots(t *testing.T) {
	r := newRecord(t)
	parent := r.Latest()
	r.certify(5, 200)
	thin := r.Latest()
	thin.Roots = nil
	r.lose(r.RoundsChain().address(2).name)
	_, err := r.PutRounds(t.Context(), parent.Header, []chain.Round{thin})
	must(t, err)
	last, _ := r.run(0, 1, 2), r.run(1, 1, 2)
	must(t, r.CheckEnd(t.Context(), r.twoShards(), 0, 2))
	r.loseWithSpends(last)
	if err := r.CheckEnd(t.Context(), r.twoShards(), 0, 2); !errors.Is(err, ErrMissing) {
		t.Errorf("without %s and its spends: %v", last.Name(), err)
	}
}
