package propose

import (
	"slices"
	"testing"

	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/fence"
	"keelstone.example/keelstone/internal/shard/ledger"
	"keelstone.example/keelstone/proof"
)

func TestDuesAskOfEachRoundOnlyWhatOneSliceCanBringIt(t *testing.T) {
	const applied, limit = 10, 100
	spends := func(deadline uint64, count int) ledger.Entry {
		return ledger.Entry{Deadline: deadline, Leaves: make([]proof.Leaf, count)}
	}
	split := ledger.Entry{Split: &wire.Split{Shard: 1, First: 128}}
	due := func(round, index uint64) fence.Due { return fence.Due{Round: round, Index: index} }
	for name, c := range map[string]struct {
		log  []ledger.Entry
		want fence.Dues
	}{
		"the last of each deadline":       {log: []ledger.Entry{spends(12, 1), spends(12, 1), {}, spends(14, 1), {}}, want: fence.Dues{due(12, 2), due(14, 4)}},
		"expired":                         {log: []ledger.Entry{spends(10, 1)}},
		"a new leader's earlier deadline": {log: []ledger.Entry{spends(15, 1), spends(14, 1)}, want: fence.Dues{due(14, 2), due(15, 0)}},
		"more than a slice":               {log: []ledger.Entry{spends(15, 60), spends(15, 60), spends(15, 40)}, want: fence.Dues{due(14, 1), due(15, 3)}},
		"behind a split":                  {log: []ledger.Entry{spends(15, 1), split, spends(15, 1)}, want: fence.Dues{due(14, 2), due(15, 3)}},
		"a split with nothing behind it":  {log: []ledger.Entry{spends(15, 1), split}, want: fence.Dues{due(15, 1)}},
		"too late behind a split":         {log: []ledger.Entry{spends(11, 1), split, spends(11, 1)}, want: fence.Dues{due(11, 1)}},
		"too much for the last round":     {log: []ledger.Entry{spends(11, 60), spends(11, 60)}, want: fence.Dues{due(11, 1)}},
		"a later deadline behind that":    {log: []ledger.Entry{spends(11, 60), spends(11, 60), spends(18, 1)}, want: fence.Dues{due(11, 1), due(18, 0)}},
	} {
		var log []*ledger.Entry
		for i, e := range c.log {
			e.At.Index = uint64(i + 1)
			log = append(log, &e)
		}
		if got := duesOf(applied, limit, log[:1], log[1:]); !slices.Equal(got, c.want) {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}
