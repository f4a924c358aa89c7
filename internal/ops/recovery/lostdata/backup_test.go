package lostdata

import (
	"context"
	"slices"
	"testing"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/consensus/shardlog/wal"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/crypto/spendbatch"
	"keelstone.example/keelstone/internal/shard/ledger"
	"keelstone.example/keelstone/internal/store/history"
	"keelstone.example/keelstone/internal/store/leafstore"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// withBackup returns a world of six rounds, of which no node knows anything, and a
// backup whose store and history reach some of them. Each round's cut is one more entry.
func withBackup(t *testing.T, stored, known uint64) (*world, *backupCopy) {
	w := newWorld(t, 6, [roster.Seats]seat{})
	for i := 1; i < len(w.Rounds); i++ {
		old, cut := w.Rounds[i], slices.Clone(w.Rounds[i].Cut)
		cut[0].Position = proof.Position{Term: 1, Index: uint64(i)}
		block := w.Rounds[i-1].Child(old.Header.Time, cut, old.Roots, old.Header.Leaves, nil)
		w.Rounds[i] = chain.Round{Block: block, Certificate: w.Keys.Sign(block.Header).Certificate}
	}
	w.search.Consult = func(context.Context, roster.Node, any) ([]any, error) { return nil, nil }
	b := &backupCopy{file: "backup"}
	var err error
	b.history, err = history.Open(disk.NewMem(), w.Rounds[0].Block)
	w.must(err)
	w.must(b.history.Append(w.Rounds[1 : known+1]...))
	b.store, err = leafstore.Open(disk.NewMem(), leafstore.Tiny)
	w.must(err)
	leaves := w.leavesUpTo(stored)
	w.must(b.store.FillFrom(0, 255, stored, func(subtree uint8, visit func([]proof.Leaf) error) error {
		return visit(slices.DeleteFunc(slices.Clone(leaves), func(leaf proof.Leaf) bool { return leaf.ID[0] != subtree }))
	}))
	w.search.backups[0] = b
	t.Cleanup(func() { w.must(w.search.Close()) })
	return w, b
}

func TestABackupGivesTheRoundsThatTheArchiveAndTheCertifiersLack(t *testing.T) {
	w, _ := withBackup(t, 6, 6)
	w.must(w.search.Prepare(t.Context(), w.Latest()))
	if end, err := w.search.Archive.RoundsChain().Tip(t.Context()); end.Last != 6 {
		t.Errorf("the archive's rounds end at %d: %v", end.Last, err)
	}
}

// The replica had not heard that its last entry was certified. Each entry also repeats a state that was spent before.
func TestABackupsLogGivesItsLastLeavesAndTheirSignedSpends(t *testing.T) {
	w, b := withBackup(t, 2, 5)
	var err error
	b.log, err = wal.Open(disk.NewMem(), wal.Options{SegmentBytes: 1 << 16, CacheBytes: 1 << 20})
	w.must(err)
	for round := uint64(1); round <= 6; round++ {
		entry := []byte{1, 1, 0, 0, 0, 0, 0, 0, 0, 99} // spends, with their deadline
		for _, spend := range slices.Concat(w.spends[round], []spendbatch.Spend{w.spends[1][0], w.spends[max(1, round-1)][1]}) {
			entry = append(entry, spend...)
		}
		if ledger.Offered(entry, round) == nil {
			t.Fatal("that is no entry")
		}
		b.log.Append(wal.Entry{Position: w.Rounds[round].Cut[0].Position, Data: entry})
	}
	w.must(w.search.Prepare(t.Context(), w.Latest()))
	w.wantArchived()
	if round, _ := b.store.Round(0); round != 6 {
		t.Errorf("the first new replica starts from round %d", round)
	}
}
