package tree

import (
	"keelstone.example/keelstone/internal/crypto/insert"
	"keelstone.example/keelstone/proof"
)

const (
	offerVersion = 1

	// MaxOpenedBytes bounds what Opened returns. Buckets beyond it are left out.
	MaxOpenedBytes = 24 << 20
	// maxKeptOpened bounds what an overlay and those under it keep for Opened. It is
	// passed only while certification is late, when a leader is short of memory.
	maxKeptOpened = 2 * MaxOpenedBytes

	offerBatch = 32 // buckets checked in one plan
)

// keepOpened keeps as many of a step's buckets for Opened as there is room for.
func (o *Overlay) keepOpened(buckets []*bucket) {
	own, room := o.own(), maxKeptOpened
	for _, r := range o.rounds[:len(o.rounds)-1] {
		room -= r.openedBytes
	}
	for _, b := range buckets {
		size := 1 + b.count*proof.LeafSize
		if own.openedBytes+size >= min(room, MaxOpenedBytes) {
			return
		}
		o.opened, own.openedBytes = append(o.opened, b), own.openedBytes+size
	}
}

// Opened returns the buckets that Fork had to open, for the followers' Offer,
// or nil if there were none. It encodes them on each call:
//
//	version(1), then for each bucket: count(1) leaves(72 x count)
func (o *Overlay) Opened() []byte {
	if len(o.opened) == 0 {
		return nil
	}
	out := append(make([]byte, 0, 1+o.own().openedBytes), offerVersion)
	for _, b := range o.opened {
		out = insert.AppendLeaves(append(out, byte(b.count)), b.leaves)
	}
	return out
}

// Offer caches buckets from another replica's Opened, so that replaying its round
// needs no reads. It is a hint: what does not match the latest snapshot is
// ignored. It hashes every leaf, so run it as a job.
func (t *Tree) Offer(opened []byte) {
	s := t.latest.Load()
	if s == nil || len(opened) == 0 || opened[0] != offerVersion {
		return
	}
	v := s.view()
	for opened = opened[1:]; len(opened) > 0; {
		var batch []*bucket
		for len(opened) > 0 && len(batch) < offerBatch {
			count := int(opened[0])
			size := min(1+count*proof.LeafSize, len(opened))
			if b := v.offered(insert.DecodeLeaves(make([]proof.Leaf, 0, count), opened[1:size])); b != nil {
				batch = append(batch, b)
			}
			opened = opened[size:]
		}
		for _, b := range genuine(t.shape, batch) {
			t.cache.put(b.at, b.leaves)
		}
	}
}

// offered opens the bucket that some leaves claim to be, unchecked.
func (v *view) offered(leaves []proof.Leaf) *bucket {
	if len(leaves) == 0 {
		return nil
	}
	b, err := v.bucketOf(&leaves[0].ID)
	if err != nil || b.count == 0 || !v.complete(&b, v.certifiedPart(&b, leaves)) {
		return nil
	}
	return &b
}
