package bench

import (
	"encoding/binary"
	"sync"
	"time"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/proof"
)

// recordLife is the least time for which a state is remembered.
const recordLife = time.Minute

// record stands in for the records of all the wallets, each of which has seen its keys born. It keeps no births,
// and says that it has any hash which it was never given. It forgets old states, whose repeats bench itself knows.
type record struct {
	mu           sync.Mutex
	newer, older map[uint64]int32 // entries, by the start of their state
	since        time.Time
}

// NewRecord returns a record of sends in memory, which vouches for every key.
func NewRecord() client.Sent { return new(record) }

func (r *record) Add(sends []client.Send) error    { return r.count(sends, 1) }
func (r *record) Remove(sends []client.Send) error { return r.count(sends, -1) }

func (r *record) count(sends []client.Send, change int32) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if time.Since(r.since) > recordLife {
		r.newer, r.older, r.since = map[uint64]int32{}, r.newer, time.Now()
	}
	for _, s := range sends {
		entries, _ := r.find(s.State)
		r.newer[binary.BigEndian.Uint64(s.State[:])] = entries + change
	}
	return nil
}

func (r *record) find(state proof.Hash) (entries int32, known bool) {
	key := binary.BigEndian.Uint64(state[:])
	if entries, known = r.newer[key]; !known {
		entries, known = r.older[key]
	}
	return entries, known
}

func (r *record) Has(states []proof.Hash) ([]bool, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	found := make([]bool, len(states))
	for i, state := range states {
		entries, known := r.find(state)
		found[i] = !known || entries != 0
	}
	return found, nil
}
