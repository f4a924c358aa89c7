package tree

import (
	"keelstone.example/keelstone/internal/crypto/insert"
	"keelstone.example/keelstone/proof"
)

// witnessWriter writes the part of a stack that some new leaves touch.
type witnessWriter struct {
	shape  proof.Shape
	walker *insert.Walker // hashes the buckets beside the paths
	layers stack
	draft  *change // the round's earlier steps, which are the top layer; nil if there are none

	out    arena
	room   tagRoom
	places []place // for each level of the walk, the layers that reach it
	blanks []blank
	ahead  prefetcher

	opened []*bucket // in ID order
	rooms  []int     // where their leaves go
}

// write appends the witness for the layers' root, which is at depth. It lacks the
// leaves of the opened buckets until show, as reading those must not hold the layers' lock.
func (w *witnessWriter) write(dst []byte, depth int, leaves []proof.Leaf) []byte {
	w.out, w.places, w.blanks = dst, w.places[:0], w.blanks[:0]
	w.opened, w.rooms = nil, w.rooms[:0]
	for i := range w.layers {
		w.places = append(w.places, place{uint32(i), w.layers[i].root})
	}
	w.walker.Reset()
	w.walk(0, depth, leaves, w.layers.small())
	w.walker.Run()
	fill(w.out, w.blanks, w.walker)
	dst, w.out, w.layers, w.draft = w.out, nil, nil, nil
	return dst
}

// show completes what write returned. It calls open in ID order. Leaves of the wrong number make a witness that fails.
func (w *witnessWriter) show(written []byte, open func(at insert.Position) []proof.Leaf) {
	for i, b := range w.opened {
		if leaves := open(b.at); len(leaves) == b.count {
			insert.AppendLeaves(written[:w.rooms[i]], leaves)
		}
	}
}

// walk writes the position that places[top:] describes. loaded says that its paths are in the cache.
func (w *witnessWriter) walk(top, depth int, leaves []proof.Leaf, loaded bool) {
	a, r := w.layers[w.places[top].layer].arena, w.places[top].ref
	switch {
	case len(leaves) == 0:
		n := w.out.extend(proof.HashSize)
		switch {
		case r.isTwig():
			w.blanks = append(w.blanks, blank{n, a.askTwig(w.walker, 0, r)})
		case r.isNode():
			*(*proof.Hash)(w.out[n:]) = *a.hash(r)
		default:
			w.blanks = append(w.blanks, blank{n, askBucket(w.walker, w.layers.tags(w.places[top:], &w.room), a.hash(r))})
		}
	case r.isNode():
		if !loaded && len(leaves) <= prefetchIDs {
			loaded = true
			w.ahead.touchUnder(w.layers, w.places[top:], depth, leaves)
		}
		w.out = append(w.out, insert.NodeMarker)
		mid, end := insert.Split(leaves, depth), len(w.places)
		w.descend(top, end, 0)
		w.walk(end, depth+1, leaves[:mid], loaded)
		w.descend(top, end, 1)
		w.walk(end, depth+1, leaves[mid:], loaded)
	default:
		f, earlier := w.draft.without(found{w.layers.tags(w.places[top:], &w.room), a.hash(r), depth}, &leaves[0].ID)
		if clash, split := insert.Opens(w.shape, f.tags, earlier, leaves); f.count() > 0 && (clash || split) {
			b := f.describe(&leaves[0].ID)
			b.clash = clash
			out, room := insert.AppendOpened(w.out, f.tags)
			w.out, w.opened, w.rooms = out, append(w.opened, &b), append(w.rooms, room)
		} else {
			w.out = insert.AppendClosed(w.out, f.tags, f.chain)
		}
	}
}

// descend puts one child of places[top:end] after them.
func (w *witnessWriter) descend(top, end int, side byte) {
	w.places = w.places[:end]
	for _, p := range w.places[top:end] {
		if p.ref.isNode() {
			if child := w.layers[p.layer].arena.child(p.ref, side); child != absent {
				w.places = append(w.places, place{p.layer, child})
			}
		}
	}
}
