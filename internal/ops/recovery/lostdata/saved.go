package lostdata

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"keelstone.example/keelstone/internal/certifier/check/kept"
	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/shard/load"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/internal/sys/sudo"
	"keelstone.example/keelstone/proof"
)

// A saved slice is a version byte, and then its spends.
const savedVersion = 1

func savedPrefix(shard uint16) string { return fmt.Sprintf("slice-%d-", shard) }

func (r *Search) savedPath(name kept.Request) string {
	return filepath.Join(r.Dir, fmt.Sprintf("%s%d-%x-%x", savedPrefix(name.Shard), name.Round, name.Before[:16], name.After[:16]))
}

// save stores a tail's slices, which are sure, so that they outlast the checkers' memory.
func (r *Search) save(t *tail) error {
	for _, s := range t.slices {
		record := disk.AppendRecord(nil, []byte{savedVersion}, slices.Concat(s.variants[0].spends...))
		if err := config.WriteFile(r.savedPath(s.Request), record, 0o600); err != nil {
			return err
		}
	}
	return nil
}

// load returns nil unless a slice was saved, and is intact.
func (r *Search) load(name kept.Request) *variant { return loadFile(r.savedPath(name), name.Round) }

func loadFile(path string, round uint64) *variant {
	data, err := sudo.ReadFile(path)
	if err == nil {
		data, _, err = disk.ReadRecord(data)
	}
	if err != nil || len(data) < 2 || data[0] != savedVersion {
		return nil
	}
	v := newVariant(data[1:], round)
	v.sure = true
	return v
}

func (r *Search) savedNames(shard uint16) []string {
	names, _ := fs.Glob(os.DirFS(r.Dir), savedPrefix(shard)+"*") // the pattern is well formed
	return names
}

// handOnLocked gives a backup's copy the saved slices of later rounds than its own. With no archive, nothing else can.
func (r *Search) handOnLocked(shard uint16, b *backupCopy) error {
	var rounds [][]proof.Leaf
	for _, name := range r.savedNames(shard) {
		var round uint64
		if _, err := fmt.Sscanf(name, savedPrefix(shard)+"%d", &round); err != nil || round <= b.history.Latest().Header.Round {
			continue
		}
		if v := loadFile(filepath.Join(r.Dir, name), round); v != nil && len(v.leaves) > 0 {
			rounds = append(rounds, v.leaves)
		}
	}
	if rounds == nil {
		return nil
	}
	return load.KeepLocked(disk.OS(b.data), rounds)
}

// Forget removes what was saved of the lost shards. Call it once the archive has their restart.
func (r *Search) Forget() (err error) {
	for _, shard := range r.Shards {
		for _, name := range r.savedNames(shard) {
			err = errors.Join(err, sudo.Remove(filepath.Join(r.Dir, name)))
		}
	}
	return err
}
