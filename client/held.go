package client

import (
	"fmt"
	"slices"
	"sync"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/proof"
)

// If every machine of a network is put back on old data, it certifies rounds a second time, and
// no node can tell. A client that holds a later round can. So a client takes an answer only from
// a round that it has linked to the one that it holds, and holds only rounds that it has so linked.

// ForkError is two certified rounds that cannot be on one chain: the network has gone back, or runs
// twice, and states may be spent again. The client has shown them to the gateway, which stops
// the certifiers. It takes no answer from Other's chain until the committee is changed.
type ForkError struct{ Held, Other proof.Checkpoint }

func (e *ForkError) Error() string {
	return fmt.Sprintf("the network has gone back or forked: its round %d (%v) is not on one chain with round %d (%v), which this client verified before; tell its operators",
		e.Other.Round, e.Other.Hash(), e.Held.Round, e.Held.Hash())
}

// linkedRounds is how many of the latest rounds' hashes a client keeps, for answers that come out of order.
const linkedRounds = 256

// held is the chain that a client and its forks follow.
type held struct {
	mu     sync.Mutex
	tip    *round // nil until the first
	linked [linkedRounds]linkedRound
	// heard has the starts of the hashes that gateways have lately given for linked rounds' ancestors. A late answer may be of one.
	heard   [linkedRounds][pb.HeldHashSize]byte
	heardAt int
	forked  bool // some round has contradicted it
}

type linkedRound struct {
	number uint64
	hash   proof.Hash
}

// contact is what a caller knows about where a round came from.
type contact struct {
	// since is the round that was held when the request began. A gateway that shows an earlier one is behind.
	since uint64
	// heldHash is the gateway's word for the starts of hashes on the answer's chain, from that of the round which the request named.
	heldHash []byte
}

// told returns the contact of one answer.
func (at contact) told(heldHash []byte) contact { return contact{at.since, heldHash} }

// heldRound returns the round that is held, or nil. One of a finished epoch shows nothing, as
// its keys may be in anyone's hands. That also frees the clients of a network that was knowingly put back.
func (c *checkpoints) heldRound() *round {
	c.held.mu.Lock()
	defer c.held.mu.Unlock()
	return c.currentTip()
}

func (c *checkpoints) currentTip() *round {
	h := &c.held
	if h.tip != nil && c.checkCurrent(h.tip) != nil {
		h.forget()
		c.heldNumber.Store(0)
	}
	return h.tip
}

// beginAt holds the round of an earlier run, before any other has come.
func (c *checkpoints) beginAt(r *round) {
	h := &c.held
	h.mu.Lock()
	defer h.mu.Unlock()
	if r.Round() != 0 {
		h.link(r)
		h.tip = r
		c.heldNumber.Store(r.Round())
	}
}

// The caller of forget and of link holds mu.
func (h *held) forget() {
	h.tip, h.linked, h.forked = nil, [linkedRounds]linkedRound{}, false
	clear(h.heard[:])
}

func (h *held) link(r *round) {
	r.linked.Store(true)
	for _, l := range [...]linkedRound{{r.Round() - 1, r.checkpoint.Previous}, {r.Round(), r.hash}} {
		if place := &h.linked[l.number%linkedRounds]; place.number < l.number {
			*place = l
		}
	}
}

// compare links a current round to the held one, or finds that they conflict, if that takes no proof.
// Otherwise it returns the held round, to which the caller must link it. onto is nil, or a round that r is proved to share a chain with.
func (c *checkpoints) compare(r *round, at contact, onto *round) (unlinked *round, err error) {
	h := &c.held
	h.mu.Lock()
	defer h.mu.Unlock()
	tip, number := c.currentTip(), r.Round()
	if number == 0 || r.linked.Load() { // the genesis is on every chain
		return nil, nil
	}
	if r.fork != nil {
		return nil, r.fork
	}
	known := h.linked[number%linkedRounds]
	switch {
	case tip == nil:
	case known.number == number && known.hash != r.hash, contradict(tip, r):
		return nil, c.forkOf(tip, r)
	case known.number == number, number == tip.Round()+1, number == tip.Round(), number+1 == tip.Round():
	case onto != nil && (onto == tip || number <= onto.Round()):
	case h.vouchedBy(at.heldHash):
	case !h.forked && number < tip.Round() && slices.Contains(h.heard[:], [pb.HeldHashSize]byte(r.hash[:])):
	default:
		return tip, nil
	}
	h.link(r)
	for i, hash := range splitHashes(at.heldHash) {
		if i > 0 { // the first is that of the named round, which may be after r, and so be no ancestor
			h.heard[h.heardAt], h.heardAt = hash, (h.heardAt+1)%len(h.heard)
		}
	}
	if tip == nil || number > tip.Round() {
		h.tip = r
		c.heldNumber.Store(number)
		c.saver.note(r)
	}
	return nil, nil
}

// vouchedBy reports whether a gateway says that the held round is on its chain. A false word can do harm only once
// the network has gone back, so it counts until that is seen. A word about an earlier round would not do, as two
// branches may both descend from that. The caller holds mu.
func (h *held) vouchedBy(heldHash []byte) bool {
	return h.tip != nil && !h.forked && slices.Contains(splitHashes(heldHash), [pb.HeldHashSize]byte(h.tip.hash[:]))
}

func splitHashes(heldHash []byte) (hashes [][pb.HeldHashSize]byte) {
	for ; len(heldHash) >= pb.HeldHashSize && len(hashes) < pb.MaxHeldHashes; heldHash = heldHash[pb.HeldHashSize:] {
		hashes = append(hashes, [pb.HeldHashSize]byte(heldHash))
	}
	return hashes
}

// vouchedBy is held.vouchedBy, for a caller that holds no lock.
func (c *checkpoints) vouchedBy(heldHash []byte) bool {
	c.held.mu.Lock()
	defer c.held.mu.Unlock()
	return c.held.vouchedBy(heldHash)
}

// forkOf notes that r is off the chain of tip. The caller holds held.mu.
func (c *checkpoints) forkOf(tip, r *round) *ForkError {
	c.held.forked, r.fork = true, &ForkError{Held: tip.checkpoint, Other: r.checkpoint}
	c.newest.Store(c.heldNumber.Load()) // the other chain may be longer
	return r.fork
}

// contradict reports whether two headers alone show that they are not on one chain. Dates never fall along a chain.
func contradict(a, b *round) bool {
	if a.Round() > b.Round() {
		a, b = b, a
	}
	return chain.Contradict(a.Header(), b.Header()) || a.checkpoint.Time > b.checkpoint.Time
}
