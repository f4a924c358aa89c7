package rosters

import (
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/proof"
)

const (
	firstTimeout, longestTimeout = time.Second, 8 * time.Second // for a leader

	// oneHonest is enough seats to include an honest one.
	oneHonest = roster.Seats - proof.Quorum + 1
)

// timer decides when a seat gives up a ballot. Only progress rests on it.
type timer struct {
	ballot uint64
	ends   time.Duration
	// promised is the last ballot that the seat has entered, and promisedAt when.
	promised   uint64
	promisedAt time.Duration
}

// due returns the ballot that a seat should be in, if it has promised this one. wanted says that five back a request, or that it has a lock.
//
// The time runs only once five have reached the ballot, so a seat that is cut off does not run ahead.
// And two liars move nobody up, or they could keep any entry from being chosen.
func (t *timer) due(votes *tally, promise uint64, wanted bool, now time.Duration) uint64 {
	if t.promised != promise {
		t.promised, t.promisedAt = promise, now
	}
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
		t.ballot, t.ends = promise, now+timeout(promise, now-t.promisedAt)
	}
	return promise
}

// timeout is a leader's time, and twice what five seats took to store their promises, as their prepare votes will take as
// long. An outage may have passed for slow disks, so less of that is believed in the first ballots.
func timeout(ballot uint64, promising time.Duration) time.Duration {
	d, believed := firstTimeout, longestTimeout
	for ; ballot > 1 && (d < longestTimeout || believed < promising); ballot-- {
		d, believed = min(d+d/2, longestTimeout), 2*believed
	}
	return d + 2*min(promising, believed)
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
