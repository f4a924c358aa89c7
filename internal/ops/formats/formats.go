// Package formats has the one table of stored formats, and moves a data folder from each to the next.
//
// A new program keeps writing the format that it finds, so that the old one can take over
// again. A store therefore writes a new form only once loop.Env.Format has reached the format that
// adds it, which is after `keelstone upgrade finish`.
package formats

import (
	"errors"
	"fmt"
	"io/fs"
	"strconv"
	"strings"

	"keelstone.example/keelstone/internal/sys/disk"
)

// markPrefix starts the name of the empty file that gives a data folder's format, such as format.8.
// A name has no bytes to damage, and takes no room on a full disk.
const markPrefix = "format."

// begunSuffix ends that name during a migration, which must shut out earlier programs from its first step.
const begunSuffix = ".begun"

// ErrLater means that this program must not open a data folder.
var ErrLater = errors.New("the data is from a later release")

// ErrUnmarked means that the data needed no migration, and that the folder could not be made to name its format.
var ErrUnmarked = errors.New("cannot name the format in the data folder")

// Oldest is the lowest format that this program can keep data in.
func Oldest() int { return oldest }

// Newest is the highest format that this program knows.
func Newest() int { return table[len(table)-1].Number }

// Of returns the format that a data folder names, or 0. It fails if that is later than this program knows.
func Of(data disk.FS) (format int, err error) {
	names, err := data.List(".")
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return 0, err
	}
	for _, name := range names {
		if digits, marked := strings.CutPrefix(name, markPrefix); marked {
			digits, begun := strings.CutSuffix(digits, begunSuffix)
			number, _ := strconv.Atoi(digits) // anything else is no mark
			if number > Newest() {
				return number, fmt.Errorf("%w: it is in format %d, and this program reads up to %d", ErrLater, number, Newest())
			}
			if !begun {
				format = max(format, number)
			}
		}
	}
	return format, nil
}

// Raise brings a data folder up to a format, unless it is there already. Nothing else may have the folder open.
func Raise(data disk.FS, to int) error {
	from, err := Of(data)
	for _, format := range table {
		if err == nil && max(from+1, oldest) <= format.Number && format.Number <= to {
			err = format.enter(data)
		}
	}
	return err
}

func (f Format) enter(data disk.FS) error {
	name := markPrefix + strconv.Itoa(f.Number)
	mark, err := data.Create(name + begunSuffix)
	if err == nil {
		err = errors.Join(mark.Sync(), mark.Close(), data.SyncDir("."))
	}
	for _, migrate := range f.Migrations {
		if err == nil {
			err = migrate(data)
		}
	}
	if err == nil {
		err = errors.Join(data.Rename(name+begunSuffix, name), data.SyncDir("."))
	}
	switch {
	case err == nil:
		return nil
	case f.Number == Oldest() && len(f.Migrations) == 0:
		return fmt.Errorf("%w: %w", ErrUnmarked, err)
	}
	return fmt.Errorf("migrate the data to format %d: %w", f.Number, err)
}
