package tree

import "keelstone.example/keelstone/proof"

// Patch applies the places of a stored patch, which may hold anything, to a
// subtree of a tree that is not started. The subtree then has no root, and can
// be used only after Seal or Load. Different subtrees may be patched at once.
func (t *Tree) Patch(subtree uint8, places []byte) error {
	b := &t.bases[subtree]
	b.mu.Lock()
	defer b.mu.Unlock()
	defer b.account()
	b.reserve(2 * len(places)) // or a sweep's records would be moved many times as they grew
	p := patcher{contents: &b.contents, unread: places}
	b.root, b.hash = p.place(b.root, proof.TopDepth), proof.Hash{}
	if p.failed || len(p.unread) > 0 {
		return errBadPatch
	}
	if b.garbage > len(b.arena)/8 {
		b.compact()
	}
	return nil
}

// patcher applies one patch. A place that no patch has given yet is absent.
type patcher struct {
	*contents
	unread []byte
	failed bool
}

// read returns nil if the patch has failed, or fails for want of n bytes.
func (p *patcher) read(n int) []byte {
	if p.failed || len(p.unread) < n {
		p.failed = true
		return nil
	}
	read := p.unread[:n]
	p.unread = p.unread[n:]
	return read
}

// place reads a place over the record that is there, and returns the one that now is.
func (p *patcher) place(old ref, depth int) ref {
	mark := p.read(1)
	switch {
	case p.failed:
		return old
	case mark[0]&nodeMark == 0:
		return p.bucket(old, int(mark[0]))
	case depth >= proof.MaxDepth || mark[0] > nodeMark|withLeft|withRight:
		p.failed = true
		return old
	}
	node := old
	if !old.isNode() {
		p.reserve(nodeSize)
		node = p.move(old, nodeSize, nodeKind)
		p.arena.setChildren(node, absent, absent)
	}
	left, right := p.arena.child(node, 0), p.arena.child(node, 1)
	if mark[0]&withLeft != 0 {
		left = p.place(left, depth+1)
	}
	if mark[0]&withRight != 0 {
		right = p.place(right, depth+1)
	}
	p.reserve(nodeSize)
	return p.link(node, left, right)
}

func (p *patcher) bucket(old ref, count int) ref {
	header := p.read(1 + proof.HashSize)
	if p.failed {
		return old
	}
	given, chain := int(header[0]), proof.Hash(header[1:])
	tags, kept := p.read(given*proof.TagSize), count-given
	switch {
	case p.failed:
		return old
	case old.isNode() || kept < 0 || count > proof.MaxCapacity:
		p.failed = true
		return old
	case kept > 0 && old == absent: // a later sweep will give it whole
		return absent
	case kept > 0 && p.arena.count(old) != kept:
		p.failed = true
		return old
	}
	p.reserve(bucketSize(count))
	bucket := p.refit(old, count, kept > 0)
	*p.arena.hash(bucket) = chain
	p.arena.setTags(bucket, count, tags)
	return bucket
}

// Seal hashes a patched subtree from its buckets up, and reports whether that
// gives the wanted root. If so, every tag and chain in it is the certified one.
// If not, it drops the subtree. Different subtrees may be sealed at once.
func (t *Tree) Seal(subtree uint8, want proof.Hash) bool {
	b := &t.bases[subtree]
	sealed := b.seal(want)
	if !sealed {
		t.Drop(subtree)
	}
	return sealed
}

func (b *base) seal(want proof.Hash) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	l := b.layer()
	root, whole := l.arena.rehash(l.root)
	if !whole || root != want {
		return false
	}
	b.hash = root
	if b.root != absent {
		b.compact()
		b.account()
	}
	return true
}

// rehash works out the hash of each node under a record, unless a place is absent.
func (a arena) rehash(r ref) (hash proof.Hash, whole bool) {
	if r == absent {
		return hash, false
	}
	if !r.isNode() {
		return a.bucketHash(r), true
	}
	left, leftWhole := a.rehash(a.child(r, 0))
	right, rightWhole := a.rehash(a.child(r, 1))
	hash = proof.NodeHash(left, right)
	if !r.isTwig() {
		*a.hash(r) = hash
	}
	return hash, leftWhole && rightWhole
}
