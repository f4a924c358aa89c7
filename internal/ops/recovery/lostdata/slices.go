package lostdata

import (
	"cmp"
	"context"
	"fmt"
	"runtime"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"keelstone.example/keelstone/internal/certifier/check/kept"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/crypto/sigcheck"
	"keelstone.example/keelstone/internal/crypto/spendbatch"
	"keelstone.example/keelstone/proof"
)

// variant is what some seats say that a slice holds. Each spend is signed by its owner.
type variant struct {
	leaves []proof.Leaf // in ID order
	spends []spendbatch.Spend
	seats  ballot.Seats
	// sure is set if three seats give it and none another, or once the roots have shown it right.
	sure bool
	// stored is set if it is from no seat, but from a backup's log or the archive's spends.
	stored bool
}

// dropRepeats makes a stored variant the leaves that its round is known to have added, if it has
// them all. A log may offer a round a state that is spent already.
func (v *variant) dropRepeats(added []proof.Leaf) {
	var spends []spendbatch.Spend
	for i, leaf := range v.leaves {
		if v.stored && len(spends) < len(added) && leaf == added[len(spends)] {
			spends = append(spends, v.spends[i])
		}
	}
	if len(added) > 0 && len(spends) == len(added) {
		v.leaves, v.spends = added, spends
	}
}

// maxStored bounds the signed spends that one tail takes from a backup's log or the archive, to about 2 GB.
// The leaves of earlier rounds are in the backup or the archive as they are.
const maxStored = 8 << 20

// fromStores returns a slice as a backup's log has it, or else the signed spends of the archive or a former one, or nil.
func (r *Search) fromStores(ctx context.Context, t *tail, c change) (v *variant, err error) {
	if t.stored > maxStored {
		return nil, nil
	}
	lacks := func() bool { return v == nil || len(v.leaves) == 0 || !r.signed(v.spends) }
	found := func() (*variant, error) {
		v.stored, t.stored = true, t.stored+len(v.leaves)
		return v, nil
	}
	if b := r.backups[c.Shard]; b != nil {
		if v, _ = b.offered(c); !lacks() { // what it cannot read is named if it turns out to be needed
			return found()
		}
	}
	if r.Archive != nil {
		if v, err = t.fromSpends(ctx, r.Archive, c); err != nil {
			return nil, err
		} else if !lacks() {
			return found()
		}
	}
	for a := range r.formers {
		if v, err = t.fromSpends(ctx, a, c); err != nil {
			r.Say(fmt.Sprintf("cannot read round %d of shard %d in a former archive: %v", c.Round, c.Shard, err))
		} else if !lacks() {
			return found()
		}
	}
	return nil, nil
}

// fetchSlice returns the variants of a slice that can be had, the likeliest first.
func (r *Search) fetchSlice(ctx context.Context, c change) []*variant {
	if c.Before.IsZero() {
		return nil
	}
	r.Waiting(fmt.Sprintf("asking the checkers for round %d of shard %d", c.Round, c.Shard))
	name := c.Request
	variants := r.variants[name]
	if len(variants) > 0 && variants[0].sure {
		return variants
	}
	if saved := r.load(name); saved != nil {
		return []*variant{saved}
	}
	variants = nil
	nodes := r.Roster().Attesters()
	answers := askAll(ctx, r, nodes, func(ctx context.Context, node roster.Node) *variant {
		return newVariant(r.download(ctx, node, c), name.Round)
	})
	for n, v := range answers {
		if v == nil {
			continue
		}
		i := slices.IndexFunc(variants, func(other *variant) bool { return slices.Equal(other.leaves, v.leaves) })
		switch {
		case i >= 0:
			v = variants[i]
		case len(v.leaves) > 0 && r.signed(v.spends):
			variants = append(variants, v)
		default:
			continue
		}
		v.seats.Add(nodes[n].Seat())
	}
	// Three seats include an honest one, unless the roster lists a checker that its seat has disowned. So none may differ.
	if len(variants) == 1 && variants[0].seats.Blocking() {
		variants[0].sure = true
	}
	slices.SortStableFunc(variants, func(a, b *variant) int { return cmp.Compare(b.seats.Len(), a.seats.Len()) })
	r.variants[name] = variants
	return variants
}

// download returns all the spends that a node has of a slice, or none.
func (r *Search) download(ctx context.Context, node roster.Node, c change) (spends spendbatch.Batch) {
	request := c.Request
	for {
		page := ask(ctx, r, node, &request, func(p *kept.Page) bool { return p.Request == request })
		if page == nil || page.Total > c.most {
			return nil
		}
		count, whole := page.Spends.Count()
		spends, request.Skip = append(spends, page.Spends...), request.Skip+uint64(count)
		switch {
		case whole && request.Skip == page.Total:
			return spends
		case !whole || count != kept.PageSpends || request.Skip > page.Total: // a liar could drag on for ever
			return nil
		}
	}
}

// newVariant sorts a slice's spends, and derives their leaves.
func newVariant(batch spendbatch.Batch, round uint64) *variant {
	type pair struct {
		id    proof.Hash
		spend spendbatch.Spend
	}
	var pairs []pair
	for _, spend := range batch.All() {
		pairs = append(pairs, pair{spend.StateID(), spend})
	}
	slices.SortFunc(pairs, func(a, b pair) int { return a.id.Compare(b.id) })
	v := &variant{leaves: make([]proof.Leaf, len(pairs)), spends: make([]spendbatch.Spend, len(pairs))}
	for i, p := range pairs {
		if p.spend.LastRound() < round {
			return new(variant)
		}
		v.leaves[i], v.spends[i] = proof.Leaf{ID: p.id, Payload: p.spend.Payload(), Round: round}, p.spend
	}
	return v
}

// signed reports whether every spend is its owner's. No root covers the signatures, and mirrors check them.
func (r *Search) signed(spends []spendbatch.Spend) bool {
	var forged atomic.Bool
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for chunk := range slices.Chunk(spends, sigcheck.Batch) {
		group.Go(func() error {
			valid := make([]bool, len(chunk))
			sigcheck.Spends(r.Network.ID, spendbatch.Batch(slices.Concat(chunk...)), make([]proof.Hash, len(chunk)), valid)
			if slices.Contains(valid, false) {
				forged.Store(true)
			}
			return nil
		})
	}
	_ = group.Wait() // it has no errors
	return !forged.Load()
}
