package netview

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"keelstone.example/keelstone/internal/consensus/rounds"
	"keelstone.example/keelstone/internal/consensus/trust"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/proof"
)

const keptRounds = 256

// Round is a verified checkpoint, with the binary form that clients get.
type Round struct {
	*proof.Certified
	Encoded   []byte
	Arrived   Instant               // when it was first verified here
	shorterBy time.Duration         // than a second, which the network's rounds are
	fuller    atomic.Pointer[Round] // the same round with late votes, once any have come
	lean      *Round                // the same round with only five votes, if it has more
}

// LongAfter reports whether more than some time's worth of rounds have passed since an earlier one.
func (r *Round) LongAfter(earlier uint64, d time.Duration) bool {
	return earlier+uint64(d/(time.Second-r.shorterBy)) < r.Round()
}

// Tip is the newest that a gateway knows. It is immutable.
type Tip struct {
	Newest *Round
	since  Instant // when Newest arrived
	// Cut is nil until a round has been announced. CutOf may trail Newest, which
	// can arrive with an answer, as a bare checkpoint.
	Cut   proof.Cut
	CutOf *Round
	Roots *proof.Roots // of that round
	// Replaced is closed when there is a newer tip.
	Replaced chan struct{}
}

// CutRound returns the round that certified Cut.
func (t *Tip) CutRound() uint64 {
	if t.CutOf == nil {
		return 0
	}
	return t.CutOf.Round()
}

// Chain verifies certified rounds and keeps the latest few. It is safe for concurrent use.
type Chain struct {
	shorterBy   time.Duration // see Round
	clock       Clock
	judge       *trust.Judge
	pausedAfter time.Duration
	current     atomic.Pointer[Tip] // replaced under mu

	genesis *Round

	mu     sync.Mutex
	epoch  uint32             // the newest against which the tip has been checked
	recent [keptRounds]*Round // by round number, modulo the size
}

func newChain(network *proof.Network, judge *trust.Judge, clock Clock) (*Chain, error) {
	ch := &Chain{clock: clock, shorterBy: max(time.Second-network.RoundLength, 0), judge: judge, pausedAfter: rounds.PausedAfter(network.RoundLength)}
	ch.current.Store(&Tip{Replaced: make(chan struct{})})
	var err error
	ch.genesis, err = ch.Verify(proof.Checkpoint{Header: network.Genesis})
	if err != nil {
		return nil, fmt.Errorf("the network's genesis: %w", err)
	}
	return ch, nil
}

// Tip returns the newest that is known.
func (ch *Chain) Tip() *Tip { return ch.current.Load() }

// Handovers returns the last round of each finished epoch.
func (ch *Chain) Handovers() []proof.Handover { return ch.judge.Handovers() }

// Paused reports whether no round has arrived for a while.
func (ch *Chain) Paused() bool {
	t := ch.Tip()
	return t.Newest.Round() == 0 || ch.clock.Elapsed()-t.since > ch.pausedAfter
}

// Kept returns a recent round, or nil.
func (ch *Chain) Kept(number uint64) *Round {
	ch.mu.Lock()
	defer ch.mu.Unlock()
	if r := ch.recent[number%keptRounds]; r != nil && r.Round() == number {
		return r
	}
	return nil
}

// Verify has a checkpoint judged, unless its header is known, and remembers it.
func (ch *Chain) Verify(c proof.Checkpoint) (*Round, error) {
	if r := ch.Kept(c.Round); r != nil && r.Header() == c.Header {
		return r, nil
	}
	epoch := ch.judge.Epoch()
	certified, err := ch.judge.Checkpoint(c)
	if err != nil {
		return nil, err
	}
	r := &Round{Certified: certified, Encoded: c.Append(nil), Arrived: ch.clock.Elapsed(), shorterBy: ch.shorterBy}
	if five := c; len(c.Votes) > proof.Quorum {
		five.Votes = c.Votes[:proof.Quorum]
		r.lean = &Round{Certified: certified, Encoded: five.Append(nil), shorterBy: ch.shorterBy}
	}

	ch.mu.Lock()
	defer ch.mu.Unlock()
	if ch.judge.Epoch() != epoch { // followEpoch may have run meanwhile
		if _, err := ch.judge.Checkpoint(c); err != nil {
			return nil, err
		}
	}
	if kept := &ch.recent[c.Round%keptRounds]; *kept == nil || (*kept).Round() < c.Round {
		*kept = r
	}
	if t := *ch.Tip(); t.Newest == nil || c.Round > t.Newest.Round() {
		arrived := ch.clock.Elapsed()
		// A gateway that is catching up has not seen the round arrive, so only the header can tell its age.
		byHeader := arrived - max(0, ch.clock.Now().Sub(time.UnixMilli(c.Time)))
		switch {
		case t.Cut == nil:
			t.since = byHeader
		case c.Round > t.Newest.Round()+1:
			t.since = max(t.since, byHeader)
		default:
			t.since = arrived
		}
		t.Newest = r
		ch.replace(t)
	}
	return r, nil
}

// followEpoch starts again from the genesis if a new handover shows that retired keys signed the tip.
// They can get that far only while the gateway's roster is as old as its handovers.
func (ch *Chain) followEpoch() {
	ch.mu.Lock()
	defer ch.mu.Unlock()
	if ch.epoch == ch.judge.Epoch() {
		return
	}
	ch.epoch = ch.judge.Epoch()
	if _, err := ch.judge.Votes(ch.Tip().Newest.Checkpoint()); err != nil {
		ch.recent = [keptRounds]*Round{}
		ch.replace(Tip{Newest: ch.genesis})
	}
}

// learn takes an announced round.
func (ch *Chain) learn(announced chain.Round) error {
	if t := ch.Tip(); t.Cut != nil && announced.Header.Round <= t.CutRound() && announced.Header.Epoch <= ch.judge.Epoch() {
		return nil
	}
	if announced.Header.Round == 0 && len(announced.Cut) == 0 {
		return nil // from a certifier that has seen no round yet
	}
	err := announced.Check()
	if err == nil && announced.Next != nil {
		err = ch.judge.Round(announced)
		ch.followEpoch()
	}
	if err != nil {
		return err
	}
	r, err := ch.Verify(announced.Checkpoint())
	if err != nil {
		return err
	}
	ch.mu.Lock()
	defer ch.mu.Unlock()
	if t := *ch.Tip(); t.Cut == nil || r.Round() > t.CutRound() {
		t.Cut, t.CutOf, t.Roots = announced.Cut, r, announced.Roots
		ch.replace(t)
	}
	return nil
}

func (ch *Chain) replace(t Tip) {
	t.Replaced = make(chan struct{})
	close(ch.current.Swap(&t).Replaced)
}
