package propose

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/wire"
)

// keptBytes is how much of a slice's attested steps is kept for a seat that asks
// again. A round at the peak rate has three times as much, and one that waits
// for a failing committee ten times.
const keptBytes = 24 << 20

// outbox sends a slice's parts to the seats' checkers, and keeps them for any that
// asks again. The jobs that build a step add to it while the loop reads it.
type outbox struct {
	env loop.Env

	closed atomic.Bool // nobody needs the parts, so those still queued for a slow seat are dropped

	mu    sync.Mutex
	to    []string
	parts []*wire.SlicePart
	sent  int   // parts go out in order, so that a simulation replays
	first uint8 // the oldest step that it has
}

// add sends a part, and any that waited for it.
func (o *outbox) add(part *wire.SlicePart) {
	part.Stale = o.closed.Load
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.closed.Load() {
		return
	}
	o.parts = append(o.parts, part)
	slices.SortFunc(o.parts[o.sent:], func(a, b *wire.SlicePart) int { return cmp.Compare(a.PartFirst, b.PartFirst) })
	for ; o.sent < len(o.parts); o.sent++ {
		next := part.First
		if o.sent > 0 && o.parts[o.sent-1].Step == part.Step {
			next = o.parts[o.sent-1].PartLast + 1
		}
		if o.parts[o.sent].PartFirst != next {
			return
		}
		for _, to := range o.to {
			o.env.Send(to, o.parts[o.sent])
		}
	}
}

// direct says where further parts go.
func (o *outbox) direct(to []string) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.to = to
}

// include sends more seats all the parts, those so far too.
func (o *outbox) include(more []string) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.to = append(o.to, more...)
	for _, part := range o.parts[:o.sent] {
		for _, to := range more {
			o.env.Send(to, part)
		}
	}
}

// whole reports whether it has dropped no step.
func (o *outbox) whole() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.first == 0
}

// sentFrom returns the parts that have been sent of a step and of all later ones.
// It returns none if that step is gone, since the later ones are of no use without it.
func (o *outbox) sentFrom(step uint8) []*wire.SlicePart {
	o.mu.Lock()
	defer o.mu.Unlock()
	if step < o.first {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(o.parts[:o.sent]), func(part *wire.SlicePart) bool { return part.Step < step })
}

// trim drops the oldest steps, up to one that five seats have attested, until
// those that are left fit keptBytes. A seat that lacks one then sits the slice out.
func (o *outbox) trim(attested uint8) {
	o.mu.Lock()
	defer o.mu.Unlock()
	bytes := 0
	for _, part := range slices.Backward(o.parts[:o.sent]) {
		if part.Step <= attested {
			bytes += len(part.Data)
		}
		if bytes > keptBytes && part.Step < math.MaxUint8 {
			o.first = part.Step + 1
			break
		}
	}
	before := len(o.parts)
	o.parts = slices.DeleteFunc(o.parts, func(part *wire.SlicePart) bool { return part.Step < o.first })
	o.sent -= before - len(o.parts)
}

func (o *outbox) close() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.closed.Store(true)
	o.parts, o.sent = nil, 0
}
