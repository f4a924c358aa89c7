package rosters

import (
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/proof"
)

const (
	firstTimeout, longestTimeout = time.Second, 8 * time.Second

	// oneHonest is enough seats to include an honest one.
	oneHonest = roster.Seats - proof.Quorum + 1
)

// timer decides when a seat gives up a ballot. Only progress rests on it.
type timer struct {
	ballot uint64
	ends   time.Duration
}

// due returns the ballot that a seat should be in, if it has promised this one. wanted says that five back a request, or that it has a lock.
//
// The time runs only once five have reached the ballot, so a seat that is cut off does not run ahead.
// And two liars move nobody up, or they could keep any entry from being chosen.
func (t *timer) due(votes *tally, promise uint64, wanted bool, now time.Duration) uint64 {
	if reached := votes.reachedBy(oneHonest); reached > promise {
		return reached
	}
	switch {
	case promise == 0 && wanted:
		return 1
	case promise == 0:
	case t.ballot == promise && now >= t.ends && wanted:
		return promise + 1
	case t.ballot != promise && votes.reachedBy(proof.Quorum) >= promise:
		*t = timer{promise, now + timeout(promise)}
	}
	return promise
}

func timeout(ballot uint64) time.Duration {
	d := firstTimeout
	for ; ballot > 1 && d < longestTimeout; ballot-- {
		d += d / 2
	}
	return min(d, longestTimeout)
}

// propose returns a leader's proposal, or nil if it has none as yet. locks are the verified ones that the seats have shown it.
// It passes over a status whose lock it has not seen, as a liar can claim any.
func propose(votes *tally, ballot uint64, locks *[roster.Seats]*Lock, wanted []roster.Request) *Proposal {
	p := &Proposal{Ballot: ballot, Requests: wanted}
	var highest uint64
	for _, l := range locks {
		if l != nil && l.Ballot > highest && l.Ballot < ballot {
			highest, p.Earlier, p.Requests = l.Ballot, &l.Prepared, l.Requests
		}
	}
	for _, s := range votes.statuses {
		if s != nil && s.Ballot == ballot && s.Locked <= highest {
			p.Statuses = append(p.Statuses, *s)
		}
	}
	if len(p.Statuses) < proof.Quorum || len(p.Requests) == 0 {
		return nil
	}
	return p
}
