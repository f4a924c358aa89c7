package kept

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"

	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/sys/disk"
)

// Inspect checks the checksum of every kept record. A last one that is cut short is no damage: a kill leaves one.
func Inspect(files disk.FS, report disk.Report) {
	names, err := files.List(Dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		report(Dir, err)
	}
	for _, name := range names {
		if _, of, ok := parseName(name); ok {
			if err := inspectFile(files, path.Join(Dir, name), of != roundSeries); err != nil {
				report(path.Join(Dir, name), err)
			}
		}
	}
}

// inspectFile reads a file of rounds, or one in which each head is followed by its spends.
func inspectFile(files disk.FS, name string, ofSpends bool) error {
	f, err := files.Open(name)
	if err != nil {
		return err
	}
	defer f.Close()
	size, err := f.Size()
	if err != nil {
		return err
	}
	for offset, limit, n := int64(0), maxRound, 0; offset < size; n++ {
		isHead := ofSpends && n%2 == 0
		if isHead {
			limit = maxHead
		}
		record, err := disk.ReadRecordAt(f, offset, limit)
		if errors.Is(err, disk.ErrTorn) {
			return nil
		}
		if errors.Is(err, io.EOF) {
			err = fmt.Errorf("zeros in place of a record: %w", disk.ErrCorrupt)
		}
		if err == nil && isHead {
			var h head
			err = wire.Unpack(headVersion, record, &h)
			limit = h.Size
		}
		if err != nil {
			return fmt.Errorf("at byte %d: %w", offset, err)
		}
		offset += disk.RecordHeader + int64(len(record))
	}
	return nil
}
