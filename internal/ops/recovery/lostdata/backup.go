package lostdata

import (
	"context"
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"slices"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/consensus/rounds"
	"keelstone.example/keelstone/internal/consensus/shardlog"
	"keelstone.example/keelstone/internal/consensus/shardlog/wal"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/ops/backup"
	"keelstone.example/keelstone/internal/ops/rollback"
	"keelstone.example/keelstone/internal/shard/ledger"
	"keelstone.example/keelstone/internal/store/archive"
	"keelstone.example/keelstone/internal/store/history"
	"keelstone.example/keelstone/internal/store/leafstore"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/internal/sys/sudo"
)

const backupsDir = "backups"

// backupCopy is a backup's leaves and rounds, unpacked as a replica's data folder.
type backupCopy struct {
	file, data string
	history    *history.Store
	store      *leafstore.Store
	log        *wal.Log // nil unless it is of a stopped replica
}

// AddBackup unpacks and checks a backup of a lost shard, whose leaves then start
// from that, and not from the archive's bases. It does nothing if it has that one already.
func (r *Search) AddBackup(ctx context.Context, file string) error {
	for _, b := range r.backups {
		if b.file == file && b.store != nil {
			return nil
		}
	}
	if len(r.backups) == 0 {
		if err := sudo.RemoveAll(filepath.Join(r.Dir, backupsDir)); err != nil { // of a command that was killed
			return err
		}
	}
	if err := r.addBackup(ctx, file); err != nil {
		return fmt.Errorf("%s: %w", file, err)
	}
	return nil
}

func (r *Search) addBackup(ctx context.Context, file string) error {
	in, err := sudo.Open(file)
	if err != nil {
		return err
	}
	defer in.Close()
	dir := filepath.Join(r.Dir, backupsDir, fmt.Sprint(len(r.backups)))
	r.Waiting("unpacking " + file)
	restored, err := backup.Restore(ctx, in, dir, false, func(string, float64) {})
	if err != nil {
		return err
	}
	of, _ := roster.ParseName(restored.Node)
	switch {
	case restored.Network != r.Network.ID:
		return fmt.Errorf("it is of network %s, not %s", restored.Network, r.Network.ID)
	case !of.Role.HoldsShard() || !slices.Contains(r.Shards, of.Shard):
		return fmt.Errorf("it is of %s, which is not a replica or learner of a shard that is being recovered", restored.Node)
	case r.backups[of.Shard] != nil:
		return fmt.Errorf("shard %d has a backup already, in %s: give only the newest", of.Shard, r.backups[of.Shard].file)
	}
	b := &backupCopy{file: file, data: filepath.Join(dir, "new")}
	r.backups[of.Shard] = b
	// The old log, in the backup of a stopped replica, must not follow the leaves into the new one.
	err = sudo.Mkdir(b.data, 0o700)
	for _, name := range []string{rounds.Dir, ledger.Dir} {
		err = errors.Join(err, config.Rename(filepath.Join(dir, config.DataDir, name), filepath.Join(b.data, name)))
	}
	if err != nil {
		return err
	}
	b.history, err = history.Open(disk.OS(filepath.Join(b.data, rounds.Dir)), r.Genesis)
	if err != nil {
		return err
	}
	b.store, err = leafstore.Open(disk.OS(filepath.Join(b.data, ledger.Dir)), leafstore.Options{})
	if err := b.openLog(filepath.Join(dir, config.DataDir, shardlog.Dir)); err != nil {
		r.Say(fmt.Sprintf("going on without the log in %s: %v", file, err))
	}
	return errors.Join(err, rollback.MarkRestored(disk.OS(b.data)))
}

// BackedUp returns the newest round of each backup. None has been verified.
func (r *Search) BackedUp() (newest []chain.Round) {
	for _, b := range r.backups {
		newest = append(newest, b.history.Latest())
	}
	return newest
}

// standIn gives read a want whose leaves start from the backup's, and go on with its log.
func (b *backupCopy) standIn(shard uint16, want archive.Want, read func(archive.Want) error) error {
	span, oldest := ledger.Span{First: want.First, Last: want.Last}, uint64(math.MaxUint64)
	for subtree := range span.Subtrees {
		round, held := b.store.Round(subtree)
		if !held {
			return fmt.Errorf("%s lacks subtree %d", b.file, subtree)
		}
		oldest = min(oldest, round)
	}
	then, err := b.history.Get(oldest)
	if err != nil {
		return err
	}
	want.Held = &archive.Held{Round: then.Block, Store: b.store}
	logged, unread := b.replay(shard, then.Block)
	want.Unarchived = withLogged(want.Unarchived, logged)
	if err := read(want); err != nil {
		return fmt.Errorf("%s, with its leaves of round %d and its log of %d later rounds, and what has been archived since, are not enough: %w",
			b.file, oldest, len(logged), errors.Join(err, unread))
	}
	return nil
}

// bringForward adds the leaves since the backup, and keeps nothing but the shard's present range.
func (b *backupCopy) bringForward(source *archive.Source, want archive.Want) error {
	if err := source.Fill(b.store); err != nil {
		return err
	}
	var err error
	for subtree := range (ledger.Span{First: want.First, Last: want.Last}).Above {
		err = errors.Join(err, b.store.Drop(subtree))
	}
	return err
}

func (b *backupCopy) close() (err error) {
	if b.history != nil {
		err = b.history.Close()
	}
	if b.store != nil {
		err = errors.Join(err, b.store.Close())
	}
	if b.log != nil {
		err = errors.Join(err, b.log.Close())
	}
	b.history, b.store, b.log = nil, nil, nil
	return err
}

// TakeData returns the data folders that Prepare has made of backups, by shard.
// The caller moves each into a new replica's folder. Later steps use only the archive.
func (r *Search) TakeData() (data map[uint16]string, err error) {
	data = map[uint16]string{}
	for shard, b := range r.backups {
		if r.Archive == nil {
			err = errors.Join(err, r.handOnLocked(shard, b))
		}
		data[shard], err = b.data, errors.Join(err, b.close())
	}
	clear(r.backups)
	return data, err
}

// Close removes what is left of the backups' copies.
func (r *Search) Close() (err error) {
	for _, b := range r.backups {
		err = errors.Join(err, b.close())
	}
	clear(r.backups)
	return errors.Join(err, sudo.RemoveAll(filepath.Join(r.Dir, backupsDir)))
}
