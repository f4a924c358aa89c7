package wal

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// ErrCompacted means that the log starts after the entry that was asked for.
var ErrCompacted = errors.New("the log no longer has that entry")

// errUnreadable also matches disk.ErrCorrupt, since a reader does the same about both: it waits for a copy.
var errUnreadable = fmt.Errorf("%w, or %w", disk.ErrUnreadable, disk.ErrCorrupt)

// Read returns the entries after one index and up to another: at least one if
// there is any, and then no more than fit in maxBytes on disk. It stops before
// a damaged entry. If that is the first, the error matches disk.ErrCorrupt,
// and Damaged reports the entry. Failed reports any other failure of the disk.
func (l *Log) Read(after, upTo uint64, maxBytes int64) ([]Entry, error) {
	copies, err := l.copyRecords(after, upTo, maxBytes)
	if err != nil {
		return nil, err
	}
	entries := make([]Entry, 0, len(copies))
	for len(copies) > 0 && err == nil {
		n := 1
		if copies[0].onlyOnDisk() {
			n, err = load(copies[:adjacent(copies)])
			if err != nil {
				err = l.blame(&copies[n], err)
			}
		}
		for i := range n {
			entries = append(entries, copies[i].entry())
		}
		copies = copies[n:]
	}
	if len(entries) > 0 {
		return entries, nil
	}
	return nil, err
}

func (l *Log) copyRecords(after, upTo uint64, maxBytes int64) ([]record, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if after < l.base.Index {
		return nil, ErrCompacted
	}
	copies := make([]record, l.Span(after, upTo, maxBytes))
	for i := range copies {
		copies[i] = *l.record(after + 1 + uint64(i))
	}
	return copies, nil
}

// Span is how many entries Read would return from an undamaged log.
func (l *Log) Span(after, upTo uint64, maxBytes int64) int {
	n := 0
	for index := after; index < upTo; index++ {
		r := l.record(index + 1)
		if r == nil {
			break
		}
		maxBytes -= r.stored()
		if maxBytes < 0 && n > 0 {
			break
		}
		n++
	}
	return n
}

// Cached returns an entry if that needs no disk read.
func (l *Log) Cached(index uint64) (Entry, bool) {
	r := l.record(index)
	if r == nil || r.onlyOnDisk() {
		return Entry{}, false
	}
	return r.entry(), true
}

func (r *record) onlyOnDisk() bool { return r.data == nil && (r.size > 0 || r.headless) }

// adjacent counts the first records that one read can load.
func adjacent(records []record) int {
	for n := 1; n < len(records); n++ {
		if r, before := &records[n], &records[n-1]; !r.onlyOnDisk() || r.segment != before.segment || r.offset != before.offset+before.stored() {
			return n
		}
	}
	return len(records)
}

// load reads and checks the data of adjacent records, and returns how many were good.
func load(records []record) (int, error) {
	first, last := &records[0], &records[len(records)-1]
	buf := disk.AlignedBuffer(int(last.offset + last.stored() - first.offset))
	n, err := first.segment.file.ReadAt(buf, first.offset)
	if err != nil && !errors.Is(err, io.EOF) {
		if len(records) > 1 {
			return load(records[:1]) // so that the right one is blamed
		}
		return 0, err
	}
	for i := range records {
		r := &records[i]
		start := int(r.offset-first.offset) + r.dataOffset()
		end := start + int(r.size)
		if r.headless || n < end || disk.Checksum(0, buf[start:end]) != r.sum {
			if r.headless && r.unreadable || disk.HasUnreadable(buf[start-r.dataOffset():][:r.stored()]) {
				return i, errUnreadable
			}
			return i, disk.ErrCorrupt
		}
		r.data = buf[start:end:end]
	}
	return len(records), nil
}

// blame explains a failed load. The segment may have been reused meanwhile.
func (l *Log) blame(failed *record, cause error) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if failed.Index <= l.base.Index {
		return ErrCompacted
	}
	err := fmt.Errorf("log entry %d in %s: %w", failed.Index, failed.segment.name, cause)
	r := l.record(failed.Index)
	switch onlyOnDisk := r != nil && r.Position == failed.Position && r.data == nil; {
	case !onlyOnDisk:
	case !errors.Is(cause, disk.ErrCorrupt):
		l.failedRead = err
	default:
		r.unreadable = errors.Is(cause, disk.ErrUnreadable)
		if !slices.Contains(l.damaged, r) {
			l.damaged = append(l.damaged, r)
		}
	}
	return err
}

// Postpone puts the entry that Damaged names after the others that are damaged.
func (l *Log) Postpone() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.damaged) > 1 {
		l.damaged = append(l.damaged[1:], l.damaged[0])
	}
}

// Damaged returns an entry that Read found damaged and that is still in the log.
func (l *Log) Damaged() (proof.Position, bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.damaged = slices.DeleteFunc(l.damaged, func(r *record) bool { return l.record(r.Index) != r || r.data != nil })
	if len(l.damaged) == 0 {
		return proof.Position{}, false
	}
	return l.damaged[0].Position, true
}

// Mend takes a peer's copy of a damaged entry's data, and reports whether it
// was wanted and right. It is readable at once, and Flush rewrites the record.
func (l *Log) Mend(p proof.Position, data []byte) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	r := l.record(p.Index)
	onlyOnDisk := r != nil && r.Position == p && r.data == nil
	wanted := onlyOnDisk && slices.Contains(l.damaged, r)
	if wanted && !r.link.IsZero() { // a peer that lies could match the checksum
		links := func(previous proof.Hash) bool {
			return Entry{Position: p, Data: data}.LinkedTo(previous).Link == r.link
		}
		if wanted = links(r.previous); !wanted && r.headless && links(proof.Hash{}) { // its leader lacked the link before it
			wanted, r.previous = true, proof.Hash{}
		}
	}
	if wanted && r.headless { // the peer has checked its copy, and a position names one entry
		r.size, r.sum, r.headless, data = uint32(len(data)), disk.Checksum(0, data), false, append([]byte{}, data...)
	}
	if !wanted || len(data) != int(r.size) || disk.Checksum(0, data) != r.sum {
		return false
	}
	r.data, r.unreadable = data, false
	l.mended = append(l.mended, r)
	return true
}
