// Package ancestry tells a client whether the round that it holds is on the chain of its answer.
//
// A request names the held round, and the answer has the first bytes of that round's hash on the
// gateway's chain. The client asks for a consistency proof only if those are missing or not its own.
// That is the gateway's word, and need be no more: certified rounds are all on one chain unless the
// whole network has gone back, and a gateway that also lies then is beyond the fault model.
// journal/linking-in-the-answer.md compares it with a true proof.
//
// The invariants:
//
//   - Every hash in a table is that of its top round or of an ancestor, whatever replicas say. So
//     a gateway that ran on while the rest went back speaks for no round of the dropped chain.
//   - Whatever rounds callers name, memory and fetches are bounded, and no block of the window is evicted.
package ancestry

import (
	"context"
	"sync"
	"time"

	"golang.org/x/time/rate"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/gateway/netview"
	"keelstone.example/keelstone/proof"
)

const (
	// blockRounds is how many rounds are fetched together.
	blockRounds = wire.MaxRounds
	// window is the newest blocks, which stay once they are known: 97 days of one-second rounds, in 40 MB.
	// Shorter rounds get up to four times as many. Older ones share spareBlocks places, and push each other out.
	window, spareBlocks = 1 << 16, 1 << 10

	maxFetching = 16
	// Fetches a second. Those for the window end once it is full, but callers can ask for older blocks for ever.
	windowRate, spareRate = 256, 16
	// patience is how long answers wait for a fetch. They then go without the hash.
	patience = 500 * time.Millisecond
)

// Chain is the rounds that the gateway has verified.
type Chain interface {
	Tip() *netview.Tip
	Kept(number uint64) *netview.Round
	Handovers() []proof.Handover
}

// Fetch returns the headers of count rounds, which it has checked to be top or its ancestors.
type Fetch func(from uint64, count int, top *netview.Round) ([]proof.Header, error)

// short is the start of a header's hash. Zero stands for one that is not known.
type short = [pb.HeldHashSize]byte

type block struct {
	number uint64
	hashes [blockRounds]short
}

// Table is safe for concurrent use.
type Table struct {
	chain                     Chain
	fetch                     Fetch
	window                    uint64
	windowRation, spareRation *rate.Limiter

	mu  sync.Mutex
	top *netview.Round
	// first is the first round of top's epoch. No client holds an earlier one once it has seen top.
	first    uint64
	blocks   map[uint64]*block          // by place
	fetching map[uint64]context.Context // by block; each ends when answers are to wait no longer
}

// New returns an empty table. Call Follow a few times a second.
func New(network *proof.Network, chain Chain, fetch Fetch) *Table {
	return &Table{
		chain: chain, fetch: fetch, top: chain.Tip().Newest, first: 1, blocks: map[uint64]*block{}, fetching: map[uint64]context.Context{},
		window:       min(network.Rounds(window*time.Second), 4*window),
		windowRation: rate.NewLimiter(windowRate, windowRate), spareRation: rate.NewLimiter(spareRate, spareRate),
	}
}

// Follow takes the chain's new rounds, so that those need never be fetched.
func (t *Table) Follow() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.advance(t.chain.Tip().Newest)
}

// Prepare fetches what an answer about the held round will need, while its request waits for a round.
// It returns what ends with that fetch, or nil.
func (t *Table) Prepare(held uint64) <-chan struct{} {
	_, fetched := t.Hash(held, t.chain.Tip().Newest)
	return fetched
}

// Hash returns the start of the held round's hash on the chain of an answer's round, or nil. If those are
// close, the hashes of the rounds between follow.
// If a fetch that may change that is under way, it also returns what ends with that. It never blocks.
func (t *Table) Hash(held uint64, answer *netview.Round) (hash []byte, fetched <-chan struct{}) {
	if held == 0 || answer == nil {
		return nil, nil
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.advance(answer) { // the gateway has missed a round, so nothing yet shows that the answer descends from the top
		return nil, t.load(t.top.Round(), answer)
	}
	if min(held, answer.Round()) < t.first || max(held, answer.Round()) > t.top.Round() {
		return nil, nil
	}
	for _, round := range [...]uint64{held, answer.Round()} {
		if t.get(round) == (short{}) {
			return nil, t.load(round, t.top)
		}
	}
	if !t.includes(answer) {
		return nil, nil
	}
	hash = new(t.get(held))[:]
	// The client may hold a later round by the time that it reads this, from another answer. The answer's parent needs no word.
	for round := held + 1; round+1 < answer.Round() && answer.Round()-held <= pb.MaxHeldHashes && t.get(round) != (short{}); round++ {
		hash = append(hash, new(t.get(round))[:]...)
	}
	return hash, nil
}

// Await is Hash for a caller that can wait.
func (t *Table) Await(ctx context.Context, held uint64, answer *netview.Round) []byte {
	for range 3 { // the top, the answer and the held round may each need a block
		hash, fetched := t.Hash(held, answer)
		if fetched == nil {
			return hash
		}
		select {
		case <-fetched:
		case <-ctx.Done():
			return nil
		}
	}
	return nil
}

// advance moves the top up to r by way of the rounds that the chain keeps. It reports false if one is missing.
func (t *Table) advance(r *netview.Round) bool {
	if epochOf(r) > epochOf(t.top) || t.top.Round() == 0 && r.Round() > 0 {
		t.raise(r, false)
	}
	for epochOf(r) == epochOf(t.top) && t.top.Round() < r.Round() {
		next := r
		if r.Round() > t.top.Round()+1 {
			next = t.chain.Kept(t.top.Round() + 1)
		}
		if next == nil {
			return false
		}
		t.raise(next, next.Header().Previous == t.top.Header().Hash())
	}
	return true
}

func epochOf(r *netview.Round) uint32 { return r.Header().Epoch }

// raise makes r the top. Unless it is shown to descend from the old one, the table starts again.
func (t *Table) raise(r *netview.Round, descends bool) {
	if !descends {
		clear(t.blocks)
		t.first = 1
		for _, h := range t.chain.Handovers() {
			if h.Epoch < epochOf(r) {
				t.first = h.Round + 1
			}
		}
	}
	t.top = r
	t.put(r.Header())
}

// load fetches a round's block, as ancestors of anchor, unless that would be one fetch too many.
func (t *Table) load(round uint64, anchor *netview.Round) <-chan struct{} {
	number := round / blockRounds
	if waiting := t.fetching[number]; waiting != nil {
		if waiting.Err() != nil {
			return nil
		}
		return waiting.Done()
	}
	ration := t.windowRation
	if t.place(number) >= t.window {
		ration = t.spareRation
	}
	if len(t.fetching) >= maxFetching || !ration.Allow() {
		return nil
	}
	waiting, stop := context.WithTimeout(context.Background(), patience)
	t.fetching[number] = waiting
	go func() {
		defer stop()
		from := number * blockRounds
		headers, err := t.fetch(from, int(min(blockRounds, anchor.Round()-from+1)), anchor)
		t.mu.Lock()
		defer t.mu.Unlock()
		delete(t.fetching, number)
		if err == nil {
			t.store(headers, anchor)
		}
	}()
	return waiting.Done()
}

// store keeps consecutive ancestors of anchor, if that is on the table's chain or is shown by them to continue it.
func (t *Table) store(headers []proof.Header, anchor *netview.Round) {
	if i := t.top.Round() - headers[0].Round; epochOf(anchor) == epochOf(t.top) && anchor.Round() > t.top.Round() && i < uint64(len(headers)) {
		t.raise(anchor, headers[i] == t.top.Header())
	}
	if t.includes(anchor) {
		for _, h := range headers {
			t.put(h)
		}
	}
}

func (t *Table) includes(r *netview.Round) bool {
	return r.Certified == t.top.Certified || r.Round() <= t.top.Round() && t.get(r.Round()) == shortHash(r.Header())
}

func shortHash(h proof.Header) short {
	hash := h.Hash()
	return short(hash[:])
}

// place returns where a block that is not above the top's is kept.
func (t *Table) place(number uint64) uint64 {
	if t.top.Round()/blockRounds-number < t.window {
		return number % t.window
	}
	return t.window + number%spareBlocks
}

func (t *Table) get(round uint64) short {
	if b := t.blocks[t.place(round/blockRounds)]; b != nil && b.number == round/blockRounds {
		return b.hashes[round%blockRounds]
	}
	return short{}
}

func (t *Table) put(h proof.Header) {
	number := h.Round / blockRounds
	b := t.blocks[t.place(number)]
	if b == nil || b.number != number {
		b = &block{number: number}
		t.blocks[t.place(number)] = b
	}
	b.hashes[h.Round%blockRounds] = shortHash(h)
}
