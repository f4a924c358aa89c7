package check

import (
	"testing"

	"keelstone.example/keelstone/internal/cluster/roster"
)

func TestShardsOutsideACheckersShareHaveOneBoundBetweenThem(t *testing.T) {
	const bound = 1 << 18
	for name, share := range map[string][]uint16{"neither shard": nil, "one shard": {1}, "both shards": {0, 1}} {
		r := newRig(t, Config{SpendBytes: bound, WitnessBytes: bound / 100})
		r.brief.Shards = share
		r.subject().Brief(r.brief)
		remote := &Remote{Checker: r.subject()}
		for shard := range uint16(2) {
			from, _ := r.Roster.Node(roster.AggregatorName(shard, 0))
			for index := range uint64(100) {
				remote.Handle(from, r.entry(shard, 1+index, 25))
			}
		}
		held := 0
		for _, s := range remote.shards {
			held += s.spendBytes
		}
		if want := min(1+len(share), 2) * bound; held < want*9/10 || held > want*11/10 {
			t.Errorf("with %s it holds %d bytes, want about %d", name, held, want)
		}
	}
}
