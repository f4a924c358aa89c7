package kept

import (
	"cmp"
	"math/bits"
	"slices"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/proof"
)

const newestKept = 3 * spareRounds / 2

// keepRounds fills a certifier. firstAfter gives it a receipt from each of some replicas, and returns the first round that it still has.
func keepRounds(t *testing.T, shards int) (_ *roster.Roster, firstAfter func([]roster.Node, wire.Archived) uint64) {
	return keepRoundsOf(t, shards, nil)
}

func keepRoundsOf(t *testing.T, shards int, cut proof.Cut) (*roster.Roster, func([]roster.Node, wire.Archived) uint64) {
	w := simloop.New(1, simloop.Options{Shards: shards})
	w.Roster.Archive = "somewhere"
	var first uint64
	asker := w.AddStub("aggregator-1-0", func(_ roster.Node, m any) { first = m.(*wire.Recent).Rounds[0].Header.Round })
	k, err := OpenRounds(w.AddStub("certifier-0", nil).Env)
	if err != nil {
		t.Fatal(err)
	}
	for number := uint64(1); number <= newestKept; number++ {
		k.Add(chain.Round{Block: chain.Block{Header: proof.Header{Round: number}, Cut: cut, Frontier: make([]proof.Hash, bits.OnesCount64(number))}})
		if number%roundSpan == 0 {
			w.Run(time.Second)
		}
	}
	return w.Roster, func(replicas []roster.Node, receipt wire.Archived) uint64 {
		receipt.Place = cmp.Or(receipt.Place, w.Roster.Archive)
		for _, replica := range replicas {
			k.Hear(replica, &receipt)
		}
		w.Run(time.Second)
		from, _ := w.Roster.Node(asker.Name)
		k.Serve(from, &wire.RoundsRequest{From: 1, Count: 1})
		w.Run(time.Second)
		return first
	}
}

func TestRoundsAreKeptUntilTheyAreArchivedAndOld(t *testing.T) {
	nodes, firstAfter := keepRounds(t, 2)
	for _, c := range []struct {
		shard           uint16
		archived, first uint64
	}{{0, 0, 1}, {1, newestKept, 1}, {0, 2*roundSpan + 5, 2 * roundSpan}, {0, newestKept, newestKept - spareRounds}} {
		if first := firstAfter(nodes.Replicas(c.shard), wire.Archived{Round: c.archived, OfRounds: true, Based: true}); first != c.first {
			t.Fatalf("%+v: the first round that is kept is %d", c, first)
		}
	}
}

func TestOnlyMostCandidatesThatHaveReadTheRoundsBackReleaseThem(t *testing.T) {
	nodes, firstAfter := keepRounds(t, 4)
	candidates, whole := nodes.Candidates(), wire.Archived{Round: 2 * roundSpan, OfRounds: true, Based: true}
	half := len(candidates) / 2
	for _, c := range []struct {
		name    string
		from    []roster.Node
		receipt wire.Archived
	}{
		{"all other replicas", slices.DeleteFunc(nodes.Aggregators(), func(n roster.Node) bool { return nodes.IsCandidate(n.Name) }), whole},
		{"candidates that do not yet know that they are", candidates, wire.Archived{Round: newestKept, Based: true}},
		{"candidates that know of a hole", candidates, wire.Archived{Round: newestKept, OfRounds: true}},
		{"candidates that read another place", candidates, wire.Archived{Place: "elsewhere", Round: newestKept, OfRounds: true, Based: true}},
		{"under half of the candidates", candidates[:half], whole},
	} {
		if first := firstAfter(c.from, c.receipt); first != 1 {
			t.Fatalf("%s released the rounds before %d", c.name, first)
		}
	}
	if first := firstAfter(candidates[half:half+1], whole); first != whole.Round {
		t.Errorf("after most candidates, the first round that is kept is %d", first)
	}
}

// Rounds go on with these alone, so the seats' disks would otherwise fill.
func TestTheFewestCandidatesThatCanSequenceReleaseRounds(t *testing.T) {
	for name, c := range map[string]struct {
		cut    proof.Cut
		shards []uint16
	}{
		"most replicas of most shards":        {proof.EvenCut(3), []uint16{1, 2}},
		"before the roster's others are born": {proof.EvenCut(1), []uint16{0}},
	} {
		nodes, firstAfter := keepRoundsOf(t, 3, c.cut)
		var few []roster.Node
		for _, shard := range c.shards {
			few = append(few, nodes.Replicas(shard)[:2]...)
		}
		whole := wire.Archived{Round: 2 * roundSpan, OfRounds: true, Based: true}
		if first := firstAfter(few[1:], whole); first != 1 {
			t.Errorf("%s: one fewer released the rounds before %d", name, first)
		}
		if first := firstAfter(few[:1], whole); first != whole.Round {
			t.Errorf("%s: the first round that is kept is %d", name, first)
		}
	}
}
