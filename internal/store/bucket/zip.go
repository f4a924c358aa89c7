package bucket

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/internal/sys/sudo"
)

// The seventh release moved a folder's small objects into a zip. Those are still read, and never written or deleted.
// An object is its loose file, or else its mended one, or else the zip's member.
const (
	zipName = "pack.zip"
	// mendedSuffix ends the name under which that release replaced a member.
	mendedSuffix = ".mended"
)

// IsZipped reports whether a folder has a zip. Delete frees none of its members.
func IsZipped(ctx context.Context, b Bucket, dir string) (bool, error) {
	outer, f, is := folderOf(b)
	if !is {
		return false, nil
	}
	return read(ctx, outer, func(context.Context) (bool, error) {
		_, err := os.Stat(f.path(path.Join(dir, zipName)))
		if errors.Is(err, fs.ErrNotExist) {
			return false, nil
		}
		return err == nil, err
	})
}

// DamagedZip returns the name of a folder's zip if either of its two indexes is damaged. Readers get past that, until the other is too.
func DamagedZip(ctx context.Context, b Bucket, dir string) (string, error) {
	outer, f, is := folderOf(b)
	if !is {
		return "", nil
	}
	return read(ctx, outer, func(context.Context) (string, error) {
		name := path.Join(dir, zipName)
		file, err := sudo.Open(f.path(name))
		if errors.Is(err, fs.ErrNotExist) {
			return "", nil
		}
		if err != nil {
			return "", err
		}
		defer file.Close()
		info, err := file.Stat()
		if err != nil {
			return "", err
		}
		central, sound := readCentralIndex(file, info.Size())
		local, err := walkLocalHeaders(file, info.Size())
		if err != nil && !disk.IsMediaError(err) || sound && slices.Equal(central, local) {
			return "", err
		}
		return name, nil
	})
}

// requireUnzipped fails unless a name is surely not taken in its folder's zip.
func (f folder) requireUnzipped(name string) error {
	p := f.openZip(path.Dir(name))
	defer p.close()
	_, err := p.find(path.Base(name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return cmp.Or(err, fmt.Errorf("%w in its folder's %s", fs.ErrExist, zipName))
}

// readZipped reads an object that has no loose file.
func (f folder) readZipped(name string, offset, limit int) ([]byte, error) {
	if data, err := f.readLooseAt(name+mendedSuffix, offset, limit); !errors.Is(err, fs.ErrNotExist) {
		return data, err
	}
	p := f.openZip(path.Dir(name))
	defer p.close()
	member, err := p.find(path.Base(name))
	if err != nil {
		return nil, err
	}
	return readPart(member, member.Size(), offset, limit)
}

// withZipped turns a listing of files into one of objects.
// Of a lost zip it lists only the members that were found, or nothing in its folder could be mended.
func (f folder) withZipped(dir string, entries []Entry) ([]Entry, error) {
	p := f.openZip(dir)
	defer p.close()
	if p.unread != nil && !errors.Is(p.unread, ErrLostZip) {
		return nil, p.unread
	}
	for i := range entries {
		entries[i].Name = strings.TrimSuffix(entries[i].Name, mendedSuffix)
	}
	entries = append(entries, p.members...)
	slices.SortStableFunc(entries, func(a, b Entry) int { return strings.Compare(a.Name, b.Name) })
	return slices.CompactFunc(entries, func(a, b Entry) bool { return a.Name == b.Name }), nil
}

// A bucket shows a bad sector and a passing fault by the same error. So a file counts as lost only after
// it has failed BadSectorAfter times in a row, while the Label could be read. RereadAfter spaces those reads.
const BadSectorAfter, RereadAfter = 6, 700 * time.Millisecond

// ErrLostZip is about an object that may be in a zip which is lost in that way. It is not known to be missing.
var ErrLostZip = errors.New("its folder's " + zipName + " keeps failing to be read")

// lostZips has their paths, so that each costs that wait only once.
var lostZips sync.Map

// openZip is patient with a zip that cannot be read. It is tried again each time, and never removed, as it may come back.
func (f folder) openZip(dir string) zipFile {
	file := f.path(path.Join(dir, zipName))
	_, wasLost := lostZips.Load(file)
	for try := 1; ; try++ {
		p := openZip(file)
		if !disk.IsMediaError(p.unread) && !errors.Is(p.unread, syscall.EISDIR) {
			lostZips.Delete(file)
			return p
		}
		if _, err := f.readLoose(Label, 1); err != nil {
			return p
		}
		if wasLost || try == BadSectorAfter {
			lostZips.Store(file, true)
			p.unread = fmt.Errorf("%w: %w", ErrLostZip, p.unread)
			return p
		}
		p.close()
		time.Sleep(RereadAfter)
	}
}
