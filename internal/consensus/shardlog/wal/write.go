package wal

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"keelstone.example/keelstone/internal/sys/disk"
)

var bytesWritten = promauto.NewCounter(prometheus.CounterOpts{Name: "keelstone_log_written_bytes_total", Help: "Bytes written to the log's segments, and to the copy of each batch."})

// maxBatch bounds the bytes of one write.
const maxBatch = 4 << 20

// writer is the changes that are not yet on disk. They are numbered, so that
// the owner can wait for all those made so far.
type writer struct {
	changes      uint64 // the number of the latest
	stateChange  uint64 // of the first unsaved change to the term or base, or zero
	pending      []pendingRecord
	pendingBytes int64
	mended       []*record
	savedBase    uint64
	flushing     *batch
	buffer       []byte // belongs to its jobs
}

type pendingRecord struct {
	*record
	change uint64
}

func (w *writer) queueState() {
	w.changes++
	if w.stateChange == 0 {
		w.stateChange = w.changes
	}
}

func (w *writer) queueRecord(r *record) {
	w.changes++
	w.pending = append(w.pending, pendingRecord{r, w.changes})
	w.pendingBytes += r.stored()
}

// Changes counts the changes made since Open.
func (l *Log) Changes() uint64 { return l.changes }

// Synced counts how many of the first changes are durable.
func (l *Log) Synced() uint64 {
	synced := l.changes
	if l.stateChange != 0 {
		synced = l.stateChange - 1
	}
	if len(l.pending) > 0 {
		synced = min(synced, l.pending[0].change-1)
	}
	return synced
}

// Backlog is the bytes that wait to be synced.
func (l *Log) Backlog() int64 { return l.pendingBytes }

// batch is the changes that become durable together.
type batch struct {
	changes uint64
	state   []byte // nil if unchanged, or stored
	base    uint64
	patch   *record
	segment *segment
	offset  int64
	records []*record
	bytes   int64

	writes  []func() error // not yet offered. They follow the state, and may run at once
	running int
	full    error // of a write that found no room
}

// Flush returns a job that writes and syncs the oldest changes, or nil if there is none to do, the
// next must wait for one that is running, or Tidy must first make a segment. A batch takes several jobs,
// some of which should run at once: call Flush until it returns nil, and again after each Done.
func (l *Log) Flush() *Job {
	if l.flushing == nil {
		b := l.plan()
		if b.writes = l.writesOf(b); b.state == nil && len(b.writes) == 0 {
			return nil
		}
		l.flushing = b
	}
	switch b := l.flushing; {
	case b.state != nil && b.running == 0:
		return l.job(b, func() error { return fatal("save the log's state", l.state.Store(b.state)) })
	case b.state == nil && len(b.writes) > 0:
		write := b.writes[0]
		b.writes = b.writes[1:]
		return l.job(b, write)
	}
	return nil
}

// Flushing reports whether a batch has been begun, and not all of its jobs are done.
func (l *Log) Flushing() bool { return l.flushing != nil }

func (l *Log) job(b *batch, write func() error) *Job {
	var err error
	b.running++
	return &Job{
		Run: func() { err = write() },
		Done: func() error {
			if errors.Is(err, disk.ErrFull) {
				b.full, b.writes = err, nil
			} else if err != nil {
				return err
			}
			l.stateSaved(b)
			if b.running--; b.running > 0 || len(b.writes) > 0 {
				return nil
			}
			if l.flushing = nil; b.full == nil {
				l.written(b)
			}
			return b.full
		},
	}
}

func (l *Log) plan() *batch {
	b := &batch{changes: l.changes, base: l.base.Index}
	if l.stateChange != 0 {
		b.state = l.encodeState()
	}
	l.mended = slices.DeleteFunc(l.mended, func(r *record) bool { return l.record(r.Index) != r })
	if len(l.mended) > 0 {
		b.patch = l.mended[0]
	}
	if len(l.pending) == 0 {
		return b
	}
	hasTail := l.makeRoom(l.pending[0].stored())
	if !hasTail {
		return b
	}
	b.segment, b.offset = l.tail, l.tail.used
	room := int64(maxBatch)
	if l.spare != nil {
		room = min(room, l.tail.size-l.tail.used)
	}
	for i, p := range l.pending {
		if i > 0 && b.bytes+p.stored() > room {
			break
		}
		b.records, b.bytes = append(b.records, p.record), b.bytes+p.stored()
	}
	return b
}

// writesOf returns the writes of a batch. Its records go to two places at once: see copiesFile.
func (l *Log) writesOf(b *batch) (writes []func() error) {
	if r := b.patch; r != nil {
		writes = append(writes, func() error {
			buf := disk.AlignedBuffer(int(r.stored()))
			r.put(buf, r.segment.salt, r.data)
			return store(r.segment.file, buf, r.offset)
		})
	}
	if len(b.records) == 0 {
		return writes
	}
	copies, slot, encoded := l.copies, l.nextSlot, sync.OnceValue(func() []byte { return l.encode(b) })
	toCopy := func() error { return store(copies, encoded(), slot*slotBytes) }
	toSegment := func() error {
		if err := store(b.segment.file, encoded()[copyHead:], b.offset); err != nil {
			return err
		}
		last := b.records[len(b.records)-1]
		l.noteSynced(b.header(last), b.segment, b.offset+b.bytes-last.stored())
		return nil
	}
	return append(writes, toSegment, toCopy)
}

// header returns a record's as it is stored.
func (b *batch) header(r *record) header {
	h := r.header
	h.opensBatch = r == b.records[0]
	return h
}

// encode returns the batch's copy: a head, and then the bytes for the segment.
func (l *Log) encode(b *batch) []byte {
	buf := l.scratch(copyHead + b.bytes)
	rest := buf[copyHead:]
	for _, r := range b.records {
		h := b.header(r)
		h.put(rest[:r.stored()], b.segment.salt, r.data)
		rest = rest[r.stored():]
	}
	putCopyHead(buf, b.segment.salt, b.offset)
	return buf
}

func (w *writer) scratch(n int64) []byte {
	if int64(len(w.buffer)) < n {
		w.buffer = disk.AlignedBuffer(int(max(n, min(2*n, slotBytes))))
	}
	return w.buffer[:n]
}

func store(file disk.File, buf []byte, offset int64) error {
	n, err := file.WriteAt(buf, offset)
	bytesWritten.Add(float64(n))
	if err != nil {
		return fmt.Errorf("write the log: %w", err)
	}
	return file.Sync()
}

// fatal hides disk.ErrFull, for a change that cannot be tried again.
func fatal(doing string, err error) error {
	if err == nil {
		return nil
	}
	return errors.New(doing + ": " + err.Error())
}

func (l *Log) stateSaved(b *batch) {
	if b.state == nil {
		return
	}
	l.savedBase, l.stateChange = b.base, 0
	if !slices.Equal(b.state, l.encodeState()) {
		l.stateChange = b.changes + 1
	}
	b.state = nil
}

func (l *Log) written(b *batch) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if b.patch != nil {
		l.damaged = slices.DeleteFunc(l.damaged, func(r *record) bool { return r == b.patch })
		b.patch.data, l.mended = nil, l.mended[1:]
	}
	for i, r := range b.records {
		s := b.segment
		r.segment, r.offset, r.opensBatch = s, s.used, i == 0
		s.used, s.highest = s.used+r.stored(), max(s.highest, r.Index)
		s.size = max(s.size, s.used)
	}
	if len(b.records) > 0 {
		l.nextSlot = (l.nextSlot + 1) % copySlots
	}
	l.pending = slices.Delete(l.pending, 0, len(b.records))
	l.pendingBytes -= b.bytes
	l.evict()
}

// evict lets go of the oldest synced data beyond the cache's size.
func (l *Log) evict() {
	l.evicted = max(l.evicted, l.base.Index)
	for l.BytesAfter(l.evicted)-l.pendingBytes > l.options.CacheBytes {
		r := l.record(l.evicted + 1)
		if r.segment == nil {
			return
		}
		r.data = nil
		l.evicted++
	}
}
