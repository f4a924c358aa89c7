package wal

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"keelstone.example/keelstone/internal/sys/disk"
)

// A power cut can cost the newest notes in syncedFile, and bad bytes in the last batch could then be a torn
// write or damage to entries that were acknowledged. To sync the note first would make every acknowledgement
// wait for two syncs in a row. So each batch goes to copiesFile as well, at the same time, and is durable
// once both are synced. If the copy is whole, recovery completes the batch from it, which is right whether
// it was torn or damaged. If the copy and the batch are both bad, it was torn, or damaged in two files.
//
// There are two slots, written in turn, so that a torn batch never costs the copy of the one before.
// A slot is a block with the record below, and then the bytes of the batch.
//
//	segment's salt(8) offset(8) length(4) checksum(4)
const (
	copiesFile   = "copies"
	copySlots    = 2
	copyHead     = disk.Align
	copyHeadSize = 2*8 + 2*4
	slotBytes    = copyHead + maxBatch
)

// putCopyHead fills the first block of a slot, whose other blocks have the batch.
func putCopyHead(slot []byte, salt uint64, offset int64) {
	batch := slot[copyHead:]
	b := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, salt), uint64(offset))
	b = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(b, uint32(len(batch))), disk.Checksum(0, batch))
	clear(slot[:copyHead])
	disk.AppendRecord(slot[:0], b)
}

// prepareCopies makes the file if it is nil, and reserves it, so that a log with segments to reuse goes on in a full disk.
func (l *Log) prepareCopies(file disk.File) (_ disk.File, err error) {
	if file == nil {
		if file, err = l.fs.CreateDirect(copiesFile); err != nil {
			return nil, fmt.Errorf("make the log's copies: %w", err)
		}
	}
	size, err := file.Size()
	if err == nil {
		_, err = l.reserve(file, size, copySlots*slotBytes)
	}
	return file, err
}

// completeFromCopies restores the batches that the note does not cover. Bad bytes in one that it does are known to be damage.
func (l *Log) completeFromCopies() error {
	file, err := l.fs.OpenDirect(copiesFile)
	if errors.Is(err, fs.ErrNotExist) { // an earlier release's log has none
		return nil
	} else if err != nil {
		return err
	}
	l.copies = file
	for slot := range int64(copySlots) {
		s, offset, batch, err := l.readCopy(slot * slotBytes)
		if err == nil && batch != nil {
			err = l.complete(s, offset, batch)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// readCopy returns a nil batch unless a slot has a whole one that may be needed.
func (l *Log) readCopy(at int64) (s *segment, offset int64, batch []byte, err error) {
	read := func(size, at int64) []byte {
		buf := disk.AlignedBuffer(int(size))
		if _, failed := l.copies.ReadAt(buf, at); failed != nil && !errors.Is(failed, io.EOF) && !disk.IsMediaError(failed) {
			err = fmt.Errorf("read %s: %w", copiesFile, failed)
		}
		return buf
	}
	head, _, _ := disk.ReadRecord(read(copyHead, at))
	if err != nil || len(head) != copyHeadSize {
		return nil, 0, nil, err
	}
	salt, offset := binary.BigEndian.Uint64(head), int64(binary.BigEndian.Uint64(head[8:]))
	size, sum := int64(binary.BigEndian.Uint32(head[16:])), binary.BigEndian.Uint32(head[20:])
	i := slices.IndexFunc(l.segments, func(s *segment) bool { return s.salt == salt })
	if i < 0 || size > maxBatch || l.noted(l.segments[i], offset+size-1) {
		return nil, 0, nil, nil
	}
	if batch = read(size, at+copyHead); err != nil || disk.Checksum(0, batch) != sum {
		return nil, 0, nil, err
	}
	return l.segments[i], offset, batch, nil
}

// complete makes a segment have a batch, durably.
func (l *Log) complete(s *segment, offset int64, batch []byte) error {
	stored, err := s.read(disk.AlignedBuffer(len(batch)), offset)
	if err != nil || bytes.Equal(stored, batch) {
		return err
	}
	end := offset + int64(len(batch))
	if l.frozen {
		s.file = completed{s.file, offset, batch}
	} else if err := store(s.file, batch, offset); errors.Is(err, disk.ErrFull) && end > s.size {
		return nil // a batch that was synced has its space
	} else if err != nil {
		return err
	}
	s.size = max(s.size, end)
	return nil
}

// completed reads as a frozen segment will, once a start has completed a batch.
type completed struct {
	disk.File
	offset int64
	batch  []byte
}

func (c completed) ReadAhead([]disk.Read) {}

func (c completed) ReadAt(p []byte, offset int64) (int, error) {
	n, err := c.File.ReadAt(p, offset)
	from, to := max(offset, c.offset), min(offset+int64(len(p)), c.offset+int64(len(c.batch)))
	if from >= to || err != nil && !errors.Is(err, io.EOF) {
		return n, err
	}
	clear(p[n:])
	copy(p[from-offset:], c.batch[from-c.offset:to-c.offset])
	if n = max(n, int(to-offset)); n < len(p) {
		return n, io.EOF
	}
	return n, nil
}
