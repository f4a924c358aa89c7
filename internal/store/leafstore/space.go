package leafstore

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"

	"keelstone.example/keelstone/internal/sys/disk"
)

const (
	// maxGrowth bounds the bytes by which the data file grows at once.
	maxGrowth = 32 << 20
	// One free block for every keptPerUsed in use is never given back. Merges work in those,
	// and would otherwise have to take the reserve of a full disk.
	keptPerUsed = 8
	// maxPunches bounds the blocks that are given back at once, since leaves wait to be written meanwhile.
	maxPunches = 128
)

// space is the data file, as an array of blocks that are each used or free.
type space struct {
	fs         disk.FS
	file       disk.File
	blockPages int

	dirty          atomic.Bool // written since the last sync
	written, reads atomic.Int64

	mu     sync.Mutex
	used   []bool // one for each block in the file
	lowest int    // no block below this is free
	backed int    // no block below this is a hole. Any other free one may be, from before a restart
	holes  []bool // for each block, whether it is known to be one
}

func (sp *space) blockBytes() int64 { return int64(sp.blockPages) * pageSize }

// allocate takes the lowest free block, so the file grows only when it is full.
func (sp *space) allocate() (uint32, error) {
	sp.mu.Lock()
	defer sp.mu.Unlock()
	if i := slices.Index(sp.used[sp.lowest:], false); i >= 0 {
		sp.lowest += i
		if err := sp.back(sp.lowest); err != nil {
			return 0, err
		}
	} else {
		sp.lowest = len(sp.used)
		if err := sp.grow(); err != nil {
			return 0, err
		}
	}
	sp.used[sp.lowest] = true
	return uint32(sp.lowest), nil
}

// back makes sure that the lowest free block has its space, so that writing it needs no room.
func (sp *space) back(block int) error {
	if block < sp.backed {
		return nil
	}
	if err := sp.file.Unpunch(int64(block)*sp.blockBytes(), sp.blockBytes()); err != nil {
		return err
	}
	sp.holes[block], sp.backed = false, block+1
	return nil
}

func (sp *space) grow() error {
	blocks := 1 + min(int64(len(sp.used))/16, maxGrowth/sp.blockBytes())
	// A preallocation that fails may keep what it got, which would take the last
	// of the disk from the node's other files.
	if free, err := sp.fs.Free(); err != nil {
		return err
	} else if free < blocks*sp.blockBytes() {
		return fmt.Errorf("growing the leaf store: %w", disk.ErrFull)
	}
	if err := sp.file.Preallocate((int64(len(sp.used)) + blocks) * sp.blockBytes()); err != nil {
		return err
	}
	sp.used = append(sp.used, make([]bool, blocks)...)
	sp.backed = len(sp.used) // the others are all used
	sp.holes = append(sp.holes, make([]bool, blocks)...)
	return nil
}

// claim marks blocks that the manifest names as used. It claims none if one is
// taken or beyond the end of the file.
func (sp *space) claim(blocks []uint32) error {
	sp.mu.Lock()
	defer sp.mu.Unlock()
	for i, b := range blocks {
		if int(b) >= len(sp.used) || sp.used[b] {
			for _, claimed := range blocks[:i] {
				sp.used[claimed] = false
			}
			return fmt.Errorf("block %d is missing from %s: %w", b, dataName, disk.ErrCorrupt)
		}
		sp.used[b] = true
	}
	return nil
}

// claimRest marks every free block as used, and lists them.
func (sp *space) claimRest() (blocks []uint32) {
	sp.mu.Lock()
	defer sp.mu.Unlock()
	for b, used := range sp.used {
		if !used {
			sp.used[b], blocks = true, append(blocks, uint32(b))
		}
	}
	return blocks
}

func (sp *space) free(blocks []uint32) {
	sp.mu.Lock()
	defer sp.mu.Unlock()
	for _, b := range blocks {
		sp.used[b] = false
		sp.lowest = min(sp.lowest, int(b))
	}
}

// shrink gives free blocks at the end of the file back to the file system.
func (sp *space) shrink() error {
	sp.mu.Lock()
	defer sp.mu.Unlock()
	keep := len(sp.used)
	for keep > 0 && !sp.used[keep-1] {
		keep--
	}
	if keep == len(sp.used) {
		return nil
	}
	sp.used, sp.holes, sp.lowest = sp.used[:keep], sp.holes[:keep], min(sp.lowest, keep)
	return sp.file.Truncate(int64(keep) * sp.blockBytes())
}

// giveBack punches holes for some surplus blocks, and reports whether more may be left.
func (sp *space) giveBack() (more bool, err error) {
	blocks := sp.surplus()
	for _, block := range blocks {
		if err := sp.punch(block); err != nil {
			return true, err
		}
	}
	return len(blocks) == maxPunches, nil
}

// surplus lists free blocks that may still have space. It leaves out the lowest, which are the next to be used.
func (sp *space) surplus() (blocks []int) {
	sp.mu.Lock()
	defer sp.mu.Unlock()
	used, free := 0, 0
	for _, is := range sp.used {
		if is {
			used++
		}
	}
	for b := sp.lowest; b < len(sp.used) && len(blocks) < maxPunches; b++ {
		if sp.used[b] {
			continue
		}
		if free++; free > 1+used/keptPerUsed && !sp.holes[b] {
			blocks = append(blocks, b)
		}
	}
	return blocks
}

// punch makes a block a hole, if it is still free. It takes the lock for one block only, since readers need that too.
func (sp *space) punch(block int) error {
	sp.mu.Lock()
	defer sp.mu.Unlock()
	if sp.used[block] {
		return nil
	}
	sp.backed = min(sp.backed, block)
	err := sp.file.Punch(int64(block)*sp.blockBytes(), sp.blockBytes())
	sp.holes[block] = err == nil
	return err
}

func (sp *space) size() int64 {
	sp.mu.Lock()
	defer sp.mu.Unlock()
	return int64(len(sp.used)) * sp.blockBytes()
}

func (sp *space) sync() error {
	if !sp.dirty.Swap(false) {
		return nil
	}
	return sp.file.Sync()
}

func (sp *space) countWritten(bytes int) {
	sp.written.Add(int64(bytes))
	bytesWritten.Add(float64(bytes))
}

// extent is a sequence of numbered pages, laid over blocks.
type extent struct {
	owner   uint64 // a run's ID, or zero for the journal
	trimmed int    // blocks given up at the front
	blocks  []uint32
}

func (sp *space) offset(e *extent, page int) int64 {
	return int64(e.blocks[page/sp.blockPages-e.trimmed])*sp.blockBytes() + int64(page%sp.blockPages)*pageSize
}

// read makes one disk read of the pages from first up to end, stopping early at
// the end of buf or of a block, and returns them once their checksums match.
func (sp *space) read(e *extent, first, end int, buf []byte) ([]byte, error) {
	buf = buf[:pageSize*min(end-first, len(buf)/pageSize, sp.restOfBlock(first))]
	reads := []disk.Read{{Buf: buf, Offset: sp.offset(e, first)}}
	sp.readBatch(reads)
	if err := e.check(&reads[0], first); err != nil {
		return nil, err
	}
	return buf, nil
}

// restOfBlock counts the pages from this one to the end of its block.
func (sp *space) restOfBlock(page int) int { return sp.blockPages - page%sp.blockPages }

func (sp *space) readBatch(reads []disk.Read) {
	sp.reads.Add(int64(len(reads)))
	diskReads.Add(float64(len(reads)))
	disk.ReadBatch(sp.file, reads)
}

// check returns an error unless a read gave the extent's pages from first on.
func (e *extent) check(r *disk.Read, first int) error {
	if errors.Is(r.Err, io.EOF) {
		return fmt.Errorf("%s ends before offset %d: %w", dataName, r.Offset+int64(len(r.Buf)), disk.ErrCorrupt)
	} else if r.Err != nil {
		return r.Err
	}
	for i := range len(r.Buf) / pageSize {
		if page := r.Buf[i*pageSize:]; order.Uint32(page) != pageSum(page, e.owner, first+i) {
			return fmt.Errorf("the page at offset %d of %s fails its checksum: %w", r.Offset+int64(i)*pageSize, dataName, disk.ErrCorrupt)
		}
	}
	return nil
}

// pageWriter appends pages to an extent, a block at a time.
type pageWriter struct {
	space    *space
	extent   *extent
	next     int // the number of the page being filled
	buf      []byte
	buffered int // pages
	sealed   int // pages, in every extent that it has written
}

// page returns the page being filled.
func (w *pageWriter) page() []byte { return w.buf[w.buffered*pageSize:][:pageSize] }

// advance seals the page being filled.
func (w *pageWriter) advance() error {
	order.PutUint32(w.page(), pageSum(w.page(), w.extent.owner, w.next))
	w.next++
	w.buffered++
	w.sealed++
	if w.next%w.space.blockPages != 0 {
		return nil
	}
	return w.flush()
}

func (w *pageWriter) flush() error {
	if w.buffered == 0 {
		return nil
	}
	sp, e, first := w.space, w.extent, w.next-w.buffered
	if first/sp.blockPages == e.trimmed+len(e.blocks) {
		block, err := sp.allocate()
		if err != nil {
			return err
		}
		e.blocks = append(e.blocks, block)
	}
	n, err := sp.file.WriteAt(w.buf[:w.buffered*pageSize], sp.offset(e, first))
	sp.dirty.Store(true)
	sp.countWritten(n)
	w.buffered = 0
	return err
}
