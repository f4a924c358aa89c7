package bucket

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/internal/sys/sudo"
)

// folder is a bucket whose objects are the files under a root, and the members of their zips.
//
// A root that is missing or has no Label is most likely a network share that is
// not mounted, and objects written there would be lost with the machine. So it
// never makes the root, and where there is no Label it writes nothing else, and calls nothing else missing.
type folder string

// folderOf returns the folder that Open or OpenDeleter has made a bucket of, if it is one.
func folderOf(b Bucket) (outer bounded, f folder, is bool) {
	if deleter, is := b.(boundedDeleter); is {
		b = deleter.bounded
	}
	outer, _ = b.(bounded)
	f, is = outer.Bucket.(folder)
	return outer, f, is
}

// FolderDeleter returns the same bucket as a Deleter if it is a folder, where whoever may write may also delete. Otherwise it returns nil.
func FolderDeleter(b Bucket) Deleter {
	if outer, _, is := folderOf(b); is {
		return boundedDeleter{outer}
	}
	return nil
}

func (f folder) path(name string) string { return filepath.Join(string(f), filepath.FromSlash(name)) }

// explain tells a missing root or Label, which is an outage, from a missing object.
func (f folder) explain(name string, err error) error {
	if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if name != Label {
		return cmp.Or(f.checkLabel(), err)
	}
	if _, rootErr := os.Stat(string(f)); rootErr != nil {
		return fmt.Errorf("the folder %s does not exist on this machine: make or mount it", string(f))
	}
	return err
}

// checkLabel's error does not match fs.ErrNotExist.
func (f folder) checkLabel() error {
	if _, err := os.Stat(f.path(Label)); err != nil {
		return fmt.Errorf("the folder %s holds no archive on this machine, so mount it: %s", string(f), f.explain(Label, err).Error())
	}
	return nil
}

func (f folder) Create(_ context.Context, name string, data []byte) error {
	if err := f.requireUnzipped(name); err != nil {
		return err
	}
	return f.put(name, data, disk.CreatePath)
}

func (f folder) Replace(_ context.Context, name string, data []byte) error {
	return f.put(name, data, disk.ReplacePath)
}

func (f folder) put(name string, data []byte, write func(string, fs.FileMode, func(io.Writer) error) error) error {
	if err := f.checkLabel(); err != nil && name != Label {
		return err
	}
	if err := f.makeFolder(path.Dir(name)); err != nil {
		return f.explain(name, err)
	}
	err := write(f.path(name), fileMode, func(w io.Writer) error {
		_, err := w.Write(data)
		return err
	})
	if err == nil {
		f.share(name, fileMode)
	}
	if err == nil && path.Base(name) == Pack {
		f.dropCache(name)
	}
	return f.explain(name, err)
}

// dropCache has the next reader of a file see what the disk has kept, and not what was written.
func (f folder) dropCache(name string) {
	if file, err := disk.OS(string(f)).Open(name); err == nil {
		file.DropCache()
		_ = file.Close() // it was not written
	}
}

const fileMode = 0o640

// share undoes the umask, since the nodes and the operator may be different users of one group.
// What root makes goes to the folder's owner, who could not read it otherwise.
func (f folder) share(name string, mode fs.FileMode) {
	_ = sudo.Share(f.path(name), mode) // some shares have no modes
}

// makeFolder durably makes a folder under the root, and those above it.
func (f folder) makeFolder(name string) error {
	_, err := os.Stat(f.path(name))
	if name == "." || !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := f.makeFolder(path.Dir(name)); err != nil {
		return err
	}
	err = sudo.Mkdir(f.path(name), 0o750)
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	if root, err := os.Stat(string(f)); err == nil {
		f.share(name, 0o750|root.Mode()&(0o070|fs.ModeSetgid))
	}
	return disk.OS(string(f)).SyncDir(path.Dir(name))
}

func (f folder) Read(ctx context.Context, name string, limit int) ([]byte, error) {
	return f.ReadAt(ctx, name, 0, limit)
}

func (f folder) ReadAt(_ context.Context, name string, offset, limit int) ([]byte, error) {
	data, err := f.readLooseAt(name, offset, limit)
	if errors.Is(err, fs.ErrNotExist) {
		if data, err := f.readZipped(name, offset, limit); !errors.Is(err, fs.ErrNotExist) {
			return data, err
		}
	}
	return data, f.explain(name, err)
}

func (f folder) readLoose(name string, limit int) ([]byte, error) {
	return f.readLooseAt(name, 0, limit)
}

func (f folder) readLooseAt(name string, offset, limit int) ([]byte, error) {
	file, err := sudo.Open(f.path(name))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	return readPart(file, info.Size(), offset, limit)
}

func readPart(r io.ReaderAt, size int64, offset, limit int) ([]byte, error) {
	rest := max(0, size-int64(offset))
	return readStart(io.NewSectionReader(r, int64(offset), rest), rest, limit)
}

func readStart(r io.Reader, size int64, limit int) ([]byte, error) {
	data := make([]byte, min(size, int64(limit)))
	_, err := io.ReadFull(r, data)
	return data, err
}

func (f folder) List(_ context.Context, name string) ([]Entry, error) {
	entries, err := f.listLoose(name)
	if err == nil {
		entries, err = f.withZipped(name, entries)
	}
	if err == nil && len(entries) == 0 {
		return nil, f.checkLabel()
	}
	return entries, err
}

// listLoose reads the folder twice. A file system lists in any order, so one reading
// could miss both a file that is deleted and the one that was made in its place.
func (f folder) listLoose(name string) ([]Entry, error) {
	entries := map[string]Entry{}
	for range 2 {
		if err := f.addEntries(name, entries); err != nil {
			return nil, err
		}
	}
	return slices.SortedFunc(maps.Values(entries), byName), nil
}

func (f folder) addEntries(name string, entries map[string]Entry) error {
	found, err := os.ReadDir(f.path(name))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, e := range found {
		if _, known := entries[e.Name()]; known || strings.HasSuffix(e.Name(), disk.TempSuffix) || e.Name() == zipName {
			continue
		}
		switch info, err := e.Info(); {
		case err == nil:
			entries[e.Name()] = Entry{e.Name(), info.Size()}
		case !errors.Is(err, fs.ErrNotExist): // or else it has just been pruned
			return err
		}
	}
	return nil
}

// Delete first secures the folder's Pack, which another process may just have put there, or a tool have copied.
// It also removes the folders that it leaves empty, which S3 would no longer list.
func (f folder) Delete(_ context.Context, dir string, names []string) error {
	for _, err := range []error{f.secure(path.Join(dir, Pack)), f.explain(dir, disk.OS(string(f)).SyncDir(dir))} {
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	for _, name := range names {
		if err := sudo.Remove(f.path(path.Join(dir, name))); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	for dir != "." && f.removeIfEmpty(dir) {
		dir = path.Dir(dir)
	}
	return nil
}

// removeIfEmpty leaves a link to a folder elsewhere, which could be removed however much that holds.
func (f folder) removeIfEmpty(dir string) bool {
	info, err := os.Lstat(f.path(dir))
	return err == nil && info.IsDir() && sudo.Remove(f.path(dir)) == nil
}

// secure syncs a file, and shares it in case its writer was killed before it could.
func (f folder) secure(name string) error {
	file, err := sudo.Open(f.path(name))
	if err != nil {
		return err
	}
	defer file.Close()
	f.share(name, fileMode)
	return file.Sync()
}
