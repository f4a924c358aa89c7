package lostdata

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"keelstone.example/keelstone/internal/certifier/check/kept"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/internal/crypto/spendbatch"
	"keelstone.example/keelstone/internal/store/archive"
	"keelstone.example/keelstone/internal/store/bucket/buckettest"
	"keelstone.example/keelstone/proof"
)

// A seat turns the spends of a slice into what it hands over. A nil seat is down.
type seat func(w *world, spends []spendbatch.Spend) []spendbatch.Spend

func honest(_ *world, spends []spendbatch.Spend) []spendbatch.Spend { return spends }
func restarted(*world, []spendbatch.Spend) []spendbatch.Spend       { return nil }
func omits(_ *world, spends []spendbatch.Spend) []spendbatch.Spend  { return spends[1:] }

func swaps(w *world, spends []spendbatch.Spend) []spendbatch.Spend {
	return append([]spendbatch.Spend{w.sign("the liar's own")}, spends[1:]...)
}

// onlyOf is honest, and has kept one round alone.
func onlyOf(round uint64) seat {
	return func(w *world, spends []spendbatch.Spend) []spendbatch.Spend {
		if &spends[0] != &w.spends[round][0] {
			return nil
		}
		return spends
	}
}

// forges gives the right leaves, so no root shows it.
func forges(_ *world, spends []spendbatch.Spend) []spendbatch.Spend {
	forged := slices.Clone(spends[0])
	forged[len(forged)-1] ^= 1
	return append([]spendbatch.Spend{forged}, spends[1:]...)
}

// world is a lost network of one shard, whose archive has nothing yet.
type world struct {
	*testing.T
	*chaintest.Chain
	bucket *buckettest.Memory
	spends map[uint64][]spendbatch.Spend // by round
	seats  [roster.Seats]seat
	search *Search
}

func newWorld(t *testing.T, rounds int, seats [roster.Seats]seat) *world {
	w := &world{T: t, Chain: chaintest.New("lost", proof.EmptyRoots(), 0), bucket: new(buckettest.Memory), spends: map[uint64][]spendbatch.Spend{}, seats: seats}
	var leaves []proof.Leaf
	for round := uint64(1); round <= uint64(rounds); round++ {
		for i := range 5 {
			spend := w.sign(fmt.Sprint(round, "-", i))
			w.spends[round] = append(w.spends[round], spend)
			leaves = append(leaves, proof.Leaf{ID: spend.StateID(), Payload: spend.Payload(), Round: round})
		}
		slices.SortFunc(leaves, func(a, b proof.Leaf) int { return a.ID.Compare(b.ID) })
		w.Add(chaintest.NewTree(proof.Standard, slices.Clone(leaves)).Roots(), uint64(len(leaves)))
	}
	a, err := archive.Claim(t.Context(), w.bucket, w.Network.ID)
	w.must(err)
	nodes := &roster.Roster{Nodes: roster.Members(1, 3, 1)}
	w.search = New(Config{
		Network: w.Network, Genesis: w.Rounds[0].Block, Roster: func() *roster.Roster { return nodes }, Verifier: proof.NewVerifier(w.Network),
		Archive: a, Consult: w.consult, Shards: []uint16{0}, Dir: t.TempDir(), Say: func(string) {}, Waiting: func(string) {},
	})
	return w
}

func (w *world) must(err error) {
	w.Helper()
	if err != nil {
		w.Fatal(err)
	}
}

func (w *world) sign(source string) spendbatch.Spend {
	spend := proof.SignSpend(w.Network.ID, chaintest.Key("owner"), chaintest.Hash(source), chaintest.Hash("payload"))
	return spend[:]
}

func (w *world) consult(_ context.Context, to roster.Node, m any) ([]any, error) {
	if w.seats[to.Index] == nil {
		return nil, errors.New("it is down")
	}
	request, ok := m.(*kept.Request)
	if !ok {
		from := min(int(m.(*wire.RoundsRequest).From), len(w.Rounds))
		return []any{&wire.Recent{Rounds: w.Rounds[from:]}}, nil
	}
	if request.Before.IsZero() { // a checker knows a slice by its roots
		return []any{&kept.Page{Request: *request}}, nil
	}
	spends := w.seats[to.Index](w, w.spends[request.Round])
	return []any{&kept.Page{Request: *request, Total: uint64(len(spends)), Spends: spendbatch.Batch(slices.Concat(spends...))}}, nil
}

// wantArchived requires every round, and exactly the spends that their owners signed.
func (w *world) wantArchived() {
	w.Helper()
	a := w.search.Archive
	rounds, runs := a.RoundsAfter(w.Rounds[0].Block, proof.NewVerifier(w.Network)), a.RunsFrom(0, 1)
	for number := range uint64(len(w.spends)) {
		_, err := rounds.Next(w.Context())
		w.must(err)
		run, err := runs.Next(w.Context())
		w.must(err)
		got, err := a.Spends(w.Context(), run)
		w.must(err)
		want := slices.SortedFunc(slices.Values(w.spends[number+1]), func(a, b spendbatch.Spend) int { return a.StateID().Compare(b.StateID()) })
		if !slices.Equal(got, spendbatch.Batch(slices.Concat(want...))) {
			w.Fatalf("round %d has other spends in the archive", number+1)
		}
	}
}

func TestOneHonestSeatIsEnoughBesideTwoLiars(t *testing.T) {
	for name, seats := range map[string][roster.Seats]seat{
		"three honest seats outvote them": {swaps, swaps, nil, restarted, honest, honest, honest},
		"they outvote the honest seat":    {swaps, swaps, nil, restarted, restarted, restarted, honest},
		"they differ":                     {omits, swaps, nil, nil, restarted, honest, restarted},
		"each round has another witness":  {swaps, swaps, onlyOf(1), onlyOf(2), onlyOf(3)},
		"they forge a signature":          {forges, forges, honest, nil, nil, nil, nil},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 3, seats)
			w.must(w.search.Prepare(t.Context(), w.Latest()))
			w.wantArchived()
		})
	}
}

func TestNothingIsArchivedOnTheWordOfLiars(t *testing.T) {
	for why, seats := range map[string][roster.Seats]seat{
		"does not reach its certified root": {swaps, swaps, restarted, restarted, restarted, nil, nil},
		"3 rounds from 1 to 3":              {forges, forges, restarted, restarted, restarted, nil, nil},
	} {
		w := newWorld(t, 3, seats)
		err := w.search.Prepare(t.Context(), w.Latest())
		if err == nil || !strings.Contains(err.Error(), why) {
			t.Errorf("the error is %v, and does not say %q", err, why)
		}
		if names := w.bucket.Names(""); len(names) != 1 {
			t.Errorf("the archive has %v", names)
		}
	}
}

func TestALockedRoundsSpendsOutlastTheCheckersAndWaitForItsCertificate(t *testing.T) {
	w := newWorld(t, 3, [roster.Seats]seat{swaps, swaps, honest})
	w.must(w.search.Prepare(t.Context(), w.Rounds[1]))
	before := w.bucket.Names("")
	for _, locked := range w.Rounds[2:] {
		w.must(w.search.Secure(t.Context(), locked.Block, []uint16{0}))
	}
	if after := w.bucket.Names(""); !slices.Equal(before, after) {
		t.Fatalf("uncertified rounds were archived: %v", after)
	}
	w.seats, w.search = [roster.Seats]seat{}, New(w.search.Config)
	w.must(w.search.Complete(t.Context(), w.Rounds[2:]))
	w.wantArchived()
}

func TestThreeSeatsAreNotBelievedAgainstAFourth(t *testing.T) {
	w := newWorld(t, 2, [roster.Seats]seat{omits, omits, omits, honest})
	w.must(w.search.Complete(t.Context(), w.Rounds[1:]))
	w.wantArchived()
}

func TestALockedRoundWhoseSpendsAreGoneIsNotBuiltOn(t *testing.T) {
	w := newWorld(t, 2, [roster.Seats]seat{honest})
	w.must(w.search.Prepare(t.Context(), w.Rounds[1]))
	for _, w.seats[0] = range []seat{restarted, omits} {
		if w.search.Secure(t.Context(), w.Rounds[2].Block, []uint16{0}) == nil {
			t.Error("it is called secure")
		}
	}
}

func TestACommitteeThatIsBehindTheArchiveIsRefused(t *testing.T) {
	w := newWorld(t, 3, [roster.Seats]seat{honest})
	w.must(w.search.Prepare(t.Context(), w.Latest()))
	newest, err := w.search.NewestArchived(t.Context())
	w.must(err)
	if CheckForward("the archive", newest, w.Rounds[1], []chain.Block{w.Rounds[2].Block}) == nil {
		t.Error("it may go back to round 2")
	}
	w.must(CheckForward("the archive", newest, w.Rounds[2], []chain.Block{w.Rounds[3].Block}))
}
