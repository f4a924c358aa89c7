package tree

import "keelstone.example/keelstone/proof"

// patchedBucket is the size of a bucket in a patch, without its tags.
const patchedBucket = 2 + proof.HashSize

// extent describes some places of a patch, with all that is under them.
type extent struct{ bytes, tailBytes, nodes, buckets int }

func (e *extent) add(more extent) {
	*e = extent{e.bytes + more.bytes, e.tailBytes + more.tailBytes, e.nodes + more.nodes, e.buckets + more.buckets}
}

// awaitsSweep is for a place that the tree lacks. If the patch only adds to some
// bucket there, the sweep has not come yet, and will give all of the place later.
func (e *extent) awaitsSweep() bool { return e.tailBytes > 0 }

// measure describes the first of some places, unless it is cut short.
func measure(places []byte) (e extent, ok bool) {
	for open := 1; open > 0; open-- {
		if e.bytes+1 >= len(places) {
			return extent{}, false
		}
		mark, given := int(places[e.bytes]), int(places[e.bytes+1])
		if mark&nodeMark != 0 {
			e.bytes, e.nodes, open = e.bytes+1, e.nodes+1, open+mark&withLeft+mark&withRight/withRight
			continue
		}
		size := patchedBucket + given*proof.TagSize
		e.bytes, e.buckets = e.bytes+size, e.buckets+1
		if given < mark {
			e.tailBytes += size
		}
	}
	if e.bytes > len(places) {
		return extent{}, false
	}
	return e, true
}

// patcher applies one measured place to a zone. A place that no patch has given yet is absent.
type patcher struct {
	*contents
	zone       *zone
	unread     []byte
	unmeasured int // of the last unread bytes. Those before them have no tails
	failed     bool
}

// place reads a place over the record that is there, and returns the one that now is.
func (p *patcher) place(old ref, depth int) ref {
	if p.failed {
		return old
	}
	if old == absent && len(p.unread) <= p.unmeasured {
		e, _ := measure(p.unread)
		if e.awaitsSweep() {
			p.unread = p.unread[e.bytes:]
			return absent
		}
		p.unmeasured = len(p.unread) - e.bytes
	}
	mark := p.unread[0]
	if mark&nodeMark == 0 {
		return p.bucket(old)
	}
	if depth >= proof.MaxDepth || mark > nodeMark|withLeft|withRight {
		p.failed = true
		return old
	}
	node, left, right := old, absent, absent
	switch {
	case old.isNode():
		left, right = p.arena.child(node, 0), p.arena.child(node, 1)
	case startsWithTwig(p.unread):
		node = p.move(p.zone, old, twigSize, twigKind)
	default:
		node = p.move(p.zone, old, nodeSize, nodeKind)
	}
	p.unread = p.unread[1:]
	if mark&withLeft != 0 {
		left = p.place(left, depth+1)
	}
	if mark&withRight != 0 {
		right = p.place(right, depth+1)
	}
	return p.link(p.zone, node, left, right, &unhashed)
}

func startsWithTwig(places []byte) bool {
	return places[0] == nodeMark|withLeft|withRight && places[1]&nodeMark == 0 &&
		places[1+patchedBucket+int(places[2])*proof.TagSize]&nodeMark == 0
}

func (p *patcher) bucket(old ref) ref {
	count, given, chain := int(p.unread[0]), int(p.unread[1]), (*proof.Hash)(p.unread[2:])
	tags, kept := p.unread[patchedBucket:][:given*proof.TagSize], count-given
	p.unread = p.unread[patchedBucket+len(tags):]
	if old.isNode() || kept < 0 || count > proof.MaxCapacity || kept > 0 && p.arena.count(old) != kept {
		p.failed = true
		return old
	}
	bucket := p.refit(p.zone, old, count, kept > 0)
	*p.arena.hash(bucket) = *chain
	p.arena.setTags(bucket, count, tags)
	return bucket
}

// touchTails loads the paths to the buckets that some measured places add to.
func (l layer) touchTails(patches [][]byte) {
	type turns struct{ bits, next uint32 } // next is the bit for the next turn
	paths, rights := make([]path, 0, maxPaths), make([]turns, 0, usualDepth)
	for _, places := range patches {
		for at := (turns{next: 1 << 31}); len(places) > 0; {
			mark := places[0]
			if mark&nodeMark != 0 {
				if mark&(withLeft|withRight) == withLeft|withRight {
					rights = append(rights, turns{at.bits | at.next, at.next >> 1})
				}
				at, places = turns{at.bits | at.next&(uint32(mark&withLeft)-1), at.next >> 1}, places[1:]
				continue
			}
			if len(paths) == cap(paths) {
				stack{l}.touchPaths(paths, false)
				paths = paths[:0]
			}
			if places[1] < mark {
				paths = append(paths, path{place{0, l.root}, at.bits})
			}
			places = places[patchedBucket+int(places[1])*proof.TagSize:]
			if n := len(rights); n > 0 {
				at, rights = rights[n-1], rights[:n-1]
			}
		}
	}
	stack{l}.touchPaths(paths, false)
}
