package bucket

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"

	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/internal/sys/sudo"
)

// folder is a bucket whose objects are the files under a root, and the members of their packs.
//
// A root that is missing or has no Label is most likely a network share that is
// not mounted, and objects written there would be lost with the machine. So it
// never makes the root, and where there is no Label it writes nothing else, and calls nothing else missing.
type folder string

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
	return f.put(name, data, disk.CreatePath)
}

func (f folder) Replace(_ context.Context, name string, data []byte) error {
	err := f.put(name, data, disk.ReplacePath)
	if !errors.Is(err, errPacked) && !errors.Is(err, ErrLostPack) {
		return err
	}
	if err := f.put(name+mendedSuffix, data, disk.ReplacePath); err != nil {
		return err
	}
	return cmp.Or(f.remove(name), disk.OS(string(f)).SyncDir(path.Dir(name)))
}

func (f folder) put(name string, data []byte, write func(string, fs.FileMode, func(io.Writer) error) error) error {
	if err := f.checkLabel(); err != nil && name != Label {
		return err
	}
	if err := f.makeFolder(path.Dir(name)); err != nil {
		return f.explain(name, err)
	}
	err := write(f.path(name), fileMode, func(w io.Writer) error {
		if err := f.requireUnpacked(name); err != nil { // only now that the temporary file exists: see Pack
			return err
		}
		_, err := w.Write(data)
		return err
	})
	if err == nil {
		f.share(name, fileMode)
	}
	return f.explain(name, err)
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

func (f folder) Read(_ context.Context, name string, limit int) ([]byte, error) {
	data, err := f.readLoose(name, limit)
	if errors.Is(err, fs.ErrNotExist) {
		if data, err := f.readPacked(name, limit); !errors.Is(err, fs.ErrNotExist) {
			return data, err
		}
	}
	return data, f.explain(name, err)
}

func (f folder) readLoose(name string, limit int) ([]byte, error) {
	file, err := sudo.Open(f.path(name))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	return readStart(file, info.Size(), limit)
}

func readStart(r io.Reader, size int64, limit int) ([]byte, error) {
	data := make([]byte, min(size, int64(limit)))
	_, err := io.ReadFull(r, data)
	return data, err
}

func (f folder) List(_ context.Context, name string) ([]Entry, error) {
	entries, err := f.listLoose(name)
	if err == nil {
		entries, err = f.withPacked(name, entries)
	}
	if err == nil && len(entries) == 0 {
		return nil, f.checkLabel()
	}
	return entries, err
}

func (f folder) listLoose(name string) ([]Entry, error) {
	found, err := os.ReadDir(f.path(name))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var entries []Entry
	for _, e := range found {
		if strings.HasSuffix(e.Name(), disk.TempSuffix) || e.Name() == packName {
			continue
		}
		info, err := e.Info()
		if errors.Is(err, fs.ErrNotExist) && f.hasPack(name) { // it has just been packed
			continue
		}
		if err != nil {
			return nil, err
		}
		entries = append(entries, Entry{e.Name(), info.Size()})
	}
	return entries, nil
}
