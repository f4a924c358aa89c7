// Package wal keeps a replica's log of entries on disk.
//
// The log is the entries after a base position. Changes take effect in memory
// at once, and reach the disk in order through the jobs that Flush returns.
//
// On disk, records are only ever appended, to a series of segment files. Each
// names the term of the entry before it. Recovery replays them under one rule:
// a record that links to an entry of the log replaces everything after that
// entry, and any other record is ignored. Since a (term, index) fixes all the
// entries before it, whatever survives a crash or damage replays to a log that
// some leader really had, possibly an old one.
//
// Records start on block boundaries and bypass the page cache, so a write never
// touches a block that was acknowledged. Segments are reserved before use, and
// then reused, after which a sync has no file-system metadata to commit.
//
// One goroutine, the owner, calls every method and each job's Done. Read and
// Base may be called from any.
//
// A batch is also synced to a second file before it counts as durable, so recovery never has to
// guess whether bad bytes in the last one are a torn write or damage: see copiesFile. It ends the log at
// a bad record only if that batch is neither known to have been synced nor whole there. Other data
// is checked whenever it is read. A lost or unreadable
// header costs only its own entry, which the records on either side identify. Records of earlier
// releases do not identify the first of a term: the log then ends before it, until it can be read.
package wal

import (
	"errors"
	"math/rand/v2"
	"sync"

	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// MaxEntry bounds the data of one entry.
const MaxEntry = 1 << 20

// Entry is one entry of the log. Its data is shared, and nobody changes it.
type Entry struct {
	proof.Position
	Data []byte
	Sum  uint32 // disk.Checksum of Data, made once by the leader that proposed it
	// Link is a hash of the entry and of Previous, the link of the one before. Both are zero in an entry of an earlier release.
	Previous, Link proof.Hash
	Digest         proof.Hash // of Data, from LinkedTo. It is not stored
	// Vouched is this replica's own note that the log before the entry has all that earlier terms marked. Only Append reads it.
	Vouched bool
}

// Options sizes a log.
type Options struct {
	SegmentBytes int64    // the size that segment files grow to
	CacheBytes   int64    // data kept in memory once it is synced
	Seed         [32]byte // differs at each start
	Early        *Early   // may be nil
}

// Log is an open log.
type Log struct {
	fs      disk.FS
	options Options
	frozen  bool // it is only being inspected
	rand    *rand.Rand
	state   *disk.Cell

	noteFile disk.File // see syncedFile; nil if it could not be made
	found    *note     // in it, by Open
	copies   disk.File // see copiesFile; nil until Open finds it or Tidy makes it
	nextSlot int64     // in it

	// mu guards what Read sees: the next four fields, and the data and place
	// of each record. The owner reads base and records without it.
	mu         sync.Mutex
	base       proof.Position
	records    []*record // records[i] is the entry at base.Index+1+i
	damaged    []*record // whose stored data failed its checksum
	failedRead error     // see Failed

	hidden    []*record // see Hides
	stranded  stranded
	lostState error // see LostState

	baseLink proof.Hash
	term     uint64
	marked   uint64
	evicted  uint64 // no data is cached at or below this index

	writer
	shelf
}

// record is an entry and where it is stored.
type record struct {
	header
	end     int64  // stored bytes of the log up to and including this record
	data    []byte // nil if empty, or only on disk
	segment *segment
	offset  int64 // meaningless while segment is nil, which it is until the record is synced
	// headless says that the stored header is lost or cannot be read. The size and the sum are then unknown.
	headless bool
	// unreadable says that it is among the damaged for a failed read, and may be sound.
	unreadable bool
}

func (r *record) entry() Entry {
	return Entry{Position: r.Position, Data: r.data, Sum: r.sum, Previous: r.previous, Link: r.link}
}

// LostState returns the damage for which Open had to take an older term and base, or none, or nil.
func (l *Log) LostState() error { return l.lostState }

// Base is the position just before the first entry.
func (l *Log) Base() proof.Position {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.base
}

// Last is the position of the last entry, or the base if there is none.
func (l *Log) Last() proof.Position {
	if len(l.records) == 0 {
		return l.base
	}
	return l.records[len(l.records)-1].Position
}

// At returns the position of an index from the base to the last entry.
func (l *Log) At(index uint64) (proof.Position, bool) {
	if r := l.record(index); r != nil {
		return r.Position, true
	}
	return l.base, index == l.base.Index
}

// Contains reports whether p is the base or an entry's position.
func (l *Log) Contains(p proof.Position) bool {
	held, ok := l.At(p.Index)
	return ok && held == p
}

func (l *Log) record(index uint64) *record {
	if index <= l.base.Index || index-l.base.Index > uint64(len(l.records)) {
		return nil
	}
	return l.records[index-l.base.Index-1]
}

// BytesAfter is the space that the entries after index take on disk.
func (l *Log) BytesAfter(index uint64) int64 {
	r := l.record(max(index, l.base.Index) + 1)
	if r == nil {
		return 0
	}
	return l.records[len(l.records)-1].end - r.end + r.stored()
}

// Term is the highest term that the replica has been in.
func (l *Log) Term() uint64 { return max(l.term, l.Last().Term) }

// RaiseTerm records that the replica has entered a term.
func (l *Log) RaiseTerm(term uint64) {
	if term > l.term {
		l.term = term
		l.queueState()
	}
}

// LowerTerm replaces a stored term that no replica can ever lead.
func (l *Log) LowerTerm(term uint64) {
	l.term = term
	l.queueState()
}

// Marked is the last position that is known to be final. It is stored along
// with later entries, so it may be lower after a restart.
func (l *Log) Marked() proof.Position {
	p, _ := l.At(max(l.marked, l.base.Index))
	return p
}

// Mark records that the log is final up to index, which it holds.
func (l *Log) Mark(index uint64) {
	if index > l.Last().Index {
		panic("wal: mark past the end of the log")
	}
	l.marked = max(l.marked, index)
}

// Append puts e after the entry at e.Index-1, in place of any that follow it.
func (l *Log) Append(e Entry) {
	previous, ok := l.At(e.Index - 1)
	if !ok || e.Index <= l.marked || len(e.Data) > MaxEntry {
		panic("wal: an entry leaves a gap, replaces a marked one or is too long")
	}
	l.RaiseTerm(e.Term)
	l.hidden = nil
	r := &record{header: header{Position: e.Position, previousTerm: previous.Term, marked: l.marked, size: uint32(len(e.Data)), sum: e.Sum}}
	r.previous, r.link, r.vouched = e.Previous, e.Link, e.Vouched && !e.Link.IsZero()
	if len(e.Data) > 0 {
		r.data = e.Data
	}
	l.mu.Lock()
	l.link(r)
	l.mu.Unlock()
	l.queueRecord(r)
}

func (l *Log) link(r *record) {
	l.cutFrom(r.Index)
	if previous := l.record(r.Index - 1); previous != nil {
		r.twoBack = sumOfTerm(previous.previousTerm)
	}
	r.end = r.stored()
	if n := len(l.records); n > 0 {
		r.end += l.records[n-1].end
	}
	l.records = append(l.records, r)
}

// Forget drops the unmarked entries from index on. The disk keeps them until
// they are replaced, so a restart before that brings them back.
func (l *Log) Forget(index uint64) {
	if index <= l.Marked().Index {
		panic("wal: forgetting a marked entry")
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if r := l.record(index); r != nil && r.unreadable {
		l.hidden = append(l.hidden, r)
	}
	l.cutFrom(index)
}

func (l *Log) cutFrom(index uint64) {
	if keep := index - l.base.Index - 1; keep < uint64(len(l.records)) {
		clear(l.records[keep:])
		l.records = l.records[:keep]
	}
	l.marked, l.evicted = min(l.marked, index-1), min(l.evicted, index-1)
}

// Rebase makes the log start after base, which is final. The entries after it
// stay only if the log contains it. A base that is no higher is ignored.
func (l *Log) Rebase(base proof.Position) {
	if base.Index <= l.base.Index {
		return
	}
	dropped := len(l.records)
	if l.Contains(base) {
		dropped, l.baseLink = int(base.Index-l.base.Index), l.Link(base.Index)
	} else {
		l.marked, l.evicted, l.baseLink = 0, 0, proof.Hash{}
	}
	l.mu.Lock()
	clear(l.records[:dropped])
	l.base, l.records = base, l.records[dropped:]
	l.mu.Unlock()
	l.term = max(l.term, base.Term)
	l.queueState()
}

// Close releases the files. Jobs that are running fail.
func (l *Log) Close() error {
	err := l.state.Close()
	for _, f := range []disk.File{l.noteFile, l.copies} {
		if f != nil {
			err = errors.Join(err, f.Close())
		}
	}
	for _, s := range l.files() {
		err = errors.Join(err, s.file.Close())
	}
	return err
}

// Job is slow work. Run may be called on any goroutine, and then Done on the
// owner's. After an error that matches disk.ErrFull the work is offered again.
// After any other, the log must not be used until it is reopened.
type Job struct {
	Run  func()
	Done func() error
}
