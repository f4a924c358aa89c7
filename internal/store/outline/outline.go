// Package outline keeps on disk what a tree keeps in memory, so that a replica
// can start without reading its leaves. It takes about 6 bytes a leaf, where
// they take 65.
//
// The outline is a log of the tree's patches. Each round adds the buckets that it
// changed. A sweep goes round and round the tree, and adds as many bytes again of
// whole buckets. So writes follow the inserts evenly, and whatever is more than
// one lap of the sweep behind can be deleted.
//
// Nothing in it is trusted, and nothing depends on it. A subtree is taken from it
// only if it hashes to its certified root, and any other is built from its leaves.
package outline

import (
	"cmp"
	"errors"
	"sync"

	"keelstone.example/keelstone/internal/store/tree"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// Dir is the folder of the outline in a replica's data folder.
const Dir = "outline"

const (
	// defaultMinBytes is the memory of a tree of about half a million leaves. A smaller one is built
	// from its leaves in a sixth of a core's second. At a switch, every replica on a machine does that at once.
	defaultMinBytes = 2 << 20

	minFreeBytes   = 1 << 30   // with less of the disk free, spends need it more
	maxQueuedBytes = 128 << 20 // of patches that wait for a slow disk
	maxSweepBytes  = 8 << 20   // in one batch
)

type state int

const (
	idle    state = iota // the tree is small, or the disk short or slow
	keeping              // the files and the queue have every round since this state began
	failed               // a write failed, so no more is tried
)

// Outline is the stored outline of one tree. Fold may be called at any time.
// The other methods take turns.
type Outline struct {
	tree     *tree.Tree
	files    files
	minBytes int64
	swept    place
	owed     int    // bytes of sweep
	buffer   []byte // for the next batch of it

	mu     sync.Mutex // also keeps a fold and a sweep apart
	state  state
	round  uint64  // the last folded
	queue  []batch // folded, and not written
	queued int     // bytes
}

// New returns the outline of an empty tree, in Dir of fs. It is kept once the tree
// takes minBytes of memory, or a default if that is zero.
// Call Restore, load what that did not give, and then call Begin.
func New(fs disk.FS, t *tree.Tree, minBytes int64) *Outline {
	return &Outline{tree: t, files: files{fs: fs}, minBytes: cmp.Or(minBytes, defaultMinBytes)}
}

// Begin takes a tree that is loaded at a round. Unless all of it came from
// Restore, it writes the outline afresh. An error only makes the next start slow.
func (o *Outline) Begin(round uint64) error {
	o.round = round
	if o.state == keeping {
		return nil
	}
	err := o.files.clear()
	if err == nil && o.worthKeeping() {
		o.state, o.swept = keeping, place{}
		for err == nil && o.swept.lap == 0 {
			err = o.writeNext(maxSweepBytes)
		}
		o.owed = 0
	}
	if err == nil {
		err = o.files.sync()
	}
	return o.giveUpOn(err)
}

// Fold is the tree's Fold. It notes the patches for the next Write.
func (o *Outline) Fold() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.tree.FoldEach(func(round uint64, patches func() []byte) {
		o.round = round
		if o.state == keeping {
			o.enqueue(batch{round: round, patches: patches()})
		}
	})
}

func (o *Outline) enqueue(b batch) {
	if len(b.patches) == 0 {
		return
	}
	o.queue, o.queued = append(o.queue, b), o.queued+len(b.patches)
	if o.queued > maxQueuedBytes {
		o.state, o.queue, o.queued = idle, nil, 0
	}
}

// Write makes the outline durable up to the tree's last certified round. Call it
// before that round's leaves are, since a replica starts where those have reached.
// It will start at no round before durable. An error only makes the next start slow.
func (o *Outline) Write(durable uint64) error {
	was, is := o.review()
	switch {
	case was == failed || was == idle && o.files.empty():
		return nil
	case was == idle || is == idle: // the files have a gap, or are about to
		return o.giveUpOn(o.files.clear())
	}
	o.Fold()
	err := o.writeNext(0)
	for due := o.owed; due > 0 && err == nil; due -= maxSweepBytes {
		err = o.writeNext(min(due, maxSweepBytes))
	}
	if err == nil {
		err = o.files.sync()
	}
	if err == nil {
		err = o.files.trim(durable)
	}
	return o.giveUpOn(err)
}

// review starts or stops keeping the outline, as the tree and the disk now
// warrant. One that starts here is whole after a lap of the sweep.
func (o *Outline) review() (was, is state) {
	wanted := o.worthKeeping()
	o.mu.Lock()
	defer o.mu.Unlock()
	was = o.state
	switch {
	case was == idle && wanted:
		o.state, o.owed = keeping, 0
	case was == keeping && !wanted:
		o.state, o.queue, o.queued = idle, nil, 0
	}
	return was, o.state
}

func (o *Outline) worthKeeping() bool {
	if o.tree.MemoryBytes() < o.minBytes {
		return false
	}
	free, err := o.files.fs.Free()
	return err == nil && free >= minFreeBytes
}

// writeNext writes the queue, and then about so many bytes of the sweep. Those
// show the tree just as the queue leaves it.
func (o *Outline) writeNext(sweepBytes int) error {
	o.mu.Lock()
	batches := o.queue
	o.owed += o.queued
	o.queue, o.queued = nil, 0
	for i := range batches {
		batches[i].swept = o.swept
	}
	if sweepBytes > 0 {
		batches = append(batches, o.sweep(sweepBytes))
	}
	o.mu.Unlock()

	fileBytes := min(o.tree.MemoryBytes()/filesInATree, maxFileBytes)
	for _, b := range batches {
		if err := o.files.add(b, fileBytes); err != nil {
			return err
		}
	}
	return nil
}

func (o *Outline) sweep(size int) batch {
	o.buffer, o.swept.next = o.tree.Sweep(o.buffer[:0], o.swept.next, size)
	if o.swept.next == (proof.Hash{}) {
		o.swept.lap++
	}
	o.owed -= len(o.buffer)
	return batch{round: o.round, swept: o.swept, patches: o.buffer}
}

// giveUpOn deletes the outline if there was an error. After a full disk it may begin again.
func (o *Outline) giveUpOn(err error) error {
	if err == nil {
		return nil
	}
	o.mu.Lock()
	o.state, o.queue, o.queued = failed, nil, 0
	if errors.Is(err, disk.ErrFull) {
		o.state = idle
	}
	o.mu.Unlock()
	return errors.Join(err, o.files.clear())
}

// Close releases the open file.
func (o *Outline) Close() error { return o.files.close() }
