package rosters

import (
	"slices"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/proof"
)

// tally has each seat's latest verified signatures at one height. It keeps one of each kind, so no liar can fill it.
type tally struct {
	election
	statuses                 [roster.Seats]*Status
	prepares, locks, commits bySeat
	installs                 bySeat // of the view's own entry
}

type bySeat [roster.Seats]*Vote

func (t *tally) take(seat uint8, v Votes, installed *proof.Signature) {
	if s, held := v.Status, t.statuses[seat]; s != nil && s.Seat == seat && (held == nil || s.Ballot > held.Ballot) && t.validStatus(s) {
		t.statuses[seat] = s
	}
	keep := func(votes *bySeat, v *Vote, statement func(Choice) []byte) {
		if v != nil && (votes[seat] == nil || v.Ballot > votes[seat].Ballot) && t.key(seat).Verify(statement(v.Choice), v.Signature) {
			votes[seat] = v
		}
	}
	keep(&t.prepares, v.Prepared, t.prepareStatement)
	keep(&t.locks, v.Locked, t.lockStatement)
	if v.Commit != nil && v.Commit.Ballot == 0 {
		keep(&t.commits, v.Commit, t.commitStatement)
	}
	if installed != nil && !t.view.Counts() && !t.view.Entry().Seats[seat].Vacant() {
		keep(&t.installs, &Vote{Signature: *installed}, func(Choice) []byte { return t.installedStatement() })
	}
}

// counted returns the view with five seats' word that they have installed it, or nil if it has that already or cannot yet.
func (t *tally) counted() *roster.View {
	_, installs, ok := t.installs.quorum()
	if !ok || t.view.Counts() {
		return nil
	}
	counted := *t.view
	counted.Installed = installs[:proof.Quorum]
	return &counted
}

// quorum returns the choice that five of the votes are for, if there is one, and all the votes for it.
func (votes *bySeat) quorum() (Choice, roster.Votes, bool) {
	for _, one := range votes[:roster.Seats-proof.Quorum+1] {
		var same roster.Votes
		for seat, v := range votes {
			if one != nil && v != nil && v.Choice == one.Choice {
				same = append(same, roster.Vote{Seat: uint8(seat), Signature: v.Signature})
			}
		}
		if len(same) >= proof.Quorum {
			return one.Choice, same, true
		}
	}
	return Choice{}, nil, false
}

// reachedBy returns the highest ballot that so many seats have promised, or passed.
func (t *tally) reachedBy(seats int) uint64 {
	var ballots [roster.Seats]uint64
	for seat, s := range t.statuses {
		if s != nil {
			ballots[seat] = s.Ballot
		}
	}
	slices.Sort(ballots[:])
	return ballots[roster.Seats-seats]
}
