// Package absent keeps the absence proofs that leaders send with their acceptances, at a gateway or a seat.
package absent

import (
	"slices"
	"sync"

	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/crypto/branch"
	"keelstone.example/keelstone/internal/sys/shelf"
	"keelstone.example/keelstone/proof"
)

// LateRounds is how long after its deadline a spend's outcome can be proved without its shard.
const LateRounds = 6

// restartJump is less than a restart of a log adds to its cut, and more than rounds add while a proof is kept.
const restartJump = 1 << 30

// Proofs is safe for concurrent use. Nearly all that it holds is dropped unread, so it
// does no work for a single proof until one is looked for.
type Proofs struct {
	mu      sync.Mutex
	batches shelf.Shelf[*batch]
	index   map[proof.Hash][]entry // oldest first: a state may be in several entries, of which some were never marked
	behind  bool                   // a batch has come since the index was brought up to date
}

type batch struct {
	*wire.Absences
	indexed bool
}

type entry struct {
	branch branch.Branch
	in     *batch
}

// New returns an empty store of up to limit bytes.
func New(limit int) *Proofs {
	p := new(Proofs)
	p.batches = shelf.Shelf[*batch]{Limit: limit, Dropped: p.unindex}
	return p
}

// Add keeps a leader's message.
func (p *Proofs) Add(shard uint16, m *wire.Absences) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.behind = true
	p.batches.Add(shard, &batch{Absences: m}, len(m.Data))
}

// Of returns a shard's messages.
func (p *Proofs) Of(shard uint16) (messages []*wire.Absences) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, b := range p.batches.Of(shard) {
		messages = append(messages, b.Absences)
	}
	return messages
}

// Find returns a state's newest proof, or nil.
func (p *Proofs) Find(id proof.Hash) branch.Branch {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.behind {
		p.catchUp()
	}
	if entries := p.index[id]; len(entries) > 0 {
		return entries[len(entries)-1].branch
	}
	return nil
}

func (p *Proofs) catchUp() {
	if p.behind = false; p.index == nil {
		p.index = map[proof.Hash][]entry{}
	}
	for _, b := range p.batches.Items() {
		if b.indexed {
			continue
		}
		b.indexed = true
		for id, absence := range wire.Branches(b.Data) {
			p.index[id] = append(p.index[id], entry{absence, b})
		}
	}
}

func (p *Proofs) unindex(b *batch) {
	if !b.indexed {
		return
	}
	for id := range wire.Branches(b.Data) {
		p.index[id] = slices.DeleteFunc(p.index[id], func(e entry) bool { return e.in == b })
		if len(p.index[id]) == 0 {
			delete(p.index, id)
		}
	}
	if len(p.index) == 0 {
		p.index = nil // a map never shrinks
	}
}

// Forget takes a certified round. It drops the proofs of the spends that are certified by then, since
// the seats' witnesses suffice for those. A cut also passes entries that expired or were lost with their log.
func (p *Proofs) Forget(round uint64, cut proof.Cut) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.batches.Drop(func(shard uint16, b *batch) bool {
		span, _ := cut.Of(shard)
		certified := round <= b.Deadline && b.Index <= span.Index && span.Index-b.Index < restartJump
		return certified || round > b.Deadline+LateRounds
	})
}
