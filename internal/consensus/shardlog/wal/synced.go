package wal

import (
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"slices"

	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// Nothing in the segments says whether the last batch was synced, so damage to it looks like a torn
// write. syncedFile does say: it holds the last synced record's header, and where that is stored.
// It is written after the sync and is not synced itself, so after a power cut it may be behind
// or missing. It is never ahead. The batches that it does not cover have copiesFile.
const (
	syncedFile  = "synced"
	placeOffset = 2 * headerSlot
	placeSize   = 2 * 8
	// The header as in a segment of version 1, then a record of salt, offset and links. An earlier release's ends before the links.
	noteSize = placeOffset + disk.RecordHeader + placeSize + linksSize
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
	place, _, err := disk.ReadRecord(b[placeOffset:])
	if err == nil && (len(place) == placeSize || len(place) == placeSize+linksSize) {
		salt := binary.BigEndian.Uint64(place)
		if h, ok := parseHeader(b, salt); ok {
			if links := place[placeSize:]; len(links) > 0 {
				h.previous, h.link = proof.Hash(links), proof.Hash(links[len(h.previous):])
			}
			l.found = &note{h, salt, int64(binary.BigEndian.Uint64(place[8:]))}
		}
	}
	return nil
}

// noteSynced runs in the job that has just synced a record.
func (l *Log) noteSynced(h header, s *segment, offset int64) {
	if l.noteFile == nil {
		return
	}
	place := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, s.salt), uint64(offset))
	place = append(append(place, h.previous[:]...), h.link[:]...)
	b := make([]byte, placeOffset, disk.Align)
	h.link = proof.Hash{}
	h.put(b, s.salt, nil)
	b = disk.AppendRecord(b, place)
	// A whole block is written without being read first, and replaces a bad sector. If that fails, the note stays behind.
	_, _ = l.noteFile.WriteAt(b[:disk.Align], 0)
}

// noteRecovered makes the note cover the log that Open found, durably. Those entries may now be
// acknowledged, though their copy may be torn, and the next batches will write over it.
func (l *Log) noteRecovered() error {
	last := l.record(l.Last().Index)
	if l.noteFile == nil || last == nil {
		return nil
	}
	if l.found == nil { // the file may be new
		if err := l.fs.SyncDir("."); err != nil && !errors.Is(err, disk.ErrFull) {
			return err
		}
	}
	if !last.headless && !l.noted(last.segment, last.offset) {
		l.noteSynced(last.header, last.segment, last.offset)
	}
	return l.noteFile.Sync()
}

// noted reports whether the note is of the record at an offset of a segment, or of one that was written later.
func (l *Log) noted(s *segment, offset int64) bool {
	return slices.ContainsFunc(l.files(), func(at *segment) bool {
		return at.note != nil && (at.name > s.name || at == s && at.note.offset+at.note.stored() > offset)
	})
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
