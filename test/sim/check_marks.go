package sim

import (
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/consensus/fence"
	"keelstone.example/keelstone/proof"
)

// firstMark follows the first mark of a replica's newest term. Until five
// certifiers have noted it, the replica cannot read all that its predecessor
// accepted. If it leads even so, a promise breaks only when one of those spends
// is sent again in time, which is too rare to wait for.
type firstMark struct {
	at    proof.Position
	noted ballot.Seats
}

func (f *firstMark) sent(m *fence.Note) {
	if m.Mark.Term != f.at.Term {
		*f = firstMark{at: m.Mark.Position()}
	}
}

func (f *firstMark) heard(seat int, m *fence.Noted) {
	if m.Term == f.at.Term && m.Index >= f.at.Index {
		f.noted.Add(seat)
	}
}

// checkLead takes a replica's word that it leads a term.
func (r *run) checkLead(l *life, term uint64) {
	if f := l.firstMark; f.at.Term != term || f.noted.Len() < quorum {
		r.logOf(l.m.id.Shard).failf("leads-unmarked", "%s leads term %d, and %d certifiers have noted its mark %v", l.m, term, f.noted.Len(), f.at)
	}
}
