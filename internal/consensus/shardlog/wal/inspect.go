package wal

import (
	"bytes"
	"fmt"
	"slices"

	"keelstone.example/keelstone/internal/sys/disk"
)

// Inspect reads every entry of the log in frozen files, and returns the indexes of its
// base and its last entry. A bad entry in the last batch is not reported, unless the log
// had noted that as synced: a crash leaves that batch torn, and the next start completes it from its copy or drops it.
func Inspect(frozen disk.FS, report disk.Report) (base, last uint64, err error) {
	names, err := frozen.List(".")
	if err != nil {
		return 0, 0, err
	}
	disk.InspectCell(frozen, stateFile, report)
	l, err := openLog(frozen, Options{}, true)
	if err != nil {
		return 0, 0, err
	}
	if len(l.files()) > 0 && !slices.Contains(names, stateFile) {
		report(stateFile, fmt.Errorf("it is missing: %w", disk.ErrCorrupt))
	}
	defer l.Close()
	for _, r := range l.records {
		if _, err := load([]record{*r}); err != nil {
			report(r.segment.name, fmt.Errorf("entry %d: %w", r.Index, err))
		}
		copies := make([]byte, r.dataOffset())
		if _, err := r.segment.file.ReadAt(copies, r.offset); err != nil {
			return 0, 0, err
		}
		if !bytes.Equal(copies[:r.slot()], copies[r.slot():]) {
			report(r.segment.name, fmt.Errorf("entry %d: one of the two copies of its header is bad", r.Index))
		}
	}
	return l.base.Index, l.Last().Index, l.inspectEnd(report)
}

// inspectEnd looks for a stored record or note which says that the log went beyond
// where it now ends, and for segments that have lost their ends.
func (l *Log) inspectEnd(report disk.Report) error {
	for _, s := range l.files() {
		if s.size%disk.Align != 0 || s.used > s.size {
			report(s.name, fmt.Errorf("it is cut short, at byte %d: %w", s.size, disk.ErrCorrupt))
		}
	}
	for _, s := range l.segments {
		found, err := (&segment{name: s.name, salt: s.salt, file: s.file, size: s.size}).scan()
		if err != nil {
			return err
		}
		for _, r := range found.sure {
			if r.marked > l.Last().Index {
				report(s.name, fmt.Errorf("the log breaks off after entry %d, but reached at least %d: %w", l.Last().Index, r.marked, disk.ErrCorrupt))
				return nil
			}
		}
	}
	if n, last := l.found, l.Last(); n != nil && n.Index > last.Index && n.Term >= last.Term {
		report(syncedFile, fmt.Errorf("the log breaks off after entry %d, but reached %d: %w", last.Index, n.Index, disk.ErrCorrupt))
	}
	return nil
}
