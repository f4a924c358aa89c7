package main

import (
	"sort"

	"keelstone.example/keelstone/internal/store/genesis"
	"keelstone.example/keelstone/internal/store/leafstore"
)

// unstored is a store of the later leaves, with those of round 0 computed when they are read.
type unstored struct {
	first genesis.Generated
	later *leafstore.Store
}

func (u unstored) Read(buckets []leafstore.Bucket, upTo uint64) error {
	err := u.later.Read(buckets, upTo)
	for i := range buckets {
		b := &buckets[i]
		from := sort.Search(int(u.first.Leaves), func(n int) bool { return u.first.Leaf(uint64(n)).ID.Compare(b.Prefix) >= 0 })
		for n := uint64(from); n < u.first.Leaves; n++ {
			leaf := u.first.Leaf(n)
			if !leaf.ID.SharesPrefix(&b.Prefix, b.Bits) {
				break
			}
			b.Leaves = append(b.Leaves, leaf)
		}
	}
	return err
}
