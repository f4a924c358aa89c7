package archive

import (
	"context"
	"errors"
	"io/fs"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/internal/store/bucket/buckettest"
	"keelstone.example/keelstone/proof"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestFloorFindsTheNearestNameBelow(t *testing.T) {
	b := new(buckettest.Memory)
	a, rng := &Archive{bucket: b, packs: new(packCache)}, rand.New(rand.NewPCG(1, 1))
	rounds := []uint64{5, 999, 1000, 7_123, 999_999, 3_000_000, 3_000_001, 40_500_500}
	for _, name := range []string{"rounds/notes.txt", "rounds/000000/000/7", "rounds/000009/000/.hidden"} {
		must(t, b.Create(t.Context(), name, nil))
	}
	limits := []uint64{0, Newest}
	for _, round := range rounds {
		must(t, b.Create(t.Context(), roundsSeries.name(round), nil))
		limits = append(limits, round-1, round, round+1, round+rng.Uint64N(3000), round+rng.Uint64N(9_000_000))
	}
	for _, limit := range limits {
		below := slices.DeleteFunc(slices.Clone(rounds), func(round uint64) bool { return round > limit })
		got, found, err := a.floor(t.Context(), roundsSeries, limit)
		if err != nil || found != (len(below) > 0) || found && got != slices.Max(below) {
			t.Errorf("at or below %d: %d, %v, %v", limit, got, found, err)
		}
	}
}

func TestAnyRoundCanBeReadWithItsRoots(t *testing.T) {
	c := chaintest.New("archive", proof.EmptyRoots(), 0)
	a, err := Claim(t.Context(), new(buckettest.Memory), c.Network.ID)
	must(t, err)
	for i := range 100 {
		roots := *c.Latest().Roots
		roots[i] = chaintest.Hash(i)
		if i%23 == 0 {
			c.Add(&roots, c.Latest().Header.Leaves+1)
		} else {
			c.Idle()
		}
	}
	for first, size := 1, 1; first <= 100; first, size = first+size, size%7+1 {
		_, err := a.PutRounds(t.Context(), c.Rounds[first-1].Header, c.Rounds[first:min(first+size, 101)])
		must(t, err)
	}
	if _, err := a.PutRounds(t.Context(), c.Rounds[0].Header, c.Rounds[1:9]); !errors.Is(err, fs.ErrExist) {
		t.Errorf("a second first run: %v", err)
	}
	for _, want := range c.Rounds[1:] {
		got, err := a.Round(t.Context(), want.Header.Round, proof.NewVerifier(c.Network))
		if err != nil || !reflect.DeepEqual(got, want) {
			t.Fatalf("round %d came back changed: %v", want.Header.Round, err)
		}
	}
	if _, err := a.Round(t.Context(), 101, proof.NewVerifier(c.Network)); !errors.Is(err, ErrNotYet) {
		t.Errorf("the round after the last: %v", err)
	}
}

// careless is a server that ignores the condition on a write.
type careless struct{ buckettest.Memory }

func (c *careless) Create(ctx context.Context, name string, data []byte) error {
	_ = c.Memory.Create(ctx, name, data)
	return nil
}

func TestClaimRefusesWhatCannotBeAnArchive(t *testing.T) {
	overwriting := new(careless)
	for range 2 {
		if _, err := Claim(t.Context(), overwriting, proof.Hash{1}); err == nil {
			t.Error("claimed a bucket that overwrites")
		}
	}
	b := new(buckettest.Memory)
	for range 2 {
		_, err := Claim(t.Context(), b, proof.Hash{1})
		must(t, err)
	}
	if _, err := Claim(t.Context(), b, proof.Hash{2}); !errors.Is(err, ErrForeign) {
		t.Errorf("claiming another network's archive: %v", err)
	}
}

func FuzzObject(f *testing.F) {
	c := chaintest.New("archive", proof.EmptyRoots(), 0)
	c.HandOver(chaintest.NewKeys("next"))
	b := new(buckettest.Memory)
	_, _ = (&Archive{bucket: b, network: c.Network.ID, packs: new(packCache)}).PutRounds(f.Context(), c.Rounds[0].Header, c.Rounds[1:])
	sample, _ := b.Read(f.Context(), roundsSeries.name(1), maxObject)
	f.Add(sample)
	f.Fuzz(func(t *testing.T, data []byte) {
		h, err := parseHeader(data)
		if err != nil {
			return
		}
		rounds, err := parseRounds(object{header: h, body: data[headerSize:]})
		if err == nil && uint64(len(rounds)) != h.Last-h.First+1 {
			t.Fatalf("%d rounds from %d to %d", len(rounds), h.First, h.Last)
		}
	})
}
