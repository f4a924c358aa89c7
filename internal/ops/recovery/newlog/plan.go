package newlog

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/consensus/fence"
	"keelstone.example/keelstone/proof"
)

// A restart lies this far above all that is known of the old log, so that it is also above
// what a certifier that did not answer holds, and what is marked before the roster arrives.
const termMargin, indexMargin = 1 << 11, 1 << 32

// terms is what the seats hold of one shard's log, as far as its replicas have signed it.
type terms struct {
	marked, claimed [roster.Seats]uint64
	claimedNow      uint64 // the highest claim of a present key
}

func (s *survey) terms(shard uint16) (t terms) {
	network, nodes := s.env.Network.ID, s.env.Roster()
	var marked, claimed [roster.Seats]uint64 // also by keys that the roster may have forgotten
	for seat, k := range s.fresh {
		i := slices.IndexFunc(k.Fence, func(r fence.Record) bool { return r.Claim.Shard == shard })
		if i < 0 {
			continue
		}
		claim, mark := k.Fence[i].Claim, k.Fence[i].Mark
		t.marked[seat], marked[seat] = verified(mark.Term, mark.Verify(network, nodes, shard))
		t.claimed[seat], claimed[seat] = verified(claim.Term, claim.Verify(network, nodes))
		if claim.Current(network, nodes) {
			t.claimedNow = max(t.claimedNow, claim.Term)
		}
	}
	// Anyone can make up what cannot be verified, so that never leads further than highest allows.
	span, _ := s.latest.Cut.Of(shard)
	lastMarked := highest(marked, span.Term)
	lastClaimed := highest(claimed, lastMarked)
	for seat := range roster.Seats {
		if marked[seat] <= lastMarked {
			t.marked[seat] = marked[seat]
		}
		if claimed[seat] <= lastClaimed {
			t.claimed[seat] = claimed[seat]
		}
	}
	return t
}

// verified returns a statement's term if a listed key signed it, and again if any key of that name may have. Each is otherwise zero.
func verified(term uint64, err error) (sure, possible uint64) {
	switch {
	case err == nil:
		return term, term
	case roster.Forged(err):
		return 0, 0
	}
	return 0, term
}

// highest returns the highest term that a seat names, of those that are believable. The last
// may be known to only one of the seats that answer, so one seat's word counts. But a liar
// with a former key could name any, so it counts only near a known term, or one that three name.
func highest(bySeat [roster.Seats]uint64, known uint64) uint64 {
	sure := max(known, fence.Vouched(bySeat, cmp.Compare))
	found := sure
	for _, term := range bySeat {
		if term > found && term-sure < termMargin {
			found = term
		}
	}
	return found
}

// plan returns the restart of a shard, given its place in the newest certified cut. That
// lies above the claims too, since the new log must be granted a later term.
func (s *survey) plan(span proof.ShardCut) (roster.Restart, error) {
	previous, _ := s.env.Roster().RestartOf(span.Shard)
	t := s.terms(span.Shard)
	replaces := highest(t.marked, span.Term)
	ceiling := fence.Ceiling(s.env.Now(), fence.Vouched(t.marked, cmp.Compare))
	above := max(highest(t.claimed, replaces), previous.At.Term, min(t.claimedNow, ceiling))
	if previous.Awaits(s.latest.Cut) { // it has failed, and has made former keys of all that signed the old log
		for seat := range roster.Seats {
			replaces = max(replaces, min(t.marked[seat], ceiling))
			above = max(above, replaces, min(t.claimed[seat], ceiling))
		}
	}
	index := max(span.Index, previous.At.Index)
	overCeiling := above-min(above, ceiling) > 2*termMargin
	mayOverflow := above > math.MaxUint64-2*termMargin || index > math.MaxInt64
	if overCeiling || mayOverflow {
		return roster.Restart{}, fmt.Errorf("shard %d has got to term %d and index %d, which no new log can follow: "+
			"check this machine's clock, and if that is right, one of its replicas has lied", span.Shard, above, index)
	}
	return roster.Restart{Shard: span.Shard, Replaces: replaces, At: proof.Position{Term: above + termMargin, Index: index + indexMargin}}, nil
}

// outdates reports whether some seat holds what would keep an awaited restart from happening: a later
// mark than it replaces, or a cut that has reached its term.
func (s *survey) outdates(restart roster.Restart) bool {
	t := s.terms(restart.Shard)
	markedLater := slices.Max(t.marked[:]) > restart.Replaces
	span, _ := s.latest.Cut.Of(restart.Shard)
	return markedLater || span.Term >= restart.At.Term
}
