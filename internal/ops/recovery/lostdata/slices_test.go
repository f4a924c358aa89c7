package lostdata

import (
	"context"
	"slices"
	"testing"

	"keelstone.example/keelstone/internal/certifier/check/kept"
	"keelstone.example/keelstone/internal/certifier/slicetest"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/proof"
)

// The header says how many leaves a round added, so no seat is worth more pages than that.
func TestALyingSeatCannotDrawOutTheSearchForASlice(t *testing.T) {
	defer func(old int) { kept.PageSpends = old }(kept.PageSpends)
	kept.PageSpends = 10
	const spends, claimed = 25, 20_000
	cast := simloop.NewCast(1, simloop.Options{})
	entry, filler := slicetest.Entry(cast.Network.ID, 1, spends, 0, 255), slicetest.Entry(cast.Network.ID, 2, kept.PageSpends, 0, 255)
	roots := *cast.Genesis.Roots
	roots[0][0]++
	locked := cast.Genesis.Child(cast.Genesis.Header.Time, cast.Genesis.Cut, &roots, spends, nil)

	liarsPages := 0
	consult := func(_ context.Context, to roster.Node, m any) ([]any, error) {
		request := m.(*kept.Request)
		if to.Seat() == 0 {
			liarsPages++
			return []any{&kept.Page{Request: *request, Total: claimed, Spends: filler.Data}}, nil
		}
		rest := entry.Data[request.Skip*proof.SpendSize:]
		return []any{&kept.Page{Request: *request, Total: spends, Spends: slices.Clone(rest[:min(len(rest), kept.PageSpends*proof.SpendSize)])}}, nil
	}
	r := New(Config{
		Network: cast.Network, Genesis: cast.Genesis, Roster: func() *roster.Roster { return cast.Roster },
		Consult: consult, Shards: []uint16{0}, Dir: t.TempDir(), Say: func(string) {}, Waiting: func(string) {},
	})
	found, err := r.findTail(t.Context(), 0, chain.Round{Block: cast.Genesis}, []chain.Block{locked})
	if err != nil || found.doubtful() || len(found.slices[0].variants[0].leaves) != spends {
		t.Fatalf("the slice was not found: %v", err)
	}
	if liarsPages > 3 {
		t.Errorf("a round of %d spends cost %d pages from one liar", spends, liarsPages)
	}
}
