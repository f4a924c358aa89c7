// Package stash holds, on a seat's disk, what proves a shard's spends if that shard dies: the witnesses
// that the seat has checked, and the receipts of accepted spends.
//
// A proof is mostly hashes that only the shard has. Unless they are on a disk outside the shard before a
// spend is accepted or certified, a power cut just as the shard dies leaves nobody who can prove it. So a seat
// answers for nothing here until it is synced. One that cannot write stops answering, and its leader turns to others.
//
// Witnesses are read back only if a gateway asks. Nothing that is read is trusted, so damage costs only this seat's help.
package stash

import (
	"maps"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/certifier/check/carry"
	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/sys/disk"
)

// Dir is its folder in a node's data.
const Dir = "stash"

// DefaultLimit is the most that one shard may have in the stash. That is over five times what 150,000 spends a second need.
const DefaultLimit = 8 << 30

const (
	// Memory is bounded by the same limit: a byte that stays there counts as memoryWeight bytes of disk.
	memoryWeight, recordMemory = 32, 256
	// A shard is short of room once this fraction of its limit is left. That is for the spends that it has already logged.
	// The slices that rounds wait for may overdraw the limit by as much.
	lastFraction = 8

	// maxUnwritten bounds the memory that a shard's queue can take, on a disk that has fallen behind.
	maxUnwritten = 64 << 20
	// earlyBytes are written with no wait for the end of their step, so that a large one is written while it is checked.
	earlyBytes = 4 << 20

	stallAfter = time.Second
)

// Stash is one checker's. It lives on the loop.
type Stash struct {
	env       loop.Env
	limit     int64
	certified uint64
	shards    map[uint16]*shard
	strays    []*file // an earlier release's, or nobody's
	stamped   int64   // the highest in the name of a file

	loaded  bool
	waiting []func() // until it is
}

// shard has two series, so that neither kind of record waits for the other's sync.
type shard struct{ witnesses, receipts series }

// Open starts to read what earlier runs have stored.
func Open(env loop.Env, limit int64) *Stash {
	s := &Stash{env: env, limit: limit, shards: map[uint16]*shard{}}
	s.load(s.findFiles())
	return s
}

func (s *Stash) shard(id uint16) *shard {
	if s.shards[id] == nil {
		s.shards[id] = &shard{series{stash: s, kind: witnessKind, shard: id}, series{stash: s, kind: receiptKind, shard: id}}
	}
	return s.shards[id]
}

func (s *Stash) allSeries(yield func(*series) bool) {
	for _, id := range slices.Sorted(maps.Keys(s.shards)) {
		if !yield(&s.shards[id].witnesses) || !yield(&s.shards[id].receipts) {
			return
		}
	}
}

// AddPart queues a part that has passed its check.
func (s *Stash) AddPart(shard uint16, head carry.Head, body carry.Body) {
	witnesses := &s.shard(shard).witnesses
	if witnesses.add(partRecord(s.env.FS, head, body)); witnesses.unwritten >= earlyBytes {
		witnesses.flush()
	}
}

// SyncParts calls done once all of a shard's parts so far are synced. That may be never.
func (s *Stash) SyncParts(shard uint16, done func()) { s.shard(shard).witnesses.sync(done) }

// SyncReceipts calls done once some receipts are synced. A repeat is not stored again: a leader
// may send one all through a pause, in which no file is deleted.
func (s *Stash) SyncReceipts(shard uint16, m *wire.Receipts, done func()) {
	of := s.shard(shard)
	if slices.Contains(of.receipts.deposits, m.Deposit) {
		if of.receipts.unwritten == 0 { // otherwise its answer is still to come, or the next repeat's will be
			done()
		}
		return
	}
	of.receipts.deposits = append(of.receipts.deposits[max(len(of.receipts.deposits)-latestDeposits+1, 0):], m.Deposit)
	if news := of.receipts.lacking(m); len(news.Data) > 0 {
		of.receipts.add(receiptsRecord(news))
	}
	of.receipts.sync(done)
}

// latestDeposits is how many are known again. A leader has one under way at a time.
const latestDeposits = 8

// Loaded reports whether all that earlier runs have stored is known.
func (s *Stash) Loaded() bool { return s.loaded }

// WhenLoaded calls f once Parts and Receipts include what earlier runs have stored.
func (s *Stash) WhenLoaded(f func()) {
	if s.loaded {
		f()
		return
	}
	s.waiting = append(s.waiting, f)
}

// Parts returns every shard's, as a split passes subtrees from one to another.
func (s *Stash) Parts() (parts []carry.Part) {
	for series := range s.allSeries {
		for _, f := range series.files {
			parts = append(parts, f.parts...)
		}
	}
	return parts
}

// Shards lists those that it may have anything of.
func (s *Stash) Shards() []uint16 { return slices.Sorted(maps.Keys(s.shards)) }

// Receipts returns those of a shard whose spends' outcomes the witnesses can still prove.
func (s *Stash) Receipts(shard uint16) (open []wire.EntryReceipts) {
	if s.shards[shard] == nil {
		return nil
	}
	for _, f := range s.shards[shard].receipts.files {
		open = append(open, f.receipts...)
	}
	return slices.DeleteFunc(open, func(r wire.EntryReceipts) bool {
		return wire.LoggedIn(r.Deadline)+wire.CarriedRounds(s.env.Network) < s.certified
	})
}

// Bytes is how much of the disk a shard takes, or is about to.
func (s *Stash) Bytes(shard uint16) int64 {
	of := s.shard(shard)
	return of.witnesses.bytes + of.receipts.bytes
}

func (s *Stash) weight(shard uint16) int64 {
	of := s.shard(shard)
	return max(s.Bytes(shard), memoryWeight*(of.witnesses.memory+of.receipts.memory))
}

// Takes reports whether more of a shard's may be added. Its limit is its own, so one that lies displaces nothing of the others'.
func (s *Stash) Takes(shard uint16, overdraw bool) bool {
	of, limit := s.shard(shard), s.limit
	if overdraw {
		limit += limit / lastFraction
	}
	return s.weight(shard) < limit && of.witnesses.unwritten+of.receipts.unwritten < maxUnwritten
}

// Short reports whether a shard should take no new spends, as this seat is near its limit or cannot write.
func (s *Stash) Short(shard uint16) bool {
	return s.weight(shard) > s.limit-s.limit/lastFraction || s.failing(shard)
}

func (s *Stash) failing(shard uint16) bool {
	return s.shard(shard).witnesses.failing || s.shard(shard).receipts.failing
}

// Stalled reports whether a shard's writes fail or hang. Its own limit does not count, as a leader that lies could then hold the rounds for ever.
func (s *Stash) Stalled(shard uint16) bool {
	return s.failing(shard) || s.WritingFor(shard) >= stallAfter
}

// WritingFor is how long a shard's write has been under way, if one is.
func (s *Stash) WritingFor(shard uint16) time.Duration {
	return max(s.shard(shard).witnesses.writingFor(), s.shard(shard).receipts.writingFor())
}

// Forget takes a certified round, and deletes the files that can prove nothing more.
func (s *Stash) Forget(certified uint64) {
	s.certified = certified
	var old []string
	expired := func(f *file) bool {
		gone := f.last+wire.CarriedRounds(s.env.Network) < certified && !f.busy
		if gone {
			old = append(old, f.name)
		}
		return gone
	}
	s.strays = slices.DeleteFunc(s.strays, expired)
	for series := range s.allSeries {
		series.drop(expired)
	}
	if len(old) > 0 {
		s.env.Go(func() { remove(s.env.FS, old...) }, nil)
	}
}

func remove(files disk.FS, names ...string) {
	for _, name := range names {
		_ = files.Remove(name) // or else after the next start
	}
}
