package admission

import (
	"sync/atomic"

	"keelstone.example/keelstone/proof"
)

// waste follows how many of a caller's latest requests were of one wasteful kind. The zero
// value has seen none. It is safe for concurrent use, though updates that race may be lost.
type waste struct {
	parts atomic.Int32 // of whole
	seen  atomic.Int32 // requests, up to remembered
}

const (
	whole         = 1 << 24
	remembered    = 256 // about how many requests count
	presumedSound = 16  // a new caller starts as if it had sent so many
	// ordinaryWaste is forgiven: honest callers retry, poll and look up old states too.
	ordinaryWaste = 0.25
	// mostWaste lets a few requests through, by which a caller that has stopped is known.
	mostWaste = 0.98
)

func (w *waste) note(wasted bool) {
	parts := w.parts.Load()
	counted := min(presumedSound+w.seen.Load(), remembered)
	if counted < remembered {
		w.seen.Add(1)
	}
	parts -= parts / counted
	if wasted {
		parts += whole / counted
	}
	w.parts.Store(parts)
}

// share is 0 for an ordinary caller, and nearly 1 for one that does nothing useful.
func (w *waste) share() float64 {
	beyondOrdinary := (float64(w.parts.Load())/whole - ordinaryWaste) / (1 - ordinaryWaste)
	return min(max(beyondOrdinary, 0), mostWaste)
}

// grinding follows how many of a caller's spends are aimed at one part of the tree. Honest IDs are hashes,
// so few share a subtree with one sent just before. That holds only for the order in which they
// arrive: answers come shard by shard, and a spend's comes together with those of its retries.
type grinding struct {
	waste
	latest [4]struct{ subtree, last byte } // of each ID; the last byte tells a retry from a neighbour
}

func (g *grinding) arrive(id *proof.Hash) {
	alike, last := false, id[len(id)-1]
	for _, before := range g.latest {
		alike = alike || before.subtree == id[0] && before.last != last
	}
	copy(g.latest[1:], g.latest[:])
	g.latest[0].subtree, g.latest[0].last = id[0], last
	g.note(alike)
}
