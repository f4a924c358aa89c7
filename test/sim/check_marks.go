package sim

import (
	"slices"

	"keelstone.example/keelstone/internal/cluster/wire"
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

	// The term's later marks too: the last that was sent, how far each seat has noted them in each generation, and the entries beyond the fifth.
	last     uint64
	reached  map[uint64][proof.CommitteeSize]uint64
	unmarked []*wire.Ahead
}

func (f *firstMark) sent(m *fence.Note) {
	if m.Mark.Term != f.at.Term {
		*f = firstMark{at: m.Mark.Position(), reached: map[uint64][proof.CommitteeSize]uint64{}}
	}
	f.last = m.Mark.Index
}

func (f *firstMark) heard(seat int, m *fence.Noted) {
	if m.Term == f.at.Term && m.Index >= f.at.Index {
		f.noted.Add(seat)
		if reached := f.reached[m.Generation]; m.Index <= f.last && m.Index > reached[seat] {
			reached[seat] = m.Index
			f.reached[m.Generation] = reached
		}
	}
}

// marked is the highest index that five seats have noted in one generation.
func (f *firstMark) marked() (index uint64) {
	for _, reached := range f.reached {
		index = max(index, slices.Sorted(slices.Values(reached[:]))[proof.CommitteeSize-quorum])
	}
	return index
}

// noteMarked moves the entries that a leader has streamed to its shard's marked ones, once five seats have told it so.
func (r *run) noteMarked(l *life) {
	f := &l.firstMark
	f.unmarked = slices.DeleteFunc(f.unmarked, func(a *wire.Ahead) bool { // one that is sent again may lie behind later ones
		marked := a.Index <= f.marked()
		if marked {
			r.logOf(l.m.id.Shard).streamed(l.m, a)
		}
		return marked
	})
}

// isUnmarked reports whether an index is of such an entry that five seats have not noted. One that is
// streamed again, to a seat that was in reserve, may lie in the list behind later ones.
func (f *firstMark) isUnmarked(at proof.Position) bool {
	return at.Index > f.marked() && slices.ContainsFunc(f.unmarked, func(a *wire.Ahead) bool { return at == proof.Position{Term: a.Term, Index: a.Index} })
}

// checkCut takes a cut that a leader offers, or asks a follower to sign.
func (r *run) checkCut(l *life, cut proof.Position) {
	if l.firstMark.isUnmarked(cut) {
		r.logOf(l.m.id.Shard).failf("offers-unmarked", "%s puts forward the cut %v, which is not marked", l.m, cut)
	}
}

// notePartsEntries counts the steps that reach past the mark.
func (r *run) notePartsEntries(l *life, part *wire.SlicePart) {
	for i := range len(part.Refs) / wire.RefSize {
		if index, _ := part.Ref(i); l.firstMark.isUnmarked(proof.Position{Term: part.Term, Index: index}) {
			r.saw("steps-past-the-mark")
			return
		}
	}
}

// checkLead takes a replica's word that it leads a term.
func (r *run) checkLead(l *life, term uint64) {
	if f := l.firstMark; f.at.Term != term || f.noted.Len() < quorum {
		r.logOf(l.m.id.Shard).failf("leads-unmarked", "%s leads term %d, and %d certifiers have noted its mark %v", l.m, term, f.noted.Len(), f.at)
	}
}
