package bucket

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"

	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/internal/sys/sudo"
)

// A file system has only so many files, so a folder's small objects can be moved into one, its pack. That is
// created once, and its members never change. An object is its loose file, or else its mended one, or else the pack's member.
const (
	packName = "pack.zip"
	// mendedSuffix ends the name of what replaces a member. Under the member's own, a packer might delete it.
	mendedSuffix = ".mended"
	// maxPacked is the most bytes that ext4 has for each inode by default. Larger files use up its bytes first.
	maxPacked = 64 << 10
)

var errPacked = fmt.Errorf("%w in its folder's pack", fs.ErrExist)

// Packer is a bucket in which many small objects cost more than their bytes.
type Packer interface {
	// Pack makes the objects in a folder take less room. Nothing changes for readers or writers, and any number
	// may pack at once. Objects that come after a folder's first packing gain nothing. It also mends the pack's index.
	Pack(ctx context.Context, folder string) error
	// IsPacked reports whether a folder has a pack. Delete frees none of its members.
	IsPacked(ctx context.Context, folder string) (bool, error)
}

func (b bounded) IsPacked(ctx context.Context, folder string) (bool, error) {
	packer, is := b.Bucket.(Packer)
	if !is {
		return false, nil
	}
	return read(ctx, b, func(ctx context.Context) (bool, error) { return packer.IsPacked(ctx, folder) })
}

func (f folder) IsPacked(_ context.Context, dir string) (bool, error) { return f.hasPack(dir), nil }

func (b bounded) Pack(ctx context.Context, folder string) error {
	packer, is := b.Bucket.(Packer)
	if !is {
		return nil
	}
	return b.write(ctx, func(ctx context.Context) error { return packer.Pack(ctx, folder) })
}

// Pack deletes a loose file only once the pack is durable, and has been read back with the same bytes.
//
// That frees the file's name, which no writer may then take. A writer looks into the pack after it has made its
// temporary file, and a packer deletes those after it has made the pack. So a writer that saw no pack, however
// long ago, has either finished before the comparison or lost its file.
func (f folder) Pack(_ context.Context, dir string) error {
	return errors.Join(f.mendIndex(dir), f.packLoose(dir))
}

func (f folder) packLoose(dir string) error {
	loose, err := f.listLoose(dir)
	if err != nil {
		return err
	}
	var small []string
	for _, e := range loose {
		if e.Size <= maxPacked && !strings.Contains(e.Name, ".") {
			small = append(small, e.Name)
		}
	}
	if len(small) < 2 {
		return nil
	}
	if err := f.createPack(dir, small); err != nil && !f.hasPack(dir) {
		return err
	}
	p := f.openPack(dir)
	defer p.close()
	if len(p.members) == 0 {
		return p.unread
	}
	if err := cmp.Or(p.file.Sync(), disk.OS(string(f)).SyncDir(dir)); err != nil { // it may be another's, or a copy
		return err
	}
	if err := f.removeTemporary(dir); err != nil {
		return err
	}
	for _, name := range small {
		if f.isPackedAsItIs(p, dir, name) {
			if err := f.remove(path.Join(dir, name)); err != nil {
				return err
			}
		}
	}
	return nil
}

// createPack leaves out what cannot be read, which stays loose.
func (f folder) createPack(dir string, names []string) error {
	if err := f.checkLabel(); err != nil {
		return err
	}
	name := path.Join(dir, packName)
	err := disk.CreatePath(f.path(name), fileMode, func(w io.Writer) error {
		return writePack(w, names, func(member string) ([]byte, bool) {
			data, err := f.readLoose(path.Join(dir, member), maxPacked+1)
			return data, err == nil && len(data) <= maxPacked
		})
	})
	f.share(name, fileMode) // also if a packer was killed before it could
	return err
}

func (f folder) isPackedAsItIs(p pack, dir, name string) bool {
	member, err := p.find(name)
	if err != nil {
		return false
	}
	packed, packedErr := readStart(member, member.Size(), maxPacked)
	loose, looseErr := f.readLoose(path.Join(dir, name), maxPacked+1)
	return packedErr == nil && looseErr == nil && bytes.Equal(packed, loose)
}

func (f folder) removeTemporary(dir string) error {
	found, err := os.ReadDir(f.path(dir))
	for _, e := range found {
		if strings.HasSuffix(e.Name(), disk.TempSuffix) {
			err = cmp.Or(err, f.remove(path.Join(dir, e.Name())))
		}
	}
	return err
}

func (f folder) remove(name string) error {
	if err := sudo.Remove(f.path(name)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (f folder) hasPack(dir string) bool {
	_, err := os.Stat(f.path(path.Join(dir, packName)))
	return err == nil
}

func (f folder) requireUnpacked(name string) error {
	if strings.HasSuffix(name, mendedSuffix) {
		return nil
	}
	p := f.openPack(path.Dir(name))
	defer p.close()
	_, err := p.find(path.Base(name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return cmp.Or(err, errPacked)
}

// readPacked reads an object that has no loose file.
func (f folder) readPacked(name string, offset, limit int) ([]byte, error) {
	if data, err := f.readLooseAt(name+mendedSuffix, offset, limit); !errors.Is(err, fs.ErrNotExist) {
		return data, err
	}
	p := f.openPack(path.Dir(name))
	defer p.close()
	member, err := p.find(path.Base(name))
	if err != nil {
		return nil, err
	}
	return readPart(member, member.Size(), offset, limit)
}

// withPacked turns a listing of files into one of objects. It must come second, as files are deleted after they are packed.
// Of a lost pack it lists only the members that were found, or nothing in its folder could be mended.
func (f folder) withPacked(dir string, entries []Entry) ([]Entry, error) {
	p := f.openPack(dir)
	defer p.close()
	if p.unread != nil && !errors.Is(p.unread, ErrLostPack) {
		return nil, p.unread
	}
	for i := range entries {
		entries[i].Name = strings.TrimSuffix(entries[i].Name, mendedSuffix)
	}
	entries = append(entries, p.members...)
	slices.SortStableFunc(entries, func(a, b Entry) int { return strings.Compare(a.Name, b.Name) })
	return slices.CompactFunc(entries, func(a, b Entry) bool { return a.Name == b.Name }), nil
}

// Zips reports whether Open made a bucket of a folder.
func Zips(b Bucket) bool {
	outer, _ := b.(bounded)
	_, is := outer.Bucket.(folder)
	return is
}
