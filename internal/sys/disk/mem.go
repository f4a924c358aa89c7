package disk

import (
	"errors"
	"io/fs"
	"maps"
	"path"
	"slices"
	"sync"
)

// Mem is a file system in memory that models what the package comment allows a
// real one to do. Its behaviour, crashes included, depends only on the order of
// the operations on each file and name, not on how those on different files
// interleave. Space that was never written takes no memory.
type Mem struct {
	mu      sync.Mutex
	dirs    map[string]bool
	files   map[string]*inode // as programs see them
	durable map[string]*inode // as of each directory's last sync
	pending []dirChange       // the difference, oldest first
	boot    int               // files opened in an earlier boot are closed
	free    int64
	hook    Hook
	failing func(name string, offset int64) bool // see FailReads
}

// dirChange binds name to node, or removes it if node is nil. A rename also
// removes from.
type dirChange struct {
	name, from string
	node       *inode
}

func (c dirChange) apply(files map[string]*inode) {
	delete(files, c.from)
	if c.node == nil {
		delete(files, c.name)
	} else {
		files[c.name] = c.node
	}
}

const memFree = 1 << 40

// NewMem returns an empty file system.
func NewMem() *Mem {
	return &Mem{
		dirs:    map[string]bool{".": true},
		files:   map[string]*inode{},
		durable: map[string]*inode{},
		free:    memFree,
	}
}

func pathError(op Op, name string, err error) error {
	if err == nil {
		return nil
	}
	return &fs.PathError{Op: string(op), Path: name, Err: err}
}

// do runs one operation under the lock, subject to the hook.
func (m *Mem) do(op Op, name string, run func() error) error {
	injected := m.inject(op, name)
	if injected != nil && !errors.Is(injected, ErrAfterEffect) {
		return pathError(op, name, injected)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if err := run(); err != nil {
		return pathError(op, name, err)
	}
	return pathError(op, name, injected)
}

func (m *Mem) change(c dirChange) {
	c.apply(m.files)
	m.pending = append(m.pending, c)
}

// Create implements FS.
func (m *Mem) Create(name string) (File, error) { return m.open(OpCreate, name, false) }

// Open implements FS.
func (m *Mem) Open(name string) (File, error) { return m.open(OpOpen, name, false) }

// CreateDirect implements FS. The file refuses unaligned reads and writes.
func (m *Mem) CreateDirect(name string) (File, error) { return m.open(OpCreate, name, true) }

// OpenDirect implements FS. The file refuses unaligned reads and writes.
func (m *Mem) OpenDirect(name string) (File, error) { return m.open(OpOpen, name, true) }

func (m *Mem) open(op Op, name string, direct bool) (File, error) {
	name = path.Clean(name)
	f := &memFile{fs: m, name: name, direct: direct}
	err := m.do(op, name, func() error {
		f.node, f.boot = m.files[name], m.boot
		switch {
		case f.node != nil && op == OpCreate:
			f.node.truncate(0)
		case f.node != nil:
		case m.dirs[name]:
			return fs.ErrInvalid
		case op == OpOpen || !m.dirs[path.Dir(name)]:
			return fs.ErrNotExist
		case m.free == 0:
			return ErrFull
		default:
			f.node = &inode{}
			m.change(dirChange{name: name, node: f.node})
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return f, nil
}

// Rename implements FS.
func (m *Mem) Rename(from, to string) error {
	from, to = path.Clean(from), path.Clean(to)
	return m.do(OpRename, from, func() error {
		if m.files[from] == nil {
			return fs.ErrNotExist
		}
		if path.Dir(from) != path.Dir(to) || m.dirs[to] {
			return fs.ErrInvalid
		}
		m.change(dirChange{name: to, from: from, node: m.files[from]})
		return nil
	})
}

// Remove implements FS, for files only.
func (m *Mem) Remove(name string) error {
	name = path.Clean(name)
	return m.do(OpRemove, name, func() error {
		if m.files[name] == nil {
			return fs.ErrNotExist
		}
		m.change(dirChange{name: name})
		return nil
	})
}

// List implements FS.
func (m *Mem) List(dir string) (names []string, err error) {
	dir = path.Clean(dir)
	err = m.do(OpList, dir, func() error {
		if !m.dirs[dir] {
			return fs.ErrNotExist
		}
		for _, name := range slices.AppendSeq(slices.Collect(maps.Keys(m.files)), maps.Keys(m.dirs)) {
			if name != dir && path.Dir(name) == dir {
				names = append(names, path.Base(name))
			}
		}
		return nil
	})
	slices.Sort(names)
	return names, err
}

// MkdirAll implements FS.
func (m *Mem) MkdirAll(dir string) error {
	dir = path.Clean(dir)
	return m.do(OpMkdir, dir, func() error {
		for d := dir; !m.dirs[d]; d = path.Dir(d) {
			if m.files[d] != nil {
				return fs.ErrExist
			}
			m.dirs[d] = true
		}
		return nil
	})
}

// SyncDir implements FS.
func (m *Mem) SyncDir(dir string) error {
	dir = path.Clean(dir)
	return m.do(OpSyncDir, dir, func() error {
		if !m.dirs[dir] {
			return fs.ErrNotExist
		}
		m.pending = slices.DeleteFunc(m.pending, func(c dirChange) bool {
			if path.Dir(c.name) != dir {
				return false
			}
			c.apply(m.durable)
			return true
		})
		return nil
	})
}

// Free implements FS. It returns what SetFree set.
func (m *Mem) Free() (int64, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.free, nil
}
