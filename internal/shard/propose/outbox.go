package propose

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/proof"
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

	mu      sync.Mutex
	to      audience
	digests map[*wire.SlicePart]proof.Hash // of those that wait their turn
	parts   []*wire.SlicePart
	sent    int   // parts go out in order, so that a simulation replays
	first   uint8 // the oldest step that it has
}

// add sends a part, and any that waited for it.
func (o *outbox) add(part *wire.SlicePart) {
	part.Stale = o.closed.Load
	digest := o.audience().digestFor(part.Data)
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.closed.Load() {
		return
	}
	if o.digests == nil {
		o.digests = map[*wire.SlicePart]proof.Hash{}
	}
	o.digests[part] = digest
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
		o.to.sendPart(o.env, o.parts[o.sent], o.digests[o.parts[o.sent]])
		delete(o.digests, o.parts[o.sent])
	}
}

func (o *outbox) audience() audience {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.to
}

// direct says where further parts go.
func (o *outbox) direct(to audience) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.to = to
}

// include is direct for an audience that has more seats. Those are sent the parts so far.
func (o *outbox) include(to, more audience) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.to = to
	for _, part := range o.parts[:o.sent] {
		more.sendPart(o.env, part, proof.Hash{})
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
// those that are left fit so many bytes. A seat that lacks one then sits the slice out.
func (o *outbox) trim(attested uint8, keep int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	bytes := 0
	for _, part := range slices.Backward(o.parts[:o.sent]) {
		if part.Step <= attested {
			bytes += len(part.Data)
		}
		if bytes > keep && part.Step < math.MaxUint8 {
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
	o.parts, o.digests, o.sent = nil, nil, 0
}
