package propose

import (
	"math"
	"slices"

	"keelstone.example/keelstone/internal/consensus/fence"
	"keelstone.example/keelstone/internal/shard/ledger"
)

// Dues says how far each round must go in the log for no spend to expire. The certifiers hold
// a round until it does. Only a certified round settles a due: one that is sealed may be dropped, or be a lie.
//
// All entries count up to the index that is being marked, so the five who note an entry's mark know its
// deadline before it is called accepted. Later ones count unless the log has hung, as a shard that is down holds nobody.
func (p *Proposer) Dues(marking uint64) fence.Dues {
	l, proposed := p.ledger, p.ledger.Proposed()
	next := slices.IndexFunc(proposed, func(e *ledger.Entry) bool { return e.At.Index > marking })
	if next >= 0 && p.env.Elapsed()-proposed[next].ProposedAt >= fence.DownAfter {
		proposed = proposed[:next]
	}
	return duesOf(l.Round(), p.flow.SliceLimit(), l.Tail(), proposed)
}

// duesOf works back from the end of the log, which is given in parts, to the applied round's cut.
// A slice ends at a split and at a limit of weight, so what lies before either is due a round
// earlier. Nothing is asked of a round that no slice could bring it.
//
// The last due always names the latest deadline, by which gateways judge what may be pending. If that
// round has nothing to reach, its index is zero.
func duesOf(applied uint64, limit int, log ...[]*ledger.Entry) (dues fence.Dues) {
	round, weight, latest := uint64(math.MaxUint64), 0, uint64(0)
	for _, part := range slices.Backward(log) {
		for _, e := range slices.Backward(part) {
			if !e.Offers(applied+1) && e.Split == nil {
				continue
			}
			by := round
			if len(dues) > 0 && (e.Split != nil || weight+e.Weight() > limit) {
				by--
			}
			if by <= applied { // it is too late for what lies behind this entry
				dues, by, round = nil, math.MaxUint64, math.MaxUint64
			}
			if e.Split == nil {
				by, latest = min(by, e.Deadline), max(latest, e.Deadline)
			}
			if by < round {
				dues, round, weight = append(dues, fence.Due{Round: by, Index: e.At.Index}), by, 0
			}
			weight += e.Weight()
		}
	}
	slices.Reverse(dues)
	dues = dues[:min(len(dues), fence.MaxDues-1)]
	if latest > 0 && (len(dues) == 0 || dues[len(dues)-1].Round < latest) {
		dues = append(dues, fence.Due{Round: latest})
	}
	return dues
}

// redoShortSlice drops the slice of the oldest unsealed round, if it was finished before
// an entry that is due in that round was marked. The round would wait for it in vain.
func (p *Proposer) redoShortSlice(depth int) {
	l := p.ledger
	if depth >= len(l.Overlays()) || l.Overlays()[depth].Open() {
		return
	}
	round := l.Round() + uint64(depth) + 1
	due := fence.Due{Round: round, Index: p.Dues(l.End()).Of(round)}
	if l.Overlays()[depth].Cut.Index < due.Index && due.Index <= l.End() && due != p.redone && !p.putsOff(round) {
		p.redone = due
		l.KeepOverlays(depth)
	}
}
