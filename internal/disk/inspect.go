package disk

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
)

// Report takes what an offline inspection finds wrong with the named file.
type Report func(file string, problem error)

// InspectCell returns a cell's value, or nil if it has none or does not exist.
// Unlike OpenCell, it reports a bad copy even when another is good.
func InspectCell(files FS, name string, report Report) []byte {
	c, value, err := openCell(files, name)
	if err != nil {
		if !errors.Is(err, fs.ErrNotExist) {
			report(name, err)
		}
		return nil
	}
	defer c.Close()
	for i := range cellSlots * CellCopies {
		_, err := ReadRecordAt(c.file, int64(i*c.copySize), c.copySize)
		if err != nil && !errors.Is(err, io.EOF) {
			report(name, fmt.Errorf("copy %d of %d is bad, and the node will use another: %w", i+1, cellSlots*CellCopies, err))
		}
	}
	return value
}
