package aggregator

import (
	"cmp"
	"sort"

	"keelstone.example/keelstone/internal/chain"
	"keelstone.example/keelstone/internal/tree"
	"keelstone.example/keelstone/proof"
)

// gift is a range that a split gave to another shard. Until the gift is
// released, this shard may have the only copies. So every replica holds it,
// even one that is rebuilt after the split.
type gift struct {
	proof.ShardCut // the heirs' shard and range, as they got it
	round          uint64
	roots          *proof.Roots
}

// gifts is what a ledger knows of the ranges that its shard gave away.
type gifts struct {
	list    []gift
	listed  bool
	above   uint8 // list has those above this subtree
	listing bool
	whole   bool // since the tree was loaded, the store has had all that are not released
}

// findGifts runs in a job. It lists the gifts up to a round, from the certified
// cuts, as a replica on an old disk may have a roster that lacks their splits.
func (r *Replica) findGifts(upTo chain.Round, p placement) (found []gift, err error) {
	get := func(n int) chain.Round {
		round, failed := r.rounds.history.Get(uint64(n))
		if failed != nil {
			round, err = upTo, cmp.Or(err, failed)
		}
		return round
	}
	for last := p.span(upTo.Cut).Last; last < p.span(r.cfg.Genesis.Cut).Last; {
		n := sort.Search(int(upTo.Header.Round), func(n int) bool { return p.span(get(n).Cut).Last <= last })
		before, split := get(n-1), get(n)
		if err != nil || !names(before, p.shard) { // the rest went before this shard was born
			break
		}
		found = append(found, gift{split.Cut.Owner(last + 1), split.Header.Round, split.Roots})
		last = p.span(before.Cut).Last
	}
	return found, err
}

// wantGifts wants what the store lacks of the gifts that are not released.
func (r *Replica) wantGifts(list []gift) (wants []*want) {
	for _, g := range list {
		for s := int(g.First); s <= int(g.Last) && !r.released.has(g.Shard); s++ {
			if have, held := r.ledger.store.Head(uint8(s)); !held {
				wants = append(wants, r.wantGift(g, uint8(s), 0))
			} else if have < g.round {
				wants = append(wants, r.wantGift(g, uint8(s), have+1))
			}
		}
	}
	return wants
}

// wantGift checks the subtree's root itself, as no tree is loaded from a gift.
func (r *Replica) wantGift(g gift, subtree uint8, from uint64) *want {
	store := r.ledger.store
	w := fill(store, subtree, from, g.round)
	w.heirs, w.moot = r.env.Roster().Replicas(g.Shard), func() bool { return r.released.has(g.Shard) }
	take := w.take
	w.take = func(leaves []proof.Leaf, last bool) error {
		if err := take(leaves, last); err != nil || !last {
			return err
		}
		root, err := tree.SubtreeRoot(r.env.Shape, func(visit func([]proof.Leaf) error) error {
			return store.Scan(subtree, 0, g.round, visit)
		})
		if err == nil && root != g.roots[subtree] {
			return &tree.DamageError{Subtree: subtree}
		}
		return err
	}
	return w
}

// tendGifts keeps the store to the gifts that are not released, no more and no less.
func (r *Replica) tendGifts() {
	l := r.ledger
	switch {
	case !l.loaded() || l.copy != nil || l.gifts.listing:
	case !l.gifts.listed || l.gifts.above != l.span.Last:
		r.listGifts()
	case !l.gifts.whole:
		r.fetchGifts()
	default:
		for _, g := range l.gifts.list {
			if r.released.has(g.Shard) && l.upkeep.durable.Header.Round >= g.round {
				r.dropGift(g)
			}
		}
	}
}

func (r *Replica) listGifts() {
	l, p := r.ledger, r.placement()
	round, above := l.applied, l.span.Last
	var list []gift
	l.gifts.listing = true
	l.run(func() (err error) {
		list, err = r.findGifts(round, p)
		return err
	}, func(err error) {
		if l.gifts.listing = false; err == nil {
			l.gifts.list, l.gifts.listed, l.gifts.above = list, true, above
			r.tendGifts()
		} else if !isNotYet(err) { // tick tries again
			r.recoverFrom(err)
		}
	})
}

// fetchGifts completes a store that was whole but for a gift, after damage or a
// restore from a backup. The replica works meanwhile, but does not count as ready.
func (r *Replica) fetchGifts() {
	l := r.ledger
	wants := r.wantGifts(l.gifts.list)
	if l.gifts.whole = len(wants) == 0; l.gifts.whole || r.room == 0 {
		return
	}
	r.env.Log.Info("copying a range that its new shard may not have yet", "subtrees", len(wants))
	r.transfer(proof.ShardCut{}, wants, func(err error) {
		if err != nil {
			r.retryRestore(err)
			return
		}
		r.tendGifts()
	})
}

// dropGift deletes what the store still holds of a gift, once no job that began
// before the split is left to read it.
func (r *Replica) dropGift(g gift) {
	l := r.ledger
	if l.upkeep.flushing || l.building || l.earlier > 0 || len(missing(l.store, g.ShardCut)) > int(g.Last-g.First) {
		return
	}
	l.upkeep.flushing = true
	l.run(func() error {
		for s := int(g.First); s <= int(g.Last); s++ {
			if err := l.store.Drop(uint8(s)); err != nil {
				return err
			}
		}
		return nil
	}, func(err error) {
		l.upkeep.flushing = false
		r.env.Log.Info("dropped the range that another shard took", "shard", g.Shard, "error", err)
	})
}
