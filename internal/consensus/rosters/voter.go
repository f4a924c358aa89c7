package rosters

import (
	"errors"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/proof"
)

var (
	errLowBallot  = errors.New("the seat has promised a higher ballot")
	errEquivocal  = errors.New("the seat has already prepared an entry in this ballot")
	errNoStatuses = errors.New("the proposal lacks five statuses for its ballot")
	errIgnores    = errors.New("the proposal passes over a lock")
)

// state is what a seat has promised at one height. It is synced before any signature that rests on it leaves.
type state struct {
	Height  uint64 // of the entry that is being chosen
	Promise uint64
	// Prepared is its last prepare vote, and Requests give that entry.
	Prepared Choice
	Requests []roster.Request `cbor:",omitempty"`
	Lock     *Lock            `cbor:",omitempty"`
}

// voter has the rules that keep two entries from being chosen at one height. It does no input or output, and has no clock.
type voter struct {
	election
	state
}

// promise moves up to a ballot, and reports whether that is a change.
func (v *voter) promise(ballot uint64) bool {
	if ballot <= v.Promise {
		return false
	}
	v.Promise = ballot
	return true
}

// prepare votes for a proposal of c. An entry that five have prepared before is not judged again:
// it may be locked, and then a withdrawn approval would block its height for good.
func (v *voter) prepare(p *Proposal, c *candidate, judge func(*candidate) error) error {
	switch {
	case p.Ballot < v.Promise:
		return errLowBallot
	case p.Ballot <= v.Prepared.Ballot:
		return errEquivocal
	}
	highest, err := v.highestLock(p)
	switch earlier := p.Earlier; {
	case err != nil:
	case earlier == nil && highest == 0:
		err = judge(c)
	case earlier == nil || earlier.Ballot < highest || earlier.Ballot >= p.Ballot || earlier.Entry != c.hash || !v.validPrepared(earlier):
		err = errIgnores
	}
	if err == nil {
		v.Promise, v.Prepared, v.Requests = p.Ballot, Choice{p.Ballot, c.hash}, c.requests
	}
	return err
}

func (v *voter) highestLock(p *Proposal) (highest uint64, err error) {
	if len(p.Statuses) < proof.Quorum {
		return 0, errNoStatuses
	}
	for i := range p.Statuses {
		s := &p.Statuses[i]
		if s.Ballot != p.Ballot || i > 0 && s.Seat <= p.Statuses[i-1].Seat || !v.validStatus(s) {
			return 0, errNoStatuses
		}
		highest = max(highest, s.Locked)
	}
	return highest, nil
}

// lock takes five verified prepare votes for c, and reports whether that is a change.
func (v *voter) lock(p Prepared, c *candidate) bool {
	if p.Ballot < v.Promise || p.Ballot <= v.lockedIn() {
		return false
	}
	v.Promise, v.Lock = p.Ballot, &Lock{p, c.requests}
	return true
}

func (s *state) lockedIn() uint64 {
	if s.Lock == nil {
		return 0
	}
	return s.Lock.Ballot
}
