package archiver

import (
	"encoding/binary"
	"errors"
	"math/bits"
	"slices"
	"strings"
	"testing"

	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/internal/crypto/spendbatch"
	"keelstone.example/keelstone/internal/store/archive"
	"keelstone.example/keelstone/internal/store/bucket/buckettest"
	"keelstone.example/keelstone/internal/store/leafstore"
	"keelstone.example/keelstone/internal/store/tree"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// A year of 20 billion spends, to scale. Each run has the 20 that one of 32 shards gets
// in a second, but a day has only a few runs, and its header counts each leaf many times.
const (
	day, days             = 86_400, 365
	runsADay, leavesARun  = 8, 20
	leavesInAYear, scaled = 20_000_000_000, days * runsADay * leavesARun
)

type year struct {
	*testing.T
	view
	committee *chaintest.Chain
	leaves    uint64
	unstored  [][]proof.Leaf
}

func (y *year) must(err error) {
	y.Helper()
	if err != nil {
		y.Fatal(err)
	}
}

// addRun archives the rounds up to last, of which that one adds leaves.
func (y *year) addRun(last uint64) {
	var spends []spendbatch.Spend
	for range leavesARun {
		spend := sampleSpend
		y.leaves++
		binary.BigEndian.PutUint64(spend[40:], y.leaves) // nothing here checks a signature
		spends = append(spends, spend[:])
	}
	slices.SortFunc(spends, func(a, b spendbatch.Spend) int { return a.StateID().Compare(b.StateID()) })
	run := archive.Run{Link: archive.Link{First: y.round.Header.Round + 1, Last: last}}
	for _, spend := range spends {
		run.Leaves = append(run.Leaves, proof.Leaf{ID: spend.StateID(), Payload: spend.Payload(), Round: last})
	}
	_, err := y.archive.PutRun(y.Context(), run, spends)
	y.must(err)
	y.round.Header.Round, y.unstored = last, append(y.unstored, run.Leaves)
}

var sampleSpend = proof.SignSpend(proof.Hash{}, chaintest.Key("owner"), proof.Hash{}, proof.Hash{1})

// certify archives the last run's round alone, which is all that a prune needs to verify its bases.
func (y *year) certify() {
	h, roots := y.committee.Network.Genesis, new(proof.Roots)
	h.Round, h.Leaves = y.round.Header.Round, y.leaves*(leavesInAYear/scaled)
	y.must(y.store.FillFrom(0, proof.Subtrees-1, h.Round, func(subtree uint8, visit func([]proof.Leaf) error) error {
		return visit(archive.LeavesIn(subtree, y.unstored))
	}))
	y.unstored = nil
	for subtree := range roots {
		var err error
		roots[subtree], err = tree.SubtreeRoot(proof.Standard, func(visit func([]proof.Leaf) error) error { return y.store.Scan(uint8(subtree), 0, h.Round, visit) })
		y.must(err)
	}
	frontier := make([]proof.Hash, bits.OnesCount64(h.Round))
	h.Root, h.History = roots.Root(), proof.HistoryRoot(frontier)
	y.round = chain.Round{Block: chain.Block{Header: h, Cut: proof.EvenCut(1), Roots: roots, Frontier: frontier}, Certificate: y.committee.Keys.Sign(h).Certificate}
	_, err := y.archive.PutRounds(y.Context(), proof.Header{}, []chain.Round{y.round})
	y.must(err)
}

func TestOverAYearAPrunedArchiveHoldsAtMost450BytesALeaf(t *testing.T) {
	y, b := &year{T: t, committee: chaintest.New("year", proof.EmptyRoots(), 0)}, new(buckettest.Memory)
	var err error
	y.archive, err = archive.Claim(t.Context(), b, y.committee.Network.ID)
	y.must(err)
	y.store, err = leafstore.Open(disk.NewMem(), leafstore.Options{})
	y.must(err)
	y.leading, y.env.Shape = true, proof.Standard
	bases := &baseWriter{newest: map[uint8]base{}}
	for subtree := range proof.Subtrees {
		bases.newest[uint8(subtree)] = base{exists: true}
	}
	var deleted uint64
	for today := uint64(1); today <= days; today++ {
		for range runsADay - 1 {
			y.addRun(y.round.Header.Round + 1)
		}
		y.addRun(today * day)
		y.certify()
		renewed := false
		for more := true; more; renewed = renewed || more {
			p, err := bases.work(t.Context(), y.view)
			y.must(err)
			more = p.pause > 0
		}
		if !renewed && today < days { // it is largest just after a renewal
			continue
		}
		for range 2 { // of the day's hourly prunes, the second deletes what the first has packed
			pruned, err := archive.Prune{Bucket: b, Network: y.committee.Network, Shape: proof.Standard, Waiting: func(string) {}}.Run(t.Context())
			y.must(errors.Join(append(pruned.Problems, err)...))
			deleted += pruned.Total().DeletedBytes - pruned.Total().PackBytes
		}
		size := sizeBesideRounds(y, b)
		if today >= 7 && size > 450*y.leaves { // before that, most bases are bare headers
			t.Fatalf("on day %d it holds %d bytes a leaf", today, size/y.leaves)
		}
		t.Logf("day %d: %d bytes a leaf, or %d unpruned", today, size/y.leaves, (size+deleted)/y.leaves)
	}
	source, err := y.archive.Source(t.Context(), archive.Want{Round: y.round.Block, Last: proof.Subtrees - 1, Shape: proof.Standard, Scratch: disk.NewMem()})
	y.must(err)
	for subtree := range proof.Subtrees {
		y.must(source.Scan(uint8(subtree), func([]proof.Leaf) error { return nil }))
	}
}

func sizeBesideRounds(y *year, b *buckettest.Memory) (size uint64) {
	for _, name := range b.Names("") {
		if !strings.HasPrefix(name, "rounds/") {
			data, err := b.Read(y.Context(), name, 1<<30)
			y.must(err)
			size += uint64(len(data))
		}
	}
	return size
}
