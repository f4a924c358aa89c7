package disk

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
)

// Op names a kind of operation on a Mem.
type Op string

// The operations that a Hook sees.
const (
	OpOpen    Op = "open"
	OpRead    Op = "read"
	OpList    Op = "list"
	OpSize    Op = "size"
	OpCreate  Op = "create"
	OpWrite   Op = "write"
	OpResize  Op = "resize"
	OpSync    Op = "sync"
	OpSyncDir Op = "syncdir"
	OpRename  Op = "rename"
	OpRemove  Op = "remove"
	OpMkdir   Op = "mkdir"
)

// Mutates reports whether the operation changes what is stored.
func (op Op) Mutates() bool { return op != OpOpen && op != OpRead && op != OpList && op != OpSize }

// A Hook runs before each operation, on the caller's goroutine, and may call
// the Mem's methods. An error fails the operation, which then has no effect,
// except that a failed Sync loses the file's unsynced writes.
type Hook func(op Op, name string) error

// Errors for a Hook to return.
var (
	// ErrInjected is an ordinary failure.
	ErrInjected = errors.New("injected I/O error")
	// ErrAfterEffect lets the operation take effect, and then fails it.
	ErrAfterEffect = fmt.Errorf("%w, after the operation took effect", ErrInjected)
)

// SetHook replaces the hook. Nil removes it.
func (m *Mem) SetHook(hook Hook) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.hook = hook
}

func (m *Mem) inject(op Op, name string) error {
	m.mu.Lock()
	hook := m.hook
	m.mu.Unlock()
	if hook == nil {
		return nil
	}
	return hook(op, name)
}

// FailSyncs installs a hook that fails every sync, or removes the hook.
func (m *Mem) FailSyncs(fail bool) {
	if !fail {
		m.SetHook(nil)
		return
	}
	m.SetHook(func(op Op, _ string) error {
		if op == OpSync || op == OpSyncDir {
			return ErrInjected
		}
		return nil
	})
}

// SetFree sets what Free reports; writing does not lower it. At zero the disk
// is full: making or growing a file fails with ErrFull, and overwriting works.
func (m *Mem) SetFree(bytes int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.free = bytes
}

// SetFull fills the disk, or gives it ample room again.
func (m *Mem) SetFull(full bool) {
	if full {
		m.SetFree(0)
	} else {
		m.SetFree(memFree)
	}
}

// Kill models the death of the process: open files are closed, and unsynced
// writes stay readable but are still lost by a later Crash.
func (m *Mem) Kill() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.boot++
}

// Crash models a power loss: open files are closed, and each unsynced write and
// directory change is kept, lost or torn as rng decides. A nil rng loses all.
func (m *Mem) Crash(rng *rand.Rand) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.boot++
	if rng != nil {
		m.keepSomeChanges(rng)
	}
	m.files, m.pending = maps.Clone(m.durable), nil
	for _, name := range slices.Sorted(maps.Keys(m.files)) {
		m.files[name].crash(rng)
	}
}

// keepSomeChanges makes durable a random prefix of the changes to each name.
func (m *Mem) keepSomeChanges(rng *rand.Rand) {
	changes := map[string]int{}
	for _, c := range m.pending {
		changes[c.name]++
	}
	for _, name := range slices.Sorted(maps.Keys(changes)) {
		changes[name] = rng.IntN(changes[name] + 1)
	}
	lost := map[string]bool{}
	for _, c := range m.pending {
		changes[c.name]--
		if changes[c.name] >= 0 && !lost[c.name] && !lost[c.from] {
			c.apply(m.durable)
			continue
		}
		lost[c.name] = true
		if c.from != "" {
			lost[c.from] = true
		}
	}
}

const sectorSize = 512

func (n *inode) crash(rng *rand.Rand) {
	if rng == nil || len(n.synced) == 0 && n.size == n.syncedSize {
		n.forget()
		return
	}
	switch rng.IntN(4) {
	case 0:
		n.forget()
	case 1: // everything reached the disk
	default:
		n.tear(rng)
	}
	n.sync()
}

func (n *inode) tear(rng *rand.Rand) {
	for _, i := range slices.Sorted(maps.Keys(n.synced)) {
		old, page := padded(n.synced[i], pageSize), padded(n.pages[i], pageSize)
		for at := 0; at < pageSize; at += sectorSize {
			if rng.IntN(3) == 0 {
				copy(page[at:at+sectorSize], old[at:])
			}
		}
		n.pages[i] = page
	}
	size := n.size
	if low, high := min(n.size, n.syncedSize), max(n.size, n.syncedSize); rng.IntN(2) == 0 {
		size = low + rng.Int64N(high-low+1)
	}
	n.truncate(size)
}

// Clone returns a backup: an independent, fully synced copy of what programs
// see now, with no faults set.
func (m *Mem) Clone() *Mem {
	m.mu.Lock()
	defer m.mu.Unlock()
	c := NewMem()
	c.dirs = maps.Clone(m.dirs)
	for name, n := range m.files {
		pages := make(map[int64][]byte, len(n.pages))
		for i, page := range n.pages {
			pages[i] = slices.Clone(page)
		}
		c.files[name] = &inode{pages: pages, size: n.size, syncedSize: n.size}
	}
	c.durable = maps.Clone(c.files)
	return c
}

// Files returns the sorted names of all files, in every directory.
func (m *Mem) Files() []string {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Sorted(maps.Keys(m.files))
}

// FlipBit inverts one stored bit of a file, counting from its start.
func (m *Mem) FlipBit(name string, bit int64) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	n := m.files[path.Clean(name)]
	if n == nil {
		return pathError("flip", name, fs.ErrNotExist)
	}
	if bit < 0 || bit/8 >= n.size {
		return pathError("flip", name, fs.ErrInvalid)
	}
	n.flip(bit)
	return nil
}

// FlipRandomBit inverts one of the bits ever written to the named file, so it
// does not waste itself on preallocated space. It reports whether there was one.
func (m *Mem) FlipRandomBit(name string, rng *rand.Rand) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	n := m.files[path.Clean(name)]
	bit, ok := n.randomBit(rng)
	if ok {
		n.flip(bit)
	}
	return ok
}

// SpoilSector makes reads of the sector at an offset in a file fail with EIO, until
// its page is written whole. A Clone does not have the fault.
func (m *Mem) SpoilSector(name string, offset int64) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	n := m.files[path.Clean(name)]
	if n == nil {
		return pathError("spoil", name, fs.ErrNotExist)
	}
	if offset < 0 || offset >= n.size {
		return pathError("spoil", name, fs.ErrInvalid)
	}
	n.bad = append(n.bad, offset/sectorSize*sectorSize)
	return nil
}

// FailReads makes reads fail with EIO for each block that failing chooses, until it is called
// again. Nil ends that. No stored byte changes. As on ext4, space that was never written still
// reads as zeros. So that a store can be tempted to destroy a block, one that is written whole
// reads again. failing must not call the Mem.
func (m *Mem) FailReads(failing func(name string, offset int64) bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.failing = failing
	for _, n := range m.files {
		n.rewritten = nil
		if failing != nil {
			n.rewritten = map[int64]bool{}
		}
	}
}

// readFails reports whether FailReads covers a byte from start up to end. It spares newer files.
func (m *Mem) readFails(name string, n *inode, start, end int64) bool {
	// A crash can bring back a file that had no name when the failures ended.
	for i := start / pageSize; m.failing != nil && n.rewritten != nil && i*pageSize < end; i++ {
		if len(n.pages[i]) > 0 && !n.rewritten[i] && m.failing(name, i*pageSize) {
			return true
		}
	}
	return false
}

// SpoilRandomSector is SpoilSector for one that FlipRandomBit might choose. It reports whether there was one.
func (m *Mem) SpoilRandomSector(name string, rng *rand.Rand) bool {
	m.mu.Lock()
	bit, ok := m.files[path.Clean(name)].randomBit(rng)
	m.mu.Unlock()
	return ok && m.SpoilSector(name, bit/8) == nil
}

func (n *inode) randomBit(rng *rand.Rand) (bit int64, ok bool) {
	if n == nil {
		return 0, false
	}
	written := slices.DeleteFunc(slices.Sorted(maps.Keys(n.pages)), func(i int64) bool { return len(n.pages[i]) == 0 })
	if len(written) == 0 {
		return 0, false
	}
	i := written[rng.IntN(len(written))]
	return 8*i*pageSize + rng.Int64N(8*int64(len(n.pages[i]))), true
}

func (n *inode) flip(bit int64) {
	i, at := bit/8/pageSize, int(bit/8%pageSize)
	flipped := func(page []byte) []byte {
		page = padded(page, at+1)
		page[at] ^= 1 << (bit % 8)
		return page
	}
	if n.pages == nil {
		n.pages = map[int64][]byte{}
	}
	n.pages[i] = flipped(n.pages[i])
	if old, dirty := n.synced[i]; dirty && bit/8 < n.syncedSize {
		n.synced[i] = flipped(old)
	}
}
