package disk

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"slices"
)

// Report takes what an offline inspection finds wrong with the named file, or
// why it could not look: see CannotTell.
type Report func(file string, problem error)

// CannotTell reports whether err is a failure to open or read a file, which says nothing of its contents.
func CannotTell(err error) bool {
	_, refused := errors.AsType[*fs.PathError](err)
	return refused && !errors.Is(err, fs.ErrNotExist) || errors.Is(err, ErrUnreadable)
}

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
	contents, err := ReadAll(c.file)
	if err != nil {
		report(name, err)
		return value
	}
	if c.cutShort {
		report(name, fmt.Errorf("it is cut short, and the node will write it again from a copy that is left: %w", ErrCorrupt))
		return value
	}
	for i := range CellCopies {
		// Earlier releases left a new cell's second slot blank.
		if payload, intact, _ := readCopy(copyAt(contents, c.copySize, i)); !intact || payload == nil && c.stamped {
			report(name, fmt.Errorf("copy %d of %d is bad, and the node will correct it or use another: %w", i+1, CellCopies, ErrCorrupt))
		}
	}
	return value
}

// InspectFile returns what WriteFile stored, or nil if it is lost or does not
// exist. Unlike ReadFile, it reports damage that can be corrected.
func InspectFile(files FS, name string, report Report) []byte {
	data, contents, err := readFile(files, name)
	switch {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		report(name, err)
	case !slices.ContainsFunc([][]byte{fileContents(data), appendProtected(nil, protectedVersion, data), AppendRecord(nil, data)}, func(sound []byte) bool {
		return bytes.Equal(contents, sound)
	}):
		report(name, fmt.Errorf("some bytes are bad, and the node will correct them: %w", ErrCorrupt))
	}
	return data
}
