package archive

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/internal/store/bucket"
	"keelstone.example/keelstone/internal/store/bucket/buckettest"
	"keelstone.example/keelstone/proof"
)

// distant takes 20 ms for each request, as S3 does.
type distant struct{ bucket.Deleter }

const roundTrip = 20 * time.Millisecond

func (d distant) Read(ctx context.Context, name string, limit int) ([]byte, error) {
	return d.ReadAt(ctx, name, 0, limit)
}

func (d distant) ReadAt(ctx context.Context, name string, offset, limit int) ([]byte, error) {
	time.Sleep(roundTrip)
	return d.Deleter.ReadAt(ctx, name, offset, limit)
}

func (d distant) List(ctx context.Context, folder string) ([]bucket.Entry, error) {
	time.Sleep(roundTrip)
	return d.Deleter.List(ctx, folder)
}

// archiveRounds writes one object a round, as a sequencer does.
func archiveRounds(tb testing.TB, b bucket.Deleter, rounds uint64, pruned bool) (*Archive, *chaintest.Chain) {
	c := chaintest.New("archive", proof.EmptyRoots(), 0)
	a, err := Claim(tb.Context(), b, c.Network.ID)
	for number := uint64(1); number <= rounds && err == nil; number++ {
		parent, roots := c.Latest().Header, proof.EmptyRoots()
		roots[0] = chaintest.Hash(number)
		_, err = a.PutRounds(tb.Context(), parent, []chain.Round{c.Add(roots, number)})
	}
	if err == nil && pruned {
		_, err = Prune{Bucket: b, Network: c.Network, Waiting: func(string) {}}.Run(tb.Context())
	}
	if err != nil {
		tb.Fatal(err)
	}
	return a, c
}

func readRounds(tb testing.TB, a *Archive, c *chaintest.Chain) (err error) {
	walk := a.RoundsAfter(c.Rounds[0].Block, proof.NewVerifier(c.Network))
	for i := 1; i < len(c.Rounds) && err == nil; i++ {
		_, err = walk.Next(tb.Context())
	}
	return err
}

// The clock is simulated, so this counts only the waits for requests.
func TestAYearOfRoundsIsReadInAnHour(t *testing.T) {
	for _, pruned := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			const rounds, year = 2000, 365 * 24 * 3600
			a, c := archiveRounds(t, distant{new(buckettest.Memory)}, rounds, pruned)
			began := time.Now()
			must(t, readRounds(t, a, c))
			if took := time.Since(began) / rounds * year; took > time.Hour {
				t.Errorf("pruned %v: it takes %.1f hours", pruned, took.Hours())
			}
		})
	}
}

func TestAForgedRoundAmongManyIsNamed(t *testing.T) {
	a, c := archiveRounds(t, new(buckettest.Memory), 100, false)
	c.Rounds[50].Certificate.Votes[2].Signature[0]++
	_, err := a.Replacing().PutRounds(t.Context(), c.Rounds[49].Header, c.Rounds[50:51])
	must(t, err)
	if named, is := errors.AsType[*ObjectError](readRounds(t, a, c)); !is || named.Name != roundsSeries.name(50) {
		t.Fatal(named)
	}
}

func BenchmarkReadingPackedRounds(b *testing.B) {
	const rounds = 10_200
	a, c := archiveRounds(b, new(buckettest.Memory), rounds, true)
	for b.Loop() {
		if err := readRounds(b, a, c); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(b.Elapsed().Seconds()*1e6/float64(b.N*rounds), "µs/round")
}
