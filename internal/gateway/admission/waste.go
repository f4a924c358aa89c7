package admission

import (
	"sync/atomic"

	"keelstone.example/keelstone/proof"
)

// Waste follows how many of a caller's latest requests were work for nothing new,
// or were aimed at one part of the tree. The zero value has seen none. It is safe
// for concurrent use, though updates that race may be lost.
type Waste struct {
	parts atomic.Int32 // of whole
	// subtrees holds the first bytes of the caller's last four state IDs.
	subtrees atomic.Uint32
}

const (
	whole      = 1 << 24
	remembered = 256 // about how many requests count
	// ordinaryWaste is forgiven: honest callers retry, poll and look up old states too.
	ordinaryWaste = 0.25
	// mostWaste lets a few requests through, by which a caller that has stopped is known.
	mostWaste = 0.98
)

// Note counts a request that a shard has answered. Honest IDs are hashes, so one
// in the subtree of one just before it counts as ground.
func (w *Waste) Note(id proof.Hash, wasted bool) {
	subtrees := w.subtrees.Load()
	w.subtrees.Store(subtrees<<8 | uint32(id[0]))
	for shift := 0; shift < 32; shift += 8 {
		wasted = wasted || byte(subtrees>>shift) == id[0]
	}
	parts := w.parts.Load()
	parts -= parts / remembered
	if wasted {
		parts += whole / remembered
	}
	w.parts.Store(parts)
}

// Share is 0 for an ordinary caller, and nearly 1 for one that does nothing useful.
func (w *Waste) Share() float64 {
	beyondOrdinary := (float64(w.parts.Load())/whole - ordinaryWaste) / (1 - ordinaryWaste)
	return min(max(beyondOrdinary, 0), mostWaste)
}
