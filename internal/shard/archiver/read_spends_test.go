package archiver

import (
	"slices"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/crypto/spendbatch"
	"keelstone.example/keelstone/internal/store/archive"
	"keelstone.example/keelstone/internal/store/bucket/buckettest"
	"keelstone.example/keelstone/proof"
)

// requireRereadingGains requires the rests of one pass to take less time than its rounds, of a second each, took to write.
// Otherwise the lane falls ever further behind the archive's end, and comes back to the oldest spends ever more seldom, or never.
func requireRereadingGains(t *testing.T, perSecond int) {
	const rounds = 5
	a, err := archive.Claim(t.Context(), new(buckettest.Memory), proof.Hash{1})
	if err != nil {
		t.Fatal(err)
	}
	spends := slices.Repeat([]spendbatch.Spend{make([]byte, len(proof.Spend{}))}, perSecond)
	for round := uint64(1); round <= rounds; round++ {
		run := archive.Run{Link: archive.Link{First: round, Last: round}, Leaves: []proof.Leaf{{Round: round}}}
		if _, err := a.PutRun(t.Context(), run, spends); err != nil {
			t.Fatal(err)
		}
	}
	lane, took, read := &spendsRead{next: 1}, -sweepEvery, cost(0) // the rest between passes does not count
	for more := true; more; more = len(lane.runs) > 0 {
		v := view{archive: a, cost: new(cost), keptFrom: new(keptFrom)}
		v.env.Network = &proof.Network{RoundLength: time.Second}
		p, err := lane.work(t.Context(), v)
		if err != nil || p.hole != "" {
			t.Fatal(err, p.hole)
		}
		took, read = took+p.pause, read+*v.cost
	}
	if int(read) < rounds*perSecond*len(proof.Spend{}) || took >= rounds*time.Second {
		t.Fatalf("of %d s of spends, it rereads %d bytes in %v", rounds, read, took)
	}
}

func TestTheRereadingGainsOnTwentyThousandSpendsASecond(t *testing.T) {
	requireRereadingGains(t, 20_000)
}

func TestTheRereadingGainsOnFiftyThousandSpendsASecond(t *testing.T) {
	requireRereadingGains(t, 50_000)
}
