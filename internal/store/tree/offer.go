package tree

import (
	"keelstone.example/keelstone/internal/crypto/insert"
	"keelstone.example/keelstone/proof"
)

const (
	offerVersion = 1

	// MaxOpenedBytes bounds what Opened returns. Buckets beyond it are left out.
	MaxOpenedBytes = 24 << 20

	offerBatch = 32 // buckets checked in one plan
)

// Opened returns the buckets that Fork had to open, for the followers' Offer,
// or nil if there were none. It encodes them on each call:
//
//	version(1), then for each bucket: count(1) leaves(72 x count)
func (o *Overlay) Opened() []byte {
	size, fitting := 1, o.opened
	for i, b := range o.opened {
		if size+1+b.count*proof.LeafSize > MaxOpenedBytes {
			fitting = o.opened[:i]
			break
		}
		size += 1 + b.count*proof.LeafSize
	}
	if len(fitting) == 0 {
		return nil
	}
	out := append(make([]byte, 0, size), offerVersion)
	for _, b := range fitting {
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
