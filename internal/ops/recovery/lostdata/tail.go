package lostdata

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"

	"keelstone.example/keelstone/internal/certifier/check/kept"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/consensus/attest"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/store/archive"
	"keelstone.example/keelstone/proof"
)

// tail is what one shard added after the end of its chain in the archive.
type tail struct {
	shard uint16
	end   archive.Link
	// missing are the rounds that added leaves and whose spends nobody has, and slices the later ones.
	missing []uint64
	slices  []slice

	stored  int // the spends that it has from a backup's log or the archive
	rebuilt map[*archive.Archive]rebuilt
}

// slice is one round's part of a tail.
type slice struct {
	change
	variants []*variant // there is more than one only if a seat lies
}

// doubtful reports whether only the certified roots can show that the tail is right.
func (t *tail) doubtful() bool {
	return len(t.missing) > 0 || slices.ContainsFunc(t.slices, func(s slice) bool { return !s.variants[0].sure })
}

// findTail fetches a shard's tail, up to a certified round and then through any blocks above it.
func (r *Search) findTail(ctx context.Context, shard uint16, latest chain.Round, above []chain.Block) (*tail, error) {
	t := &tail{shard: shard, end: archive.Link{Last: latest.Header.Round}, rebuilt: map[*archive.Archive]rebuilt{}}
	var changes []change
	if r.Archive != nil {
		var err error
		t.end, changes, err = r.unarchived(ctx, shard, latest)
		if err != nil {
			return nil, err
		}
	}
	parent := latest.Block
	for _, block := range above {
		if c, changed := changeOf(shard, parent, block); changed && c.Round > t.end.Last {
			changes = append(changes, c)
		}
		parent = block
	}
	// Whatever stands in for one round has all before it.
	for _, c := range slices.Backward(changes) {
		var variants []*variant
		if len(t.missing) == 0 {
			variants = r.fetchSlice(ctx, c)
		}
		// A stored slice is believed only once all its leaves have been read, which those in a range that was given away are not.
		if len(t.missing) == 0 && (len(variants) == 0 || !variants[0].sure) && !c.cedes(parent) {
			v, err := r.fromStores(ctx, t, c)
			if err != nil {
				return nil, err
			}
			if v != nil {
				variants = append(slices.Clip(variants), v)
			}
		}
		if len(variants) == 0 {
			t.missing = append(t.missing, c.Round)
		} else {
			t.slices = append(t.slices, slice{c, variants})
		}
	}
	slices.Reverse(t.missing)
	slices.Reverse(t.slices)
	return t, ctx.Err()
}

// unarchived returns the end of a shard's chain, and the changes after it.
func (r *Search) unarchived(ctx context.Context, shard uint16, latest chain.Round) (archive.Link, []change, error) {
	end, err := r.chainEnd(ctx, shard, latest)
	if err != nil {
		return end, nil, err
	}
	changes, err := r.changesAfter(ctx, shard, end.Last, latest)
	return end, changes, err
}

// CheckArchived fails unless the archive alone gives a shard's leaves of a round. It writes nothing there.
func (r *Search) CheckArchived(ctx context.Context, shard uint16, number uint64) error {
	if slices.ContainsFunc(r.Roster().Candidates(), func(n roster.Node) bool { return n.Shard == shard }) { // which archive the rounds
		if _, err := r.Archive.Round(ctx, number, r.Verifier); err != nil {
			return err
		}
	}
	round, err := r.round(ctx, number)
	if err != nil {
		return err
	}
	end, changes, err := r.unarchived(ctx, shard, round)
	switch {
	case err != nil:
		return err
	case len(changes) > 0:
		return fmt.Errorf("it lacks the leaves of round %d", changes[0].Round)
	}
	// A store may damage what it has acknowledged. A round without its roots cannot show that, but
	// any later one has its leaves too. The archive's oldest rounds may all lack them, so it starts at the shard's last run.
	want := r.wantOf(shard, round.Block)
	for later := max(number+1, end.Last); want.Round.Thin() && len(round.Cut) > 1; later++ {
		next, err := r.round(ctx, later)
		if err != nil {
			return err
		}
		want.Round = next.Block
	}
	return r.rehearse(ctx, shard, want)
}

// chainEnd returns the shard's last run. Before the first, it stands for the shard's birth.
func (r *Search) chainEnd(ctx context.Context, shard uint16, latest chain.Round) (archive.Link, error) {
	end, err := r.Archive.LeavesChain(shard).Tip(ctx)
	if _, founding := r.Genesis.Cut.Of(shard); err != nil || founding || end.Last > 0 {
		return end, err
	}
	birth, err := r.birthOf(ctx, shard, latest)
	return archive.Link{Last: birth, NeedsBase: birth}, err
}

// birthOf returns the first round whose cut has a shard. Its chain begins with the next.
func (r *Search) birthOf(ctx context.Context, shard uint16, latest chain.Round) (birth uint64, err error) {
	if _, founding := r.Genesis.Cut.Of(shard); founding {
		return 0, nil
	}
	birth = uint64(sort.Search(int(latest.Header.Round), func(number int) bool {
		round, failed := r.round(ctx, uint64(number))
		err = errors.Join(err, failed)
		_, born := round.Cut.Of(shard)
		return born
	}))
	return birth, err
}

// changesAfter lists the rounds after one, up to latest, in which a shard may have added leaves.
func (r *Search) changesAfter(ctx context.Context, shard uint16, after uint64, latest chain.Round) (changes []change, err error) {
	if after >= latest.Header.Round {
		return nil, nil
	}
	start, err := r.round(ctx, after)
	if err != nil {
		return nil, err
	}
	err = r.walk(ctx, start, latest, func(parent, round chain.Round) error {
		if _, moreToCome := changeOf(shard, parent.Block, latest.Block); !moreToCome {
			return errEnough
		}
		if c, changed := changeOf(shard, parent.Block, round.Block); changed {
			changes = append(changes, c)
		}
		return nil
	})
	if errors.Is(err, errEnough) {
		err = nil
	}
	return changes, err
}

// change is a slice to look for.
type change struct {
	kept.Request
	block chain.Block
	span  proof.ShardCut // the shard's, in the round before
	most  uint64         // the leaves that its round added to all shards
}

// cedes reports whether the shard has given away some of the change's range by a later block.
func (c change) cedes(later chain.Block) bool {
	now, _ := later.Cut.Of(c.Shard)
	return now.Last < c.span.Last
}

// changeOf returns the name by which checkers know what a block adds to a shard's
// range. If a block is thin, it has no digests, and is not worth asking for.
func changeOf(shard uint16, parent, block chain.Block) (c change, changed bool) {
	span, born := parent.Cut.Of(shard)
	if !born || block.AddsNothing(parent, span.First, span.Last) {
		return c, false
	}
	c = change{kept.Request{Shard: shard, Round: block.Header.Round}, block, span, block.Header.Leaves - parent.Header.Leaves}
	if !parent.Thin() && !block.Thin() {
		c.Before = attest.Digest(parent.Roots[span.First : int(span.Last)+1])
		c.After = attest.Digest(block.Roots[span.First : int(span.Last)+1])
	}
	return c, true
}

func (r *Search) explainMissing(t *tail) error {
	rounds := fmt.Sprint("round ", t.missing[0])
	if count := len(t.missing); count > 1 {
		rounds = fmt.Sprintf("%d rounds from %d to %d", count, t.missing[0], t.missing[count-1])
	}
	if r.Archive == nil {
		return fmt.Errorf("shard %d added leaves in %s, and with no archive the checkers keep none: give the backup of a stopped replica whose log has them", t.shard, rounds)
	}
	next := archive.Run{Link: archive.Link{First: t.end.Last + 1}, Shard: t.shard}
	return fmt.Errorf("shard %d added leaves in %s, but the archive has no %s, and no checker has kept them%s", t.shard, rounds, next.Name(), r.unreachable.explain())
}
