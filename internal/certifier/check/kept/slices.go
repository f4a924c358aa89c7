// Package kept holds "the last seconds": what clients have proofs of, and the
// archive lacks as yet. If a shard loses every disk, `keelstone recover` asks for it.
//
// Five seats attested each certified slice, so at least three honest ones have
// seen its spends. A checker cannot tell which of the steps that it attests a
// round will take, or which prepared rounds will be certified. So it keeps them
// all, and is asked for a slice by the roots before and after it.
//
// Keeping copies nothing: it holds on to the buffers that the spends came in.
// It is all in memory, and an answer proves nothing until it gives a certified root.
package kept

import (
	"cmp"
	"slices"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/attest"
	"keelstone.example/keelstone/internal/crypto/spendbatch"
)

const (
	// DefaultBytes holds 40 s of a network at 150,000 spends a second.
	DefaultBytes = 1 << 30
	// overhead is charged for each slice, step, part and entry, so that tiny ones are bounded too.
	overhead    = 160
	pointerSize = 8
)

// Slices is one checker's attested slices. It lives on the loop.
type Slices struct {
	env    loop.Env
	limit  int
	bytes  int
	shards []*shard
	// serving is set while a job makes a page. The operator asks for one at a time.
	serving bool
}

type shard struct {
	id     uint16
	slices []*Slice // the oldest is first
	bytes  int
	// archived is the last round that the archive has, and dropped the last of
	// which a slice was given up for lack of room.
	archived, dropped uint64
}

// Entry is the spends of one log entry. Many parts refer to it, and it is counted once.
type Entry struct {
	spends spendbatch.Batch
	uses   int
}

// Slice is the checked parts of one attempt at a shard's share of a round.
// The methods of a nil Slice do nothing.
type Slice struct {
	owner *Slices
	shard *shard // nil once it has been let go
	round uint64
	parts []part
	steps []step
}

// part names some of a slice's spends, as a wire.SlicePart does.
type part struct {
	refs    []byte
	entries []*Entry // by the offset in a reference; nil where there is none
}

func (p part) size() int { return overhead + len(p.refs) + pointerSize*len(p.entries) }

// step is an attested fact, and how many of the slice's parts lead to it.
type step struct {
	fact  attest.Fact
	parts int
}

// New returns a store that holds up to limit bytes, or DefaultBytes if that is zero.
func New(env loop.Env, limit int) *Slices {
	k := &Slices{env: env, limit: cmp.Or(limit, DefaultBytes)}
	k.measure()
	return k
}

// Entry returns what a part needs to refer to a log entry's spends, which must not
// change afterwards. It is nil on a network with no archive.
func (k *Slices) Entry(spends spendbatch.Batch) *Entry {
	if k.env.Roster().Archive == "" {
		return nil
	}
	return &Entry{spends: spends}
}

// Begin starts to keep a slice. On a network with no archive it returns nil, and
// lets go of whatever is left from a time when there was one.
func (k *Slices) Begin(shardID uint16, round uint64) *Slice {
	if k.env.Roster().Archive == "" {
		for _, sh := range k.shards {
			k.release(sh, round)
		}
		return nil
	}
	sh := k.shard(shardID)
	s := &Slice{owner: k, shard: sh, round: round}
	sh.slices = append(sh.slices, s)
	k.grow(sh, overhead)
	return s
}

func (k *Slices) shard(id uint16) *shard {
	if i := slices.IndexFunc(k.shards, func(sh *shard) bool { return sh.id == id }); i >= 0 {
		return k.shards[i]
	}
	sh := &shard{id: id}
	k.shards = append(k.shards, sh)
	return sh
}

// AddPart keeps a checked part of the step that is under way. entries holds
// those that refs names, by offset.
func (s *Slice) AddPart(refs []byte, entries []*Entry) {
	if s == nil || s.shard == nil || len(refs) == 0 {
		return
	}
	p := part{refs, entries}
	size := p.size()
	for _, e := range entries {
		if e == nil {
			continue
		}
		e.uses++
		if e.uses == 1 {
			size += overhead + len(e.spends)
		}
	}
	s.parts = append(s.parts, p)
	s.owner.grow(s.shard, size)
}

// EndStep records the fact that the parts so far have reached.
func (s *Slice) EndStep(fact attest.Fact) {
	if s != nil && s.shard != nil {
		s.steps = append(s.steps, step{fact, len(s.parts)})
		s.owner.grow(s.shard, overhead)
	}
}

// grow counts more bytes, and makes room for them. The largest shard gives way,
// so that one whose leader floods or lies cannot push out the last seconds of
// another. Its oldest slice goes, since the archive catches up from that end.
func (k *Slices) grow(sh *shard, bytes int) {
	sh.bytes, k.bytes = sh.bytes+bytes, k.bytes+bytes
	for k.bytes > k.limit {
		largest := slices.MaxFunc(k.shards, func(a, b *shard) int { return cmp.Compare(a.bytes, b.bytes) })
		oldest := largest.slices[0]
		if largest.dropped <= largest.archived {
			k.env.Log.Error("the archive is so far behind that attested spends are being forgotten; only the shard's own disks hold them",
				"shard", largest.id, "archived", largest.archived, "round", oldest.round)
		}
		largest.dropped = max(largest.dropped, oldest.round)
		largest.slices[0], largest.slices = nil, largest.slices[1:]
		k.forget(oldest)
	}
	k.measure()
}

// release lets go of a shard's slices up to a round.
func (k *Slices) release(sh *shard, round uint64) {
	sh.archived = round
	sh.slices = slices.DeleteFunc(sh.slices, func(s *Slice) bool {
		if s.round > round {
			return false
		}
		k.forget(s)
		return true
	})
	k.measure()
}

// forget takes a slice's bytes off the counts. A job may still be reading its parts.
func (k *Slices) forget(s *Slice) {
	size := overhead * (1 + len(s.steps))
	for _, p := range s.parts {
		size += p.size()
		for _, e := range p.entries {
			if e == nil {
				continue
			}
			e.uses--
			if e.uses == 0 {
				size += overhead + len(e.spends)
			}
		}
	}
	s.shard.bytes, k.bytes = s.shard.bytes-size, k.bytes-size
	s.shard, s.parts, s.steps = nil, nil, nil
}

// Handle takes a replica's word of how far its shard is archived, and the operator's requests.
func (k *Slices) Handle(from roster.Node, m any) {
	switch m := m.(type) {
	case *wire.Archived:
		k.release(k.shard(from.Shard), m.Round)
	case *Request:
		k.serve(from, m)
	}
}
