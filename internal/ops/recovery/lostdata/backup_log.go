package lostdata

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"slices"

	"keelstone.example/keelstone/internal/consensus/shardlog"
	"keelstone.example/keelstone/internal/consensus/shardlog/wal"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/crypto/spendbatch"
	"keelstone.example/keelstone/internal/shard/ledger"
	"keelstone.example/keelstone/internal/store/archive"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// A replica's leaf store trails its newest round by some tens of rounds. The
// backup of a stopped replica has the rest in its log, with their signed spends.

// openLog opens the backup's log, if it has one.
func (b *backupCopy) openLog(dir string) (err error) {
	if _, err := os.Stat(dir); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	b.log, err = wal.Open(disk.OS(dir), wal.Options{})
	return err
}

// reaches reports whether the log has the entry that a round's cut names. All before it are then the certified log's.
func (b *backupCopy) reaches(shard uint16, block chain.Block) bool {
	span, _ := block.Cut.Of(shard)
	return b.log != nil && (span.Index < b.log.Base().Index || b.log.Contains(span.Position))
}

// offered returns the first spend of each state that the log offers a change's round, or nil if
// the log lacks some. The round took all of them but for any state that was spent already.
func (b *backupCopy) offered(c change) (*variant, error) {
	if !b.reaches(c.Shard, c.block) || c.span.Index < b.log.Base().Index {
		return nil, nil
	}
	cut, _ := c.block.Cut.Of(c.Shard)
	var batch spendbatch.Batch
	seen := map[proof.Hash]bool{}
	for after := c.span.Index; after < cut.Index; {
		entries, err := b.log.Read(after, cut.Index, math.MaxInt32)
		if err != nil || len(entries) == 0 {
			return nil, errors.Join(fmt.Errorf("entry %d of the log in %s cannot be read", after+1, b.file), err)
		}
		stored := make([]shardlog.Entry, len(entries))
		for i, e := range entries {
			stored[i] = shardlog.Entry{Position: e.Position, Data: e.Data}
		}
		batches, _ := ledger.Signed(c.block.Header.Network, stored, c.Round, 0)
		for _, signed := range batches {
			for _, spend := range signed.All() {
				if id := spend.StateID(); ledger.Span(c.span).Has(id[0]) && !seen[id] {
					seen[id], batch = true, append(batch, spend...)
				}
			}
		}
		after += uint64(len(entries))
	}
	return newVariant(batch, c.Round), nil
}

// replay returns what the log offers the rounds after one, as far as it and the history go.
// What it could not read is in unread: the archive or the checkers may have those leaves.
func (b *backupCopy) replay(shard uint16, parent chain.Block) (logged []*variant, unread error) {
	for parent.Header.Round < b.history.Latest().Header.Round {
		round, err := b.history.Get(parent.Header.Round + 1)
		if err != nil || !b.reaches(shard, round.Block) {
			return logged, errors.Join(unread, err)
		}
		if c, changed := changeOf(shard, parent, round.Block); changed {
			v, err := b.offered(c)
			if unread = errors.Join(unread, err); v != nil {
				logged = append(logged, v)
			}
		}
		parent = round.Block
	}
	return logged, unread
}

// withLogged puts before some accounts each of them with the log's leaves added.
func withLogged(accounts []archive.Account, logged []*variant) (all []archive.Account) {
	if len(logged) == 0 {
		return accounts
	}
	if len(accounts) == 0 {
		accounts = []archive.Account{func(uint8) []proof.Leaf { return nil }}
	}
	for _, account := range accounts {
		all = append(all, func(subtree uint8) []proof.Leaf {
			leaves := append(leavesIn(subtree, logged), account(subtree)...)
			slices.SortStableFunc(leaves, archive.ByIDThenRound)
			return leaves
		})
	}
	return append(all, accounts...)
}
