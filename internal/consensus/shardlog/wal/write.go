package wal

import (
	"errors"
	"fmt"
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"keelstone.example/keelstone/internal/sys/disk"
)

var bytesWritten = promauto.NewCounter(prometheus.CounterOpts{Name: "keelstone_log_written_bytes_total", Help: "Bytes written to the log's segments."})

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
	flushing     bool
	buffer       []byte // belongs to the running job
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

// batch is the work of one Flush.
type batch struct {
	changes uint64
	state   []byte // nil if unchanged
	base    uint64
	patch   *record
	segment *segment
	offset  int64
	records []*record
	bytes   int64
}

// Flush returns the job that writes and syncs the oldest changes, or nil if
// there is none to do, one is running, or Tidy must first make a segment.
func (l *Log) Flush() *Job {
	if l.flushing {
		return nil
	}
	b := l.plan()
	if b.state == nil && b.patch == nil && len(b.records) == 0 {
		return nil
	}
	l.flushing = true
	var stateErr, err error
	return &Job{
		Run: func() {
			if b.state != nil {
				stateErr = l.state.Store(b.state)
			}
			if stateErr == nil {
				err = l.write(&b)
			}
		},
		Done: func() error {
			l.flushing = false
			if stateErr != nil {
				return fatal("save the log's state", stateErr)
			}
			l.stateSaved(&b)
			if err == nil {
				l.written(&b)
			}
			return err
		},
	}
}

func (l *Log) plan() batch {
	b := batch{changes: l.changes, base: l.base.Index}
	if l.stateChange != 0 {
		b.state = encodeState(l.term, l.base)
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

func (l *Log) write(b *batch) error {
	if r := b.patch; r != nil {
		buf := l.scratch(r.stored())
		r.put(buf, r.segment.salt, r.data)
		if err := r.segment.store(buf, r.offset); err != nil {
			return err
		}
	}
	if len(b.records) == 0 {
		return nil
	}
	buf := l.scratch(b.bytes)
	var at int64
	for i, r := range b.records {
		h := r.header
		h.opensBatch = i == 0
		h.put(buf[at:at+r.stored()], b.segment.salt, r.data)
		at += r.stored()
	}
	if err := b.segment.store(buf, b.offset); err != nil {
		return err
	}
	last := at - b.records[len(b.records)-1].stored()
	l.noteSynced(buf[last:], b.segment, b.offset+last)
	return nil
}

func (w *writer) scratch(n int64) []byte {
	if int64(len(w.buffer)) < n {
		w.buffer = disk.AlignedBuffer(int(max(n, min(2*n, maxBatch))))
	}
	return w.buffer[:n]
}

func (s *segment) store(buf []byte, offset int64) error {
	n, err := s.file.WriteAt(buf, offset)
	bytesWritten.Add(float64(n))
	if err != nil {
		return fmt.Errorf("write the log: %w", err)
	}
	return s.file.Sync()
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
	if !slices.Equal(b.state, encodeState(l.term, l.base)) {
		l.stateChange = b.changes + 1
	}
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
