package ledger

import (
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/proof"
)

// Span is a shard's range of subtrees, and its position in its log, in one round.
type Span proof.ShardCut

// Has reports whether a subtree lies in the range.
func (s Span) Has(subtree uint8) bool { return s.First <= subtree && subtree <= s.Last }

// Subtrees yields the subtrees of the range, in order.
func (s Span) Subtrees(yield func(uint8) bool) {
	for subtree := int(s.First); subtree <= int(s.Last); subtree++ {
		if !yield(uint8(subtree)) {
			return
		}
	}
}

// Above yields the subtrees above the range, which are those that a split can have taken.
func (s Span) Above(yield func(uint8) bool) {
	if s.Last < proof.Subtrees-1 {
		Span{First: s.Last + 1, Last: proof.Subtrees - 1}.Subtrees(yield)
	}
}

// Placement finds a shard's span in any round. It is safe in jobs.
type Placement struct {
	shard uint16
	first uint8 // of a shard that a split made
}

// Span returns the shard's span in a cut. Before the split that makes a shard,
// that is the range which it will get, at the start of its own log.
func (p Placement) Span(cut proof.Cut) Span {
	if span, ok := cut.Of(p.shard); ok {
		return Span(span)
	}
	return Span{Shard: p.shard, First: p.first, Last: cut.Owner(p.first).Last}
}

// In reports whether a round's cut names the shard.
func (p Placement) In(round chain.Round) bool {
	_, ok := round.Cut.Of(p.shard)
	return ok
}

// Placement returns the shard's placement.
func (l *Ledger) Placement() Placement {
	origin, _ := l.env.Roster().Origin(l.cfg.Shard)
	return Placement{shard: l.cfg.Shard, first: origin.First}
}

// SpanIn returns the shard's span in a round.
func (l *Ledger) SpanIn(round chain.Round) Span { return l.Placement().Span(round.Cut) }

// Born reports whether the applied round names the shard. Until then its range
// belongs to the shard that is being split.
func (l *Ledger) Born() bool { return l.Placement().In(l.applied) }
