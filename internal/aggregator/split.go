package aggregator

import (
	"slices"

	"keelstone.example/keelstone/internal/chain"
	"keelstone.example/keelstone/internal/loop"
	"keelstone.example/keelstone/internal/roster"
	"keelstone.example/keelstone/internal/tree"
	"keelstone.example/keelstone/internal/wire"
	"keelstone.example/keelstone/proof"
)

// A split takes four steps, and each can be repeated after a crash.
//
//  1. The roster names the new shard. Its replicas, the heirs, copy their range
//     and then follow each round by fetching its leaves.
//  2. Once most heirs keep up, the old shard logs a split entry, and admits
//     nothing more for that range.
//  3. The round whose cut passes that entry holds all that was accepted before
//     it, and names the new shard, whose own log takes over from there.
//  4. Once most heirs have that round on disk, the old shard drops the range.
//     Until then each of its replicas keeps it: see gift.

// placement finds a shard's range in a cut. It is safe in jobs.
type placement struct {
	shard uint16
	first uint8 // of an heir
}

func (p placement) span(cut proof.Cut) proof.ShardCut {
	if span, ok := cut.Of(p.shard); ok {
		return span
	}
	return proof.ShardCut{Shard: p.shard, First: p.first, Last: cut.Owner(p.first).Last}
}

func (r *Replica) placement() placement {
	split, _ := r.origin()
	return placement{r.shard, split.First}
}

func (r *Replica) spanOf(cut proof.Cut) proof.ShardCut { return r.placement().span(cut) }

// origin returns the split that made this shard, if one did.
func (r *Replica) origin() (roster.Split, bool) {
	for _, split := range r.env.Roster().Splits {
		if split.Shard == r.shard {
			return split, true
		}
	}
	return roster.Split{}, false
}

// born reports whether the applied round names this shard.
func (r *Replica) born() bool { return names(r.ledger.applied, r.shard) }

func names(round chain.Round, shard uint16) bool {
	_, ok := round.Cut.Of(shard)
	return ok
}

// inherit builds the next round from its leaves, which another shard logged.
func (r *Replica) inherit(next chain.Round) {
	l := r.ledger
	var found [proof.Subtrees][]proof.Leaf
	var wants []*want
	for s := int(l.span.First); s <= int(l.span.Last); s++ {
		if next.Roots[s] != l.applied.Roots[s] {
			wants = append(wants, &want{start: uint16(s) << 8, from: next.Header.Round, to: next.Header.Round,
				take: func(leaves []proof.Leaf, _ bool) error { found[s] = append(found[s], leaves...); return nil }})
		}
	}
	l.building = true
	r.transfer(l.span, wants, func(err error) {
		if err != nil {
			r.env.Fail(err)
			return
		}
		r.stack(new(overlay), 0, func(round uint64) (*tree.Overlay, error) {
			return l.tree.Fork(nil, round, slices.Concat(found[:]...), nil)
		})
	})
}

// narrow gives up the subtrees above the applied span. Their leaves stay on
// disk for the heirs.
func (r *Replica) narrow(oldLast uint8) {
	l := r.ledger
	round, span := l.applied, l.span
	l.dropOverlays(0)
	l.building, l.upkeep.flushAll = true, true
	var snap *tree.Snapshot
	l.run(func() error {
		l.tree.Fold()
		snap = l.tree.Start(round.Header.Round, span.First, span.Last, round.Roots)
		for s := int(span.Last) + 1; s <= int(oldLast); s++ {
			l.tree.Drop(uint8(s))
		}
		return nil
	}, func(error) {
		r.env.Log.Info("shard split", "round", round.Header.Round, "first", span.First, "last", span.Last)
		l.splits, l.earlier = l.splits+1, l.jobs
		if l.building = false; l.loaded() {
			l.snap = snap
			r.advance()
		}
	})
}

func (r *Replica) tendSplits() {
	for _, split := range r.env.Roster().Splits {
		switch r.shard {
		case split.Shard:
			r.tendInheritance(split)
		case split.Parent:
			r.tendHeirs(split)
		}
	}
	r.released.store()
	r.tendGifts()
}

// tendInheritance tells the old shard how far this heir is. The rounds that it
// inherited are in no log of its own, so it flushes them as soon as it is born.
func (r *Replica) tendInheritance(split roster.Split) {
	l := r.ledger
	if !l.loaded() {
		return
	}
	if r.born() && !names(l.upkeep.durable, r.shard) {
		l.upkeep.flushAll = true
	}
	loop.Broadcast(r.env, r.env.Roster().Replicas(split.Parent), &wire.Heir{Round: l.round(), Settled: r.settled()})
}

// settled reports whether this replica's disk has all the leaves that its log
// cannot give again: those that the shard inherited, and its gifts.
func (r *Replica) settled() bool {
	l := r.ledger
	return l.loaded() && names(l.upkeep.durable, r.shard) && l.gifts.whole
}

func (r *Replica) tendHeirs(split roster.Split) {
	switch {
	case r.mostHeirs(split, func(h wire.Heir) bool { return h.Settled }):
		r.released.add(split.Shard)
	case r.leader != nil && r.mostHeirs(split, func(h wire.Heir) bool { return h.Round+maxLag >= r.ledger.round() }):
		r.leader.split(split)
	}
}

func (r *Replica) mostHeirs(split roster.Split, are func(wire.Heir) bool) bool {
	heirs, n := r.env.Roster().Replicas(split.Shard), 0
	for _, node := range heirs {
		if h, ok := r.heirs[node.Name]; ok && are(h) {
			n++
		}
	}
	return n > len(heirs)/2
}

// split logs the entry that gives a range away, if none has yet.
func (a *leader) split(split roster.Split) {
	span := a.ledger.span
	if a.last != span.Last || split.First <= span.First || split.First > span.Last || !a.r.born() {
		return
	}
	if a.propose(splitEntry(wire.Split{Shard: split.Shard, First: split.First})) {
		a.last = split.First - 1
	}
}
