package disk

import (
	"errors"
	"io"
	"io/fs"
	"slices"
	"syscall"
)

const pageSize, maxSpare = 4096, 32

// inode is a sparse file. A page that is missing or short reads as zeros.
type inode struct {
	pages      map[int64][]byte
	size       int64
	synced     map[int64][]byte // the durable contents of pages changed since the last sync
	syncedSize int64
	spare      [][]byte       // pages that a sync has replaced, whose memory the next writes take
	bad        []int64        // the offsets of sectors that cannot be read
	rewritten  map[int64]bool // pages written since FailReads, which the kernel or the drive has at hand
	punched    map[int64]bool // pages whose space was given back
}

// hasBad reports whether a sector from start up to end cannot be read.
func (n *inode) hasBad(start, end int64) bool {
	return slices.ContainsFunc(n.bad, func(at int64) bool { return start < at+sectorSize && at < end })
}

// mendByWriting is what Linux does with a write from start up to end. It must read
// a page to change a part of it, and a page that is written whole is sound again.
func (n *inode) mendByWriting(start, end int64) error {
	for _, edge := range []int64{start, end} {
		if page := edge / pageSize * pageSize; page != edge && n.hasBad(page, page+pageSize) {
			return syscall.EIO
		}
	}
	n.bad = slices.DeleteFunc(n.bad, func(at int64) bool { return start <= at && at < end })
	return nil
}

// dirty returns page i, ready to be changed.
func (n *inode) dirty(i int64) []byte {
	if n.pages == nil {
		n.pages = map[int64][]byte{}
	}
	if n.synced == nil {
		n.synced = map[int64][]byte{}
	}
	if _, saved := n.synced[i]; !saved {
		var room []byte
		if last := len(n.spare) - 1; last >= 0 {
			room, n.spare = n.spare[last][:0], n.spare[:last]
		}
		n.synced[i], n.pages[i] = n.pages[i], append(room, n.pages[i]...)
	}
	return n.pages[i]
}

func padded(page []byte, length int) []byte {
	return append(page, make([]byte, max(0, length-len(page)))...)
}

func (n *inode) write(p []byte, offset int64) {
	for len(p) > 0 {
		i, at := offset/pageSize, int(offset%pageSize)
		count := min(len(p), pageSize-at)
		page := padded(n.dirty(i), at+count)
		copy(page[at:], p[:count])
		n.pages[i] = page
		if n.rewritten != nil && count == pageSize {
			n.rewritten[i] = true
		}
		p, offset = p[count:], offset+int64(count)
		n.size = max(n.size, offset)
	}
}

func (n *inode) read(p []byte, offset int64) {
	for len(p) > 0 {
		page, at := n.pages[offset/pageSize], int(offset%pageSize)
		count := min(len(p), pageSize-at)
		copied := copy(p[:count], page[min(at, len(page)):])
		clear(p[copied:count])
		p, offset = p[count:], offset+int64(count)
	}
}

func (n *inode) truncate(size int64) {
	for i, page := range n.pages {
		if keep := max(0, size-i*pageSize); keep < int64(len(page)) {
			n.pages[i] = n.dirty(i)[:keep]
		}
	}
	n.size, n.bad = size, slices.DeleteFunc(n.bad, func(at int64) bool { return at >= size })
}

func (n *inode) sync() {
	for _, page := range n.synced {
		if len(page) > 0 && len(n.spare) < maxSpare {
			n.spare = append(n.spare, page)
		}
	}
	clear(n.synced)
	n.syncedSize = n.size
}

// forget undoes every change since the last sync.
func (n *inode) forget() {
	for i, page := range n.synced {
		n.pages[i] = page
	}
	n.size = n.syncedSize
	clear(n.synced)
}

type memFile struct {
	fs     *Mem
	node   *inode
	name   string
	boot   int
	direct bool
	closed bool
}

func (f *memFile) usable() bool { return !f.closed && f.boot == f.fs.boot }

func (f *memFile) do(op Op, run func() error) error {
	return f.fs.do(op, f.name, func() error {
		if !f.usable() {
			return fs.ErrClosed
		}
		return run()
	})
}

func (f *memFile) accepts(p []byte, offset int64) bool {
	alignedInMemory := len(p) == 0 || misalignment(p) == 0
	aligned := alignedInMemory && offset%Align == 0 && len(p)%Align == 0
	return offset >= 0 && (aligned || !f.direct)
}

func (f *memFile) ReadAt(p []byte, offset int64) (n int, err error) {
	err = f.do(OpRead, func() error {
		if !f.accepts(p, offset) {
			return fs.ErrInvalid
		}
		if f.node.hasBad(offset, offset+int64(len(p))) || f.fs.readFails(f.name, f.node, offset, offset+int64(len(p))) {
			return syscall.EIO
		}
		n = int(min(int64(len(p)), max(0, f.node.size-offset)))
		f.node.read(p[:n], offset)
		return nil
	})
	if err == nil && n < len(p) {
		err = io.EOF
	}
	return n, err
}

// ReadAhead does nothing, so that each read meets the faults in its turn.
func (*memFile) ReadAhead([]Read) {}

func (f *memFile) WriteAt(p []byte, offset int64) (n int, err error) {
	err = f.do(OpWrite, func() error {
		if !f.accepts(p, offset) {
			return fs.ErrInvalid
		}
		for _, edge := range []int64{offset, offset + int64(len(p))} { // Linux reads a page to change a part of it
			if edge%pageSize != 0 && f.fs.readFails(f.name, f.node, edge, edge+1) {
				return syscall.EIO
			}
		}
		if err := f.node.mendByWriting(offset, offset+int64(len(p))); err != nil {
			return err
		}
		n = len(p)
		if f.fs.free == 0 {
			n = int(min(int64(n), max(0, f.node.size-offset)))
		}
		f.node.write(p[:n], offset)
		if n < len(p) {
			return ErrFull
		}
		return nil
	})
	return n, err
}

func (f *memFile) Sync() error {
	err := f.do(OpSync, func() error { f.node.sync(); return nil })
	if err != nil && !errors.Is(err, ErrAfterEffect) {
		f.fs.mu.Lock()
		defer f.fs.mu.Unlock()
		if f.usable() {
			f.node.forget()
		}
	}
	return err
}

func (f *memFile) Truncate(size int64) error {
	return f.do(OpResize, func() error {
		if size < 0 {
			return fs.ErrInvalid
		}
		f.node.truncate(size)
		return nil
	})
}

func (f *memFile) Preallocate(size int64) error {
	return f.do(OpResize, func() error {
		if size > f.node.size && f.fs.free == 0 {
			return ErrFull
		}
		f.node.size = max(f.node.size, size)
		return nil
	})
}

func (f *memFile) Punch(offset, length int64) error {
	return f.do(OpResize, func() error {
		if f.node.punched == nil {
			f.node.punched = map[int64]bool{}
		}
		zeros := make([]byte, pageSize)
		for page := (offset + pageSize - 1) / pageSize; page < min(offset+length, f.node.size)/pageSize; page++ {
			f.node.write(zeros, page*pageSize)
			f.node.punched[page] = true
		}
		return nil
	})
}

// Unpunch changes nothing in a file that has no holes, and so meets no fault there.
func (f *memFile) Unpunch(offset, length int64) error {
	f.fs.mu.Lock()
	whole := len(f.node.punched) == 0
	f.fs.mu.Unlock()
	if whole {
		return nil
	}
	return f.do(OpResize, func() error {
		for page := offset / pageSize; page*pageSize < offset+length; page++ {
			if f.node.punched[page] && f.fs.free == 0 {
				return ErrFull
			}
			delete(f.node.punched, page)
		}
		return nil
	})
}

// Punched returns how many of a file's bytes have been given back.
func (m *Mem) Punched(name string) int64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return int64(len(m.files[name].punched)) * pageSize
}

func (f *memFile) DropCache() {}

func (f *memFile) Size() (size int64, err error) {
	err = f.do(OpSize, func() error { size = f.node.size; return nil })
	return size, err
}

func (f *memFile) Close() error {
	f.fs.mu.Lock()
	defer f.fs.mu.Unlock()
	f.closed = true
	return nil
}
