package kept

import (
	"errors"
	"fmt"
	"io"
	"io/fs"

	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/sys/disk"
)

// Inspect checks the checksum of every kept record, and that no file has lost what was synced to it.
// A last record that is cut short beyond that is no damage: a kill leaves one.
func Inspect(files disk.FS, report disk.Report) {
	names, err := listFiles(files)
	if err != nil {
		report(Dir, err)
	}
	for _, name := range names {
		f, of, ok := parseName(name)
		if !ok {
			continue
		}
		_, err := checkSize(files, f.name)
		if err == nil {
			err = inspectFile(files, f.name, of != roundSeries)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			report(f.name, err)
		}
	}
}

// inspectFile takes a record that runs past the end for a torn one only if nothing can be made of what is there.
// Otherwise its length is wrong.
func inspectFile(files disk.FS, name string, ofSpends bool) error {
	offset, err := firstFault(files, name, ofSpends)
	if errors.Is(err, disk.ErrTorn) {
		var data []byte
		if data, err = readWhole(files, name); err == nil && int64(len(salvage(data, ofSpends))) > offset {
			err = fmt.Errorf("a record has a wrong length: %w", disk.ErrCorrupt)
		}
	}
	if err != nil {
		return fmt.Errorf("at byte %d: %w", offset, err)
	}
	return nil
}

// firstFault reads a file of rounds, or one in which each head is followed by its spends.
func firstFault(files disk.FS, name string, ofSpends bool) (offset int64, err error) {
	f, err := files.Open(name)
	if err != nil {
		return 0, err
	}
	defer f.Close()
	defer f.DropCache()
	size, err := f.Size()
	for limit, n := maxRound, 0; err == nil && offset < size; n++ {
		isHead := ofSpends && n%2 == 0
		if isHead {
			limit = maxHead
		}
		var record []byte
		record, err = disk.ReadRecordAt(f, offset, limit)
		if errors.Is(err, io.EOF) && size-offset < disk.RecordHeader { // a length starts with zeros
			err = disk.ErrTorn
		} else if errors.Is(err, io.EOF) {
			err = fmt.Errorf("zeros in place of a record: %w", disk.ErrCorrupt)
		}
		if err == nil && isHead {
			var h head
			err = wire.Unpack(headVersion, record, &h)
			limit = h.Size
		}
		if err == nil {
			offset += disk.RecordHeader + int64(len(record))
		}
	}
	return offset, err
}
