package wal

import (
	"encoding/binary"
	"errors"
	"io"
	"io/fs"

	"keelstone.example/keelstone/internal/sys/disk"
)

// Nothing in the segments says whether the last batch was synced, so damage to it looks like a torn
// write. syncedFile does say: it holds the last synced record's header, and where that is stored.
// It is written after the sync and is not synced itself, so after a power cut it may be behind
// or missing. It is never ahead. Earlier releases neither write nor read it.
const (
	syncedFile = "synced"
	noteSize   = dataOffset + disk.RecordHeader + 2*8 // the header as in a segment, then a record of salt and offset
)

// note is what syncedFile says.
type note struct {
	header
	salt   uint64
	offset int64
}

// openNote reads the note, if there is a sound one. On a full disk the log goes without the file until its next start.
func (l *Log) openNote() error {
	file, err := l.fs.Open(syncedFile)
	if errors.Is(err, fs.ErrNotExist) {
		file, err = l.fs.Create(syncedFile)
	}
	if errors.Is(err, disk.ErrFull) {
		return nil
	} else if err != nil {
		return err
	}
	l.noteFile = file
	b := make([]byte, noteSize)
	if _, err := file.ReadAt(b, 0); err != nil && !errors.Is(err, io.EOF) && !disk.IsMediaError(err) {
		return err
	}
	place, _, err := disk.ReadRecord(b[dataOffset:])
	if err == nil && len(place) == 2*8 {
		salt := binary.BigEndian.Uint64(place)
		if h, ok := parseHeader(b, salt); ok {
			l.found = &note{h, salt, int64(binary.BigEndian.Uint64(place[8:]))}
		}
	}
	return nil
}

// noteSynced is given a record as it is stored. It runs in the job that has just synced that.
func (l *Log) noteSynced(stored []byte, s *segment, offset int64) {
	if l.noteFile == nil {
		return
	}
	place := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, s.salt), uint64(offset))
	b := disk.AppendRecord(append(make([]byte, 0, disk.Align), stored[:dataOffset]...), place)
	// A whole block is written without being read first, and replaces a bad sector. If that fails, the note stays behind.
	_, _ = l.noteFile.WriteAt(b[:disk.Align], 0)
}

// synced reports whether the note covers a record of the segment.
func (s *segment) synced(r *record) bool { return s.note != nil && r.offset <= s.note.offset }

// headerAt is parseHeader for the block at an offset. The note stands in for a header that has turned to wrong bytes.
func (s *segment) headerAt(block []byte, offset int64) (header, bool) {
	h, ok := parseHeader(block, s.salt)
	if !ok && s.note != nil && s.note.offset == offset && !disk.HasUnreadable(block[:min(len(block), disk.Align)]) {
		return s.note.header, true
	}
	return h, ok
}
