package outline

import (
	"math"
	"slices"

	"keelstone.example/keelstone/internal/store/tree"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// Early is a tree that is loaded from an outline while another process still writes that. It only reads.
//
// A replica starts at the round that its leaves have reached on disk, and a tree cannot go back. So the writer must
// make the leaves durable after each Write, and an Early stays one Write behind it. If it does get
// ahead, or reads anything wrong, that costs only time: Restore then starts again, and compares every root as ever.
type Early struct {
	outline *Outline
	source  struct{ tree.Source } // set once the leaves may be opened
	end     file                  // the last, as far as it was written at the last look
	buffer  []byte
}

// NewEarly returns one that has loaded nothing.
func NewEarly(fs disk.FS, shape proof.Shape) *Early {
	e := new(Early)
	e.outline = New(fs, tree.New(shape, &e.source), 0)
	e.outline.files.shared = true
	return e
}

// Follow brings the tree nearly up to the files, and reports whether they have a new round.
// settled says that they have long had none, so that the leaves have reached it too.
func (e *Early) Follow(settled bool, workers int) (rose bool) {
	o, safe := e.outline, e.end.round
	e.findEnd()
	rose = e.end.round > safe
	if o.forgetUnusable(e.end.round); o.files.empty() {
		safe = e.end.round // the writer has long passed it by the time that all this is read
	} else if !rose && !settled || o.files.lastKnown() == e.end {
		return false
	}
	r := restoration{Outline: o, round: safe, last: proof.Subtrees - 1, workers: workers}
	if r.readFiles(); !o.files.empty() {
		o.tree.Seal(0, r.last, nil, workers)
	}
	return rose
}

func (e *Early) findEnd() {
	r := restoration{Outline: e.outline, round: math.MaxUint64}
	numbers, _ := r.files.list()
	if numbers == nil {
		return
	}
	begun := e.end
	if last := numbers[len(numbers)-1]; last != begun.number {
		begun = file{number: last}
	}
	if end, _ := r.parse(begun, r.files.readFrom(begun, &e.buffer)); end.size > 0 {
		e.end = end
	}
}

// Adopt is New with a new tree, except that Restore goes on from what e has loaded. e may be nil, or adopted already.
func (e *Early) Adopt(fs disk.FS, shape proof.Shape, leaves tree.Source, minBytes int64) (*tree.Tree, *Outline) {
	if e == nil || e.outline == nil {
		t := tree.New(shape, leaves)
		return t, New(fs, t, minBytes)
	}
	o := New(fs, e.outline.tree, minBytes)
	o.files.known, e.source.Source, e.outline = e.outline.files.known, leaves, nil
	return o.tree, o
}

// forgetUnusable empties a tree that was loaded early, if the files no longer lead on from it to a round.
func (o *Outline) forgetUnusable(round uint64) {
	if o.files.empty() {
		return
	}
	numbers, _ := o.files.list()
	last := o.files.lastKnown()
	o.files.known = slices.DeleteFunc(o.files.known, func(f file) bool { return !slices.Contains(numbers, f.number) })
	if o.files.lastKnown() != last || last.round > round {
		o.files.known = nil
		o.dropOutside(1, 0)
	}
}

func (o *Outline) dropOutside(first, last uint8) {
	for subtree := range proof.Subtrees {
		if subtree < int(first) || subtree > int(last) {
			o.tree.Drop(uint8(subtree))
		}
	}
}

// lastKnown is zero if there is none.
func (f *files) lastKnown() file {
	if f.empty() {
		return file{}
	}
	return f.known[len(f.known)-1]
}
