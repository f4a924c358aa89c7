package outline

import (
	"golang.org/x/sync/errgroup"

	"keelstone.example/keelstone/internal/store/tree"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

const (
	readBytes = 4 << 20 // in one request to the disk
	maxReads  = 8       // at once
)

// Restore gives the tree those of the subtrees first to last that the outline
// has at a round, with exactly these roots, and lists them. It forgets later
// rounds, which the replica will apply again. It cannot fail: whatever it cannot
// read is left out.
func (o *Outline) Restore(round uint64, first, last uint8, roots *proof.Roots, workers int) (restored []uint8) {
	r := restoration{Outline: o, round: round, first: first, last: last, workers: workers}
	if o.forgetUnusable(round); !o.files.empty() {
		o.dropOutside(first, last) // a tree that was loaded early may have more
	}
	r.readFiles()
	if o.files.empty() {
		return nil
	}
	restored = o.tree.Seal(first, last, roots, workers)
	whole := len(restored) == int(last-first)+1
	if whole && o.files.cutOff() == nil {
		o.state, o.swept = keeping, o.files.known[len(o.files.known)-1].swept
	}
	return restored
}

// restoration is one call of Restore.
type restoration struct {
	*Outline
	round       uint64
	first, last uint8
	workers     int
}

// readFiles applies each file while it reads the next. It stops at the first
// batch that is unsound, or of too late a round.
func (r *restoration) readFiles() {
	numbers, _ := r.files.list()
	var applying errgroup.Group
	var buffers [2][]byte
	for i, number := range numbers {
		begun := file{number: number}
		if last := r.files.lastKnown(); !r.files.empty() && number < last.number {
			continue
		} else if !r.files.empty() && number == last.number {
			begun, r.files.known = last, r.files.known[:len(r.files.known)-1]
		}
		stored := r.files.readFrom(begun, &buffers[i%2])
		taken, patches := r.parse(begun, stored)
		if taken.size == 0 {
			break
		}
		r.files.known = append(r.files.known, taken)
		_ = applying.Wait() // none fails
		applying.Go(func() error {
			r.tree.Patch(patches, r.workers) // after a bad patch, a later lap may yet give all of its subtree
			return nil
		})
		if taken.size < begun.size+int64(len(stored)) {
			break
		}
	}
	_ = applying.Wait()
}

// parse sorts by subtree the patches that are to be applied, in the bytes that follow the begun part of a file.
func (r *restoration) parse(begun file, stored []byte) (taken file, patches *tree.Patches) {
	taken, patches = begun, new(tree.Patches)
	for {
		b, rest, ok := readBatch(stored[taken.size-begun.size:])
		if !ok || b.round > r.round {
			return taken, patches
		}
		for len(b.patches) > 0 {
			subtree, places, others, err := tree.NextPatch(b.patches)
			if err != nil {
				return taken, patches
			}
			if r.first <= subtree && subtree <= r.last {
				patches[subtree] = append(patches[subtree], places)
			}
			b.patches = others
		}
		taken.size, taken.round, taken.swept = begun.size+int64(len(stored)-len(rest)), b.round, b.swept
	}
}

// readFrom returns the bytes that follow the begun part of a file. It reuses buffer.
func (f *files) readFrom(begun file, buffer *[]byte) []byte {
	known := begun.size % disk.Align
	*buffer = f.read(begun.number, begun.size-known, *buffer)
	return (*buffer)[min(int(known), len(*buffer)):]
}

// read returns a file's bytes from the start of a block on, in buffer if they fit, or none if it cannot.
func (f *files) read(number uint64, from int64, buffer []byte) []byte {
	stored, err := f.fs.OpenDirect(nameOf(number))
	if err != nil {
		return nil
	}
	defer stored.Close()
	size, err := stored.Size()
	if size -= from; err != nil || size < 0 {
		return nil
	}
	blocks := (size + disk.Align - 1) / disk.Align * disk.Align
	if int64(cap(buffer)) < blocks {
		buffer = disk.AlignedBuffer(int(blocks + blocks/disk.Align/4*disk.Align))
	}
	var reads errgroup.Group
	if reads.SetLimit(maxReads); f.shared {
		reads.SetLimit(1)
	}
	for offset := int64(0); offset < size; offset += readBytes {
		reads.Go(func() error {
			n, err := stored.ReadAt(buffer[offset:min(offset+readBytes, blocks)], from+offset)
			if offset+int64(n) >= size { // the last block is short
				return nil
			}
			return err
		})
	}
	if reads.Wait() != nil {
		return nil
	}
	return buffer[:size]
}
