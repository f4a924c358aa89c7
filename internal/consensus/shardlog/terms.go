package shardlog

import (
	"cmp"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/consensus/fence"
)

const (
	// rumourStep is the most that one failed campaign raises the term on an unproven word.
	rumourStep = 16
	// rumourTicks without witnesses make a leader act on such a word.
	rumourTicks = 40
)

// rivals is what certifiers' refusals have said of other claims.
//
// A term is taken if it is plausible and a present key claimed it, or if three
// seats say so. Any other refusal is a rumour. It may come from a liar with a
// former key, so it stops nothing that is working. It may also come from an honest
// certifier that granted the term to a replica just before that was moved, and if
// two others are down the shard must get past it. So a replica that has failed
// anyway moves a small step towards it.
type rivals struct {
	bySeat   [roster.Seats]uint64 // the highest term that each has named
	taken    uint64
	rumoured uint64 // against this replica's latest claim, and at most rumourStep above it
}

func (r *rivals) giveWay() { r.taken = max(r.taken, r.rumoured) }

// takenTerm is the term that this replica's next claim must be above.
func (l *Log) takenTerm() uint64 { return max(l.wal.Term(), l.election.rivals.taken) }

// ceiling is the highest term that this replica enters or claims.
func (l *Log) ceiling() uint64 {
	return fence.Ceiling(l.env.Now(), max(l.wal.Last().Term, l.certifiedTerm))
}

// dropVoidTerm takes the replica out of a stored term that has no successor.
func (l *Log) dropVoidTerm() {
	term, settled := l.wal.Term(), l.wal.Last().Term
	if fence.Void(l.env.Now(), term, settled) {
		l.env.Log.Warn("leaving an impossible term", "term", term)
		l.wal.LowerTerm(fence.InPlaceOfVoid(settled))
	}
}

// ownClaim is the claim that this replica leads or campaigns under, or zero.
func (l *Log) ownClaim() fence.Claim {
	if c := l.election.campaign; c != nil && c.candidacy != nil {
		return c.candidacy.Claim()
	}
	return l.Claim()
}

// onRefused hears from a seat of a rival claim.
func (l *Log) onRefused(seat int, by fence.Claim) {
	own, r := l.ownClaim(), &l.election.rivals
	rival := by != own && by.Shard == own.Shard && by.Term >= own.Term
	if own.Term == 0 || !rival {
		return
	}
	r.bySeat[seat] = max(r.bySeat[seat], by.Term)
	taken := fence.Vouched(r.bySeat, cmp.Compare)
	if by.Term <= l.ceiling() && fence.Plausible(by.Term, own.Term) && by.Current(l.env.Network.ID, l.env.Roster()) {
		taken = max(taken, by.Term)
	}
	if taken < own.Term {
		r.rumoured = max(r.rumoured, own.Term+min(by.Term-own.Term, rumourStep))
		return
	}
	r.taken = max(r.taken, taken)
	switch c := l.election.campaign; {
	case taken > own.Term && l.leading != nil:
		l.noteLaterTerm()
		l.stepDown("a later term has been claimed")
	case taken > own.Term:
		l.backOff()
	case c != nil && c.mandate == nil:
		c.contested, c.deadline = true, min(c.deadline, l.env.Elapsed()+graceTime)
	}
}

// heedRumour makes a leader that gets no marks step down for a rumoured later term.
func (l *Log) heedRumour() {
	s, r := l.leading, &l.election.rivals
	if s.marker.Requested() == 0 { // it waits for its followers, and not for the certifiers
		return
	}
	if s.marker.Witnessed() {
		s.unwitnessed, r.rumoured = 0, 0
		return
	}
	s.unwitnessed++
	if s.unwitnessed >= rumourTicks && r.rumoured > l.Claim().Term {
		r.giveWay()
		l.noteLaterTerm()
		l.stepDown("marks are being refused for a later term")
	}
}
