package gateway

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/proof"
)

// round is a verified checkpoint, with the binary form that clients get.
type round struct {
	*proof.Certified
	encoded []byte
}

// tip is the newest that a gateway knows. It is immutable.
type tip struct {
	newest *round
	since  time.Time // when newest arrived
	// cut is nil until a round has been announced. cutOf may trail newest, which
	// can arrive with an answer, as a bare checkpoint.
	cut   proof.Cut
	cutOf *round
	// replaced is closed when there is a newer tip.
	replaced chan struct{}
}

func (t *tip) cutRound() uint64 {
	if t.cutOf == nil {
		return 0
	}
	return t.cutOf.Round()
}

// ledger verifies rounds and keeps the latest few.
type ledger struct {
	verifier    *proof.Verifier
	pausedAfter time.Duration
	current     atomic.Pointer[tip] // replaced under mu

	mu     sync.Mutex
	recent [keptRounds]*round // by round number, modulo the size
}

func newLedger(network *proof.Network, pausedAfter time.Duration) (*ledger, error) {
	l := &ledger{verifier: proof.NewVerifier(network), pausedAfter: pausedAfter}
	l.current.Store(&tip{replaced: make(chan struct{})})
	if _, err := l.verify(proof.Checkpoint{Header: network.Genesis}); err != nil {
		return nil, fmt.Errorf("the network's genesis: %w", err)
	}
	return l, nil
}

func (l *ledger) tip() *tip { return l.current.Load() }

func (l *ledger) paused() bool {
	t := l.tip()
	return t.newest.Round() == 0 || time.Since(t.since) > l.pausedAfter
}

// kept returns a recent round, or nil.
func (l *ledger) kept(number uint64) *round {
	l.mu.Lock()
	defer l.mu.Unlock()
	if r := l.recent[number%keptRounds]; r != nil && r.Round() == number {
		return r
	}
	return nil
}

// verify checks a checkpoint, unless its header is known, and remembers it.
func (l *ledger) verify(c proof.Checkpoint) (*round, error) {
	if r := l.kept(c.Round); r != nil && r.Header() == c.Header {
		return r, nil
	}
	certified, err := l.verifier.VerifyVotes(c)
	if err != nil {
		return nil, err
	}
	r := &round{certified, c.Append(nil)}

	l.mu.Lock()
	defer l.mu.Unlock()
	if kept := &l.recent[c.Round%keptRounds]; *kept == nil || (*kept).Round() < c.Round {
		*kept = r
	}
	if t := *l.tip(); t.newest == nil || c.Round > t.newest.Round() {
		t.since = time.Now()
		if t.cut == nil {
			// Nothing has been seen to arrive yet, so only the header can tell its age.
			t.since = t.since.Add(-max(0, time.Since(time.UnixMilli(c.Time))))
		}
		t.newest = r
		l.replace(t)
		newestRound.Set(float64(c.Round))
	}
	return r, nil
}

// learn takes an announced round, and the handovers that lead to it.
func (l *ledger) learn(announced chain.Round, handovers []proof.Handover) error {
	if t := l.tip(); t.cut != nil && announced.Header.Round <= t.cutRound() {
		return nil
	}
	if announced.Header.Round == 0 && len(announced.Cut) == 0 {
		return nil // from a certifier that has seen no round yet
	}
	if err := errors.Join(announced.Check(), l.verifier.Learn(handovers...)); err != nil {
		return err
	}
	r, err := l.verify(announced.Checkpoint())
	if err != nil {
		return err
	}
	if handover, ok := announced.Handover(); ok {
		if err := l.verifier.Learn(handover); err != nil {
			return err
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if t := *l.tip(); t.cut == nil || r.Round() > t.cutRound() {
		t.cut, t.cutOf = announced.Cut, r
		l.replace(t)
	}
	return nil
}

func (l *ledger) replace(t tip) {
	t.replaced = make(chan struct{})
	close(l.current.Swap(&t).replaced)
}
