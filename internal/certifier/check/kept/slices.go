// Package kept holds, on a seat's disk, what a certificate covers and the archive
// lacks as yet. If a shard loses every disk, `keelstone recover` asks for it.
//
// A seat syncs a step's spends before it attests them, so three honest disks outside
// the shard have every slice that is certified or could be. A checker cannot tell which
// steps a round will take, or which prepared rounds will be certified. So it keeps them
// all, and is asked for a slice by the roots before and after it. An answer proves
// nothing until it gives a certified root.
//
// Nothing is deleted until most of its shard's replicas say that they could be
// recovered from the archive. A seat with no room stops attesting.
package kept

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/attest"
	"keelstone.example/keelstone/internal/sys/disk"
)

const (
	sliceSeries = "shard-%d"
	sliceSpan   = 8 // rounds in a file
	headVersion = 1

	// A shard's room is what the disk has free, less what the shard holds. So no shard takes over
	// half of the disk, and one whose leader floods or lies leaves room for the others. Under
	// shortRoom its leader is to refuse new spends. Those that it has accepted may use all but leastRoom.
	shortRoom, leastRoom = 256 << 20, 16 << 20

	// overdraft is what the slices that rounds wait for may take beyond that, while the disk has overdraftFloor free.
	// It is over three of the largest.
	overdraft, overdraftFloor = 1 << 30, 2 * leastRoom

	stallAfter = time.Second
)

// Slices is one checker's attested slices. It lives on the loop.
type Slices struct {
	env      loop.Env
	shards   map[uint16]*series
	receipts receipts
	free     int64
	stashed  func(shard uint16) int64
	// serving is set while a job makes a page. The operator asks for one at a time.
	serving bool
}

// Step is the spends that one step adds to a slice.
type Step struct {
	Fact   attest.Fact // what the slice has reached with it
	From   attest.Fact // and had before; zero for its first step
	Spends [][]byte    // whole spends, in pieces
}

// head is the record before that of a step's spends.
type head struct {
	Fact, From attest.Fact
	Size       int
}

// OpenSlices finds what earlier runs have kept. A shard's room is also for its bytes in the stash, with or without an archive.
func OpenSlices(env loop.Env, stashed func(shard uint16) int64) (*Slices, error) {
	k := &Slices{env: env, shards: map[uint16]*series{}, receipts: receipts{}, stashed: stashed}
	err := findFiles(env.FS, func(name string) *series {
		var shard uint16
		if _, err := fmt.Sscanf(name, sliceSeries, &shard); err != nil {
			return nil
		}
		return k.shard(shard)
	})
	if err != nil {
		return nil, fmt.Errorf("find the kept spends: %w", err)
	}
	k.Tick()
	return k, nil
}

func (k *Slices) shard(id uint16) *series {
	if k.shards[id] == nil {
		k.shards[id] = &series{env: k.env, name: fmt.Sprintf(sliceSeries, id), span: sliceSpan}
	}
	return k.shards[id]
}

// Tick measures the disk and the files. If that fails, the next write finds out why.
func (k *Slices) Tick() {
	if free, err := k.env.FS.Free(); err == nil {
		k.free = free
	}
	for _, id := range slices.Sorted(maps.Keys(k.shards)) {
		s := k.shards[id]
		s.measure()
		if s.promised == 0 || k.room(id) >= shortRoom {
			s.promised = k.held(id) + shortRoom - leastRoom
		}
	}
	k.measure()
}

func (k *Slices) held(shard uint16) int64 { return k.shard(shard).bytes + k.stashed(shard) }

func (k *Slices) room(shard uint16) int64 { return k.free - k.held(shard) }

// Short reports whether a shard has so little room that it should take no new spends.
func (k *Slices) Short(shard uint16) bool {
	return k.room(shard) < shortRoom || k.env.Elapsed() < k.shard(shard).fullTill
}

// Stalled reports whether the disk keeps a shard's spends from being saved: a write has been under
// way for stallAfter, or there is no room. A shard that has filled its own room on a disk that has
// enough for the others does not count, as a leader that lies could then hold the rounds for ever.
// Nor does a disk that the stash has filled: only later rounds free that, so a round must not wait for it without end.
func (k *Slices) Stalled(shard uint16) bool {
	s, now := k.shard(shard), k.env.Elapsed()
	hung := k.WritingFor(shard) >= stallAfter
	failed := s.fullTill > 0 && now < s.fullTill+stallAfter // which covers the next try
	cramped := k.room(shard) < leastRoom && k.free < shortRoom && !k.roundsWouldMakeRoom()
	return hung || failed || cramped
}

// roundsWouldMakeRoom is false if something else has filled the disk, as a seat leaves leastRoom free.
func (k *Slices) roundsWouldMakeRoom() bool {
	var stashed int64
	for shard := range k.shards {
		stashed += k.stashed(shard)
	}
	return k.free >= leastRoom && stashed >= leastRoom
}

// WritingFor is how long a shard's write has been under way, if one is.
func (k *Slices) WritingFor(shard uint16) time.Duration {
	if s := k.shard(shard); s.writing != nil {
		return k.env.Elapsed() - s.writingSince
	}
	return 0
}

// Takes reports whether Save may be called for a shard: it has room, and no write is under way.
func (k *Slices) Takes(shard uint16, overdraw bool) bool {
	return k.shard(shard).idle() && k.HasRoom(shard, overdraw)
}

// HasRoom reports whether more of a shard's may be written. If something else has taken
// the room that its leader counted on, it keeps that while the disk has enough for the others.
func (k *Slices) HasRoom(shard uint16, overdraw bool) bool {
	beyond := k.held(shard) - k.shard(shard).promised
	return k.room(shard) >= leastRoom || k.free >= shortRoom && beyond < 0 || overdraw && k.free >= overdraftFloor && beyond < overdraft
}

// Save syncs some steps of one slice, whose earlier steps it has saved. done hears false if the disk was full.
// If the slice is planned, it leaves out the steps that it has from an earlier build.
func (k *Slices) Save(steps []Step, planned bool, done func(saved bool)) {
	fact, buffer := steps[0].Fact, buffers.Get().(*[]byte)
	var earlier copies
	if planned {
		earlier = k.shard(fact.Shard).copiesOf(fact.Round)
	}
	k.shard(fact.Shard).append(fact.Round, func() []byte {
		records := (*buffer)[:0]
		for _, step := range earlier.lacking(k.env.FS, steps) {
			h := head{Fact: step.Fact, From: step.From}
			for _, piece := range step.Spends {
				h.Size += len(piece)
			}
			records = disk.AppendRecord(records, wire.Pack(headVersion, h))
			records = disk.AppendRecord(slices.Grow(records, disk.RecordHeader+h.Size), step.Spends...)
		}
		*buffer = records
		return records
	}, func(saved bool) {
		buffers.Put(buffer)
		done(saved)
	})
}

var buffers = sync.Pool{New: func() any { return new([]byte) }}

// Handle takes a replica's word of how far its shard is archived, and the operator's requests.
func (k *Slices) Handle(from roster.Node, m any) {
	switch m := m.(type) {
	case *wire.Archived:
		k.shard(from.Shard).release(k.receipts.take(k.env.Roster(), from, m, k.env.Roster().Replicas(from.Shard)))
	case *Request:
		k.serve(from, m)
	}
}
