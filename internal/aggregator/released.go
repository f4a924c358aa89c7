package aggregator

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"keelstone.example/keelstone/internal/disk"
	"keelstone.example/keelstone/internal/loop"
	"keelstone.example/keelstone/internal/wire"
)

// The file holds a version byte and the shards' numbers in CBOR.
const (
	releasedFile    = "released"
	releasedVersion = 1
)

// released is the shards whose gifts need no keeping, because most of their
// replicas have had the range on disk. It is stored, and told to peers, so that
// a replica can start or be rebuilt while such a shard is down. Losing it costs
// only the wait to be told again.
type released struct {
	env     loop.Env
	shards  []uint16 // only ever appended to
	stored  int      // how many of them the file has
	storing bool
}

func openReleased(env loop.Env) (*released, error) {
	s := &released{env: env}
	data, err := disk.MendFile(env.FS, releasedFile)
	if err == nil {
		err = wire.Unpack(releasedVersion, data, &s.shards)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, disk.ErrCorrupt) {
		return nil, fmt.Errorf("%s: %w", releasedFile, err)
	}
	s.stored = len(s.shards)
	return s, nil
}

func (s *released) has(shard uint16) bool { return slices.Contains(s.shards, shard) }

func (s *released) add(shards ...uint16) {
	for _, shard := range shards {
		if !s.has(shard) {
			s.shards = append(s.shards, shard)
		}
	}
}

// store brings the file up to date. After a failure, the next call writes a new one.
func (s *released) store() {
	if s.storing || s.stored == len(s.shards) {
		return
	}
	shards := s.shards
	s.storing = true
	var err error
	s.env.Go(func() { err = disk.WriteFile(s.env.FS, releasedFile, wire.Pack(releasedVersion, shards)) }, func() {
		if s.storing = false; err == nil {
			s.stored = len(shards)
		}
	})
}
