package archive

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/internal/store/bucket"
	"keelstone.example/keelstone/internal/store/bucket/buckettest"
	"keelstone.example/keelstone/proof"
	"keelstone.example/keelstone/test/known"
)

// Neither shard's run is left to show how the totals divide, and there are too many ways to try each.
func TestOpenTwoShardsLongLostRunsAreRebuiltThoughTheirRoundsHaveNoRoots(t *testing.T) {
	known.Skip(t)
	r := newRecord(t)
	r.certify(1)
	r.run(0, 1, 2)
	r.run(1, 1, 2)
	r.certifyThin(slices.Repeat([][]uint8{{3, 200}, {4, 200}, {5, 200}, {200}}, 8)...)
	r.lose(r.run(0, 3, 34).Name())
	r.lose(r.run(1, 3, 34).Name())
	_, err := r.read()
	must(t, err)
}

// distant takes 20 ms for each read, as S3 does.
type distant struct{ bucket.Bucket }

func (d distant) Read(ctx context.Context, name string, limit int) ([]byte, error) {
	time.Sleep(20 * time.Millisecond)
	return d.Bucket.Read(ctx, name, limit)
}

// The clock is simulated, so this counts only the waits for reads.
func TestOpenAYearOfRoundsIsReadInAnHour(t *testing.T) {
	known.Skip(t)
	synctest.Test(t, func(t *testing.T) {
		const rounds, year = 2000, 365 * 24 * 3600
		c := chaintest.New("archive", proof.EmptyRoots(), 0)
		a, err := Claim(t.Context(), distant{new(buckettest.Memory)}, c.Network.ID)
		must(t, err)
		for range rounds {
			parent := c.Latest().Header
			_, err := a.PutRounds(t.Context(), parent, []chain.Round{c.Idle()}) // one object a round, as a leader writes them
			must(t, err)
		}
		walk, began := a.RoundsAfter(c.Rounds[0].Block, proof.NewVerifier(c.Network)), time.Now()
		for range rounds {
			_, err := walk.Next(t.Context())
			must(t, err)
		}
		if took := time.Since(began) / rounds * year; took > time.Hour {
			t.Errorf("it takes %.1f hours", took.Hours())
		}
	})
}
