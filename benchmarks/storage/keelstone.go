package main

import (
	"errors"
	"fmt"
	"math"

	"keelstone.example/keelstone/internal/store/genesis"
	"keelstone.example/keelstone/internal/store/leafstore"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// storeEngine is the leaf store alone.
type storeEngine struct {
	store *leafstore.Store
	last  uint8 // subtree
}

func openStore(c config) (engine, error) {
	store, err := leafstore.Open(disk.OS(c.dir), c.store)
	return storeEngine{store, uint8(c.subtrees - 1)}, err
}

func (e storeEngine) load(g genesis.Generated) error { return e.store.FillFrom(0, e.last, 0, g.Scan) }

func (e storeEngine) insert(round uint64, leaves []proof.Leaf) error {
	return errors.Join(e.store.Append(0, e.last, round, leaves), e.store.Maintain())
}

func (e storeEngine) status() string {
	st := e.store.Stats()
	return fmt.Sprintf("%d MB in memory, %.1f B a leaf on disk", st.MemoryBytes/1e6, float64(st.DiskBytes)/float64(st.Leaves))
}

func (e storeEngine) close() error { return e.store.Close() }

func (e storeEngine) settle() {}

func (e storeEngine) readBucket(prefix proof.Hash, bits int, round uint64, dst []proof.Leaf) ([]proof.Leaf, error) {
	buckets := []leafstore.Bucket{{Prefix: prefix, Bits: bits, Most: math.MaxInt, Leaves: dst}}
	err := e.store.Read(buckets, round)
	return buckets[0].Leaves, err
}

func (e storeEngine) scan(subtree uint8, round uint64, visit func([]proof.Leaf) error) error {
	return e.store.Scan(subtree, 0, round, visit)
}
