package outline

import (
	"slices"

	"golang.org/x/sync/errgroup"

	"keelstone.example/keelstone/internal/store/tree"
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
	r.readFiles()
	if o.files.empty() {
		return nil
	}
	var sealed [proof.Subtrees]bool
	r.eachSubtree(func(subtree uint8) { sealed[subtree] = o.tree.Seal(subtree, roots[subtree]) })
	for subtree, ok := range sealed {
		if ok {
			restored = append(restored, uint8(subtree))
		}
	}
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

func (r *restoration) eachSubtree(do func(subtree uint8)) {
	var group errgroup.Group
	group.SetLimit(r.workers)
	for subtree := int(r.first); subtree <= int(r.last); subtree++ {
		group.Go(func() error {
			do(uint8(subtree))
			return nil
		})
	}
	_ = group.Wait() // none fails
}

// readFiles applies each file while it reads the next. It stops at the first
// batch that is unsound, or of too late a round.
func (r *restoration) readFiles() {
	numbers, _ := r.files.list()
	var applying errgroup.Group
	var buffers [2][]byte
	for i, number := range numbers {
		stored := r.files.read(number, buffers[i%2])
		buffers[i%2] = stored
		taken, patches := r.parse(number, stored)
		if taken.size == 0 {
			break
		}
		r.files.known = append(r.files.known, taken)
		_ = applying.Wait() // none fails
		applying.Go(func() error {
			r.eachSubtree(func(subtree uint8) { r.apply(subtree, patches[subtree]) })
			return nil
		})
		if taken.size < int64(len(stored)) {
			break
		}
	}
	_ = applying.Wait()
}

// parse sorts by subtree the patches at the front of a file that are to be applied.
func (r *restoration) parse(number uint64, stored []byte) (taken file, patches *[proof.Subtrees][][]byte) {
	taken, patches = file{number: number}, new([proof.Subtrees][][]byte)
	for {
		b, rest, ok := readBatch(stored[taken.size:])
		if !ok || b.round > r.round {
			return taken, patches
		}
		for len(b.patches) > 0 {
			subtree, places, others, err := tree.NextPatch(b.patches)
			if err != nil {
				return taken, patches
			}
			patches[subtree], b.patches = append(patches[subtree], places), others
		}
		taken.size, taken.round, taken.swept = int64(len(stored)-len(rest)), b.round, b.swept
	}
}

// apply starts a subtree again after a bad patch, since a later lap may yet give all of it.
func (r *restoration) apply(subtree uint8, patches [][]byte) {
	for _, places := range patches {
		if err := r.tree.Patch(subtree, places); err != nil {
			r.tree.Drop(subtree)
		}
	}
}

// read returns a file's bytes, in buffer if they fit, or none if it cannot.
func (f *files) read(number uint64, buffer []byte) []byte {
	stored, err := f.fs.Open(nameOf(number))
	if err != nil {
		return nil
	}
	defer stored.Close()
	defer stored.DropCache()
	size, err := stored.Size()
	if err != nil {
		return nil
	}
	buffer = slices.Grow(buffer[:0], int(size))[:size]
	var reads errgroup.Group
	reads.SetLimit(maxReads)
	for offset := int64(0); offset < size; offset += readBytes {
		reads.Go(func() error {
			_, err := stored.ReadAt(buffer[offset:min(offset+readBytes, size)], offset)
			return err
		})
	}
	if reads.Wait() != nil {
		return nil
	}
	return buffer
}
