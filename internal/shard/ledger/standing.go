package ledger

import (
	"time"

	"keelstone.example/keelstone/internal/consensus/rounds"
)

// unsureFor is how long a poll of the committee, and the replay after it, usually take at most.
const unsureFor = 1500 * time.Millisecond

// Standing says whether the applied round can be taken for the present.
type Standing int

// The standings.
const (
	// Unsure: the process has just started, or was held up, and is asking the
	// committee. Any deadline or refusal that it gave would rest on an old round.
	Unsure Standing = iota
	// Behind: it has not reached the committee's newest round, and may not soon.
	Behind
	// CaughtUp: it has reached that round, and has run ever since.
	CaughtUp
)

// Standing returns the ledger's standing.
func (l *Ledger) Standing() Standing {
	poll, began := l.cfg.Rounds.Poll()
	switch {
	case l.cfg.Rounds.HeldUp():
		return Unsure
	case l.caughtUpPoll == poll:
		return CaughtUp
	case l.env.Elapsed()-began < unsureFor:
		return Unsure
	}
	return Behind
}

// Lag returns how many rounds are known to be certified, and are not applied.
func (l *Ledger) Lag() int { return int(max(l.cfg.Rounds.HeardOf(), l.Round()) - l.Round()) }

// Lagging reports whether that is too many, as it can be for a ledger that once caught up.
func (l *Ledger) Lagging() bool { return l.Lag() > int(rounds.MaxLag(l.env.Network)) }

// atNewestRound reports whether the committee has been polled, and nothing later than the applied round is known.
func (l *Ledger) atNewestRound() bool {
	return l.cfg.Rounds.Polled() && l.Round() >= l.cfg.Rounds.HeardOf()
}

func (l *Ledger) noteCaughtUp() {
	if l.atNewestRound() {
		l.caughtUpPoll, _ = l.cfg.Rounds.Poll()
	}
}
