package tree

import (
	"keelstone.example/keelstone/internal/crypto/insert"
	"keelstone.example/keelstone/proof"
)

// Buckets and twigs keep no hash, so a proof must compute its last two or three siblings.
// One proof's would fill few lanes. So those of many are gathered, and hashed together.

// siblingLists is the siblings of some states' paths, from the top down.
type siblingLists struct {
	of     *Snapshot
	lists  []siblingList
	next   int // the list that is likely to be wanted next
	hashes []proof.Hash
	blanks []blank // their offsets are in hashes
	room   tagRoom
}

type siblingList struct {
	id         proof.Hash
	start, end int

	// The bucket at the end of the path, so that Prove need not walk it again.
	count int
	chain proof.Hash
	tags  tagRoom
}

func (l *siblingLists) reset(s *Snapshot, w *insert.Walker) {
	l.of, l.lists, l.next, l.hashes, l.blanks = s, l.lists[:0], 0, l.hashes[:0], l.blanks[:0]
	w.Reset()
}

// gather replaces the lists. It passes over the states for which Prove fails in any case.
func (l *siblingLists) gather(s *Snapshot, w *insert.Walker, ids []*proof.Hash) {
	l.reset(s, w)
	v, space := s.view(), make(stack, 0, usualLayers)
	for _, id := range ids {
		if layers, err := v.lock(space, id[0]); err == nil {
			l.add(w, layers, id)
			v.unlock(id[0])
		}
	}
	l.finish(w)
}

// add starts a state's list, and asks the walker for the hashes that the layers lack.
func (l *siblingLists) add(w *insert.Walker, layers stack, id *proof.Hash) {
	hashes := l.hashes
	for shift := proof.TopDepth - 1; shift >= 0; shift-- {
		hashes = append(hashes, l.of.top[(proof.Subtrees+int(id[0]))>>shift^1])
	}
	places, f := layers.siblings(make([]place, 0, usualDepth), id, &l.room)
	l.lists = append(l.lists, siblingList{})
	list := &l.lists[len(l.lists)-1]
	list.id, list.count, list.chain = *id, f.count(), *f.chain
	copy(list.tags[:], f.tags)
	for i, p := range places {
		a, depth := layers[p.layer].arena, proof.TopDepth+i
		var hash insert.Ref
		switch {
		case p.ref.isTwig():
			hash = a.askTwig(w, 0, p.ref)
		case p.ref.isNode():
			hashes = append(hashes, *a.hash(p.ref))
			continue
		case p.ref.isTail():
			beside := *id
			beside[depth/8] ^= 0x80 >> (depth % 8)
			hash = askBucket(w, layers.find(&beside, &l.room).tags, a.hash(p.ref))
		default:
			hash = askBucket(w, a.tags(p.ref), a.hash(p.ref))
		}
		l.blanks, hashes = append(l.blanks, blank{len(hashes), hash}), append(hashes, proof.Hash{})
	}
	list.start, list.end, l.hashes = len(l.hashes), len(hashes), hashes
}

func (l *siblingLists) finish(w *insert.Walker) {
	w.Run()
	for _, b := range l.blanks {
		l.hashes[b.offset] = *w.Hash(b.hash)
	}
}

// siblingsOf returns a state's siblings and its bucket, if the batch has them for that snapshot. The batch may be nil.
func (batch *Batch) siblingsOf(s *Snapshot, id *proof.Hash) (_ []proof.Hash, f found) {
	if batch == nil || batch.siblings.of != s {
		return nil, f
	}
	l := &batch.siblings
	for i := l.next; i < len(l.lists); i++ {
		if list := &l.lists[i]; list.id == *id {
			l.next = i + 1
			return l.hashes[list.start:list.end], found{list.tags[:list.count*proof.TagSize], &list.chain, list.end - list.start}
		}
	}
	return nil, f
}

// appendSiblings is for a state by itself.
func (s *Snapshot) appendSiblings(dst []proof.Hash, layers stack, id *proof.Hash) []proof.Hash {
	batch := s.newBatch()
	defer batch.Release()
	l := &batch.siblings
	l.reset(s, batch.walker)
	l.add(batch.walker, layers, id)
	l.finish(batch.walker)
	return append(dst, l.hashes...)
}

// askBucket asks a walker for a bucket's hash.
func askBucket(w *insert.Walker, tags []byte, chain *proof.Hash) insert.Ref {
	return w.Bucket(tags, w.Known(chain))
}

// askTwig asks for a twig's hash. No twig lies under another, so with no other nodes all can be given one depth.
func (a arena) askTwig(w *insert.Walker, depth int, r ref) insert.Ref {
	left, right := a.child(r, 0), a.child(r, 1)
	return w.Node(depth, askBucket(w, a.tags(left), a.hash(left)), askBucket(w, a.tags(right), a.hash(right)))
}
