package split

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/sys/disk"
)

// The file holds a version byte and the released shards' numbers in CBOR.
const (
	releasedFile    = "released"
	releasedVersion = 1
)

// Children is what a replica knows of the shards that were split from its own.
// It outlives each ledger.
//
// A child is released once most of its replicas have had their range on disk.
// That is stored, and told to peers, so that a replica can start or be rebuilt
// while the child is down. Losing it costs only the wait to be told again.
type Children struct {
	env      loop.Env
	reports  map[string]wire.SplitProgress // by replica name
	released []uint16                      // only ever appended to
	stored   int                           // how many of those the file has
	storing  bool
}

// OpenChildren reads which children are released.
func OpenChildren(env loop.Env) (*Children, error) {
	c := &Children{env: env, reports: map[string]wire.SplitProgress{}}
	data, err := disk.MendFile(env.FS, releasedFile)
	if err == nil {
		err = wire.Unpack(releasedVersion, data, &c.released)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, disk.ErrCorrupt) {
		return nil, fmt.Errorf("%s: %w", releasedFile, err)
	}
	c.stored = len(c.released)
	return c, nil
}

// Report takes a new replica's word on how far it is.
func (c *Children) Report(from roster.Node, m *wire.SplitProgress) { c.reports[from.Name] = *m }

// most reports whether a majority of a child's replicas have made such a report.
func (c *Children) most(shard uint16, such func(wire.SplitProgress) bool) bool {
	replicas, n := c.env.Roster().Replicas(shard), 0
	for _, node := range replicas {
		if report, ok := c.reports[node.Name]; ok && such(report) {
			n++
		}
	}
	return n > len(replicas)/2
}

// Released lists the released children.
func (c *Children) Released() []uint16 { return c.released }

func (c *Children) isReleased(shard uint16) bool { return slices.Contains(c.released, shard) }

// Release notes that the ranges of these children need no more keeping.
func (c *Children) Release(shards ...uint16) {
	for _, shard := range shards {
		if !c.isReleased(shard) {
			c.released = append(c.released, shard)
		}
	}
}

// store brings the file up to date. After a failure, the next call writes a new one.
func (c *Children) store() {
	if c.storing || c.stored == len(c.released) {
		return
	}
	released := c.released
	c.storing = true
	var err error
	c.env.Go(func() { err = disk.WriteFile(c.env.FS, releasedFile, wire.Pack(releasedVersion, released)) }, func() {
		c.storing = false
		if err == nil {
			c.stored = len(released)
		}
	})
}
