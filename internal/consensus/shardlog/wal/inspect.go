package wal

import (
	"bytes"
	"fmt"

	"keelstone.example/keelstone/internal/sys/disk"
)

// Inspect reads every entry of the log in frozen files, and returns how many
// there are. A bad entry in the last batch is not reported, unless the log had
// called it final: a crash leaves that batch torn.
func Inspect(frozen disk.FS, report disk.Report) (entries int, err error) {
	disk.InspectCell(frozen, stateFile, report)
	l, err := Open(frozen, Options{})
	if err != nil {
		return 0, err
	}
	defer l.Close()
	for _, r := range l.records {
		if _, err := load([]record{*r}); err != nil {
			report(r.segment.name, fmt.Errorf("entry %d: %w", r.Index, err))
		}
		var copies [dataOffset]byte
		if _, err := r.segment.file.ReadAt(copies[:], r.offset); err != nil {
			return 0, err
		}
		if !bytes.Equal(copies[:headerSlot], copies[headerSlot:]) {
			report(r.segment.name, fmt.Errorf("entry %d: one of the two copies of its header is bad", r.Index))
		}
	}
	return len(l.records), l.inspectEnd(report)
}

// inspectEnd looks for a stored record which says that the log was final beyond
// where it now ends.
func (l *Log) inspectEnd(report disk.Report) error {
	for _, s := range l.segments {
		records, err := (&segment{name: s.name, salt: s.salt, file: s.file, size: s.size}).scan()
		if err != nil {
			return err
		}
		for _, r := range records {
			if r.marked > l.Last().Index {
				report(s.name, fmt.Errorf("the log breaks off after entry %d, but reached at least %d: %w", l.Last().Index, r.marked, disk.ErrCorrupt))
				return nil
			}
		}
	}
	return nil
}
