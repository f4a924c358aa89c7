package datagramserver_test

import (
	"slices"
	"sync"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/proof"
)

// memoryRecord is a client.Sent. Thousands of phones with a folder each would spend most of a test on files.
type memoryRecord struct {
	mu    sync.Mutex
	sends []client.Send
}

func (r *memoryRecord) Add(sends []client.Send) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.sends = append(r.sends, sends...)
	return nil
}

func (r *memoryRecord) Remove(sends []client.Send) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.sends = slices.DeleteFunc(r.sends, func(s client.Send) bool { return slices.Contains(sends, s) })
	return nil
}

func (r *memoryRecord) Has(states []proof.Hash) (has []bool, _ error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, state := range states {
		has = append(has, slices.ContainsFunc(r.sends, func(s client.Send) bool { return s.State == state }))
	}
	return has, nil
}
