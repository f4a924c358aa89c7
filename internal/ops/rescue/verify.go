package rescue

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/store/archive"
	"keelstone.example/keelstone/internal/store/genesis"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

const (
	scratchDir = "scratch"
	// maxScanners bounds the subtrees that are read at once, and so the memory for it.
	maxScanners = 16
)

// verify reads every leaf of a shard, and compares each subtree's root with a
// block's. If they agree, it leaves the tail with the variants that gave them.
func (r *Rescue) verify(ctx context.Context, t *tail, block chain.Block) (err error) {
	for _, choice := range t.choices() {
		err = r.scan(ctx, t.shard, block, choice)
		if err == nil {
			for i, v := range choice {
				s := &t.slices[i]
				v.sure, s.variants = true, []*variant{v}
				r.variants[s.Request] = s.variants
			}
			return nil
		}
	}
	err = fmt.Errorf("shard %d: %w", t.shard, err)
	if len(t.missing) > 0 && ctx.Err() == nil {
		err = errors.Join(r.explainMissing(t), err)
	}
	return err
}

// choices lists the ways to take one variant of each slice that are worth a try: the
// likeliest, and then the likeliest without each set of seats. Usually they are all one.
func (t *tail) choices() [][]*variant {
	choices := [][]*variant{t.choiceWithout(0)}
	for liars := range ballot.Seats(1 << roster.Seats) {
		choice := t.choiceWithout(liars)
		if !slices.ContainsFunc(choices, func(other []*variant) bool { return slices.Equal(other, choice) }) {
			choices = append(choices, choice)
		}
	}
	return choices
}

// choiceWithout takes the first variant of each slice that another seat vouches for, if there is one.
func (t *tail) choiceWithout(liars ballot.Seats) (choice []*variant) {
	for _, s := range t.slices {
		first := slices.IndexFunc(s.variants, func(v *variant) bool { return v.seats&^liars != 0 })
		choice = append(choice, s.variants[max(first, 0)])
	}
	return choice
}

// scan is one pass over a shard's leaves. If they start from a backup, its copy is given the rest.
func (r *Rescue) scan(ctx context.Context, shard uint16, block chain.Block, choice []*variant) (err error) {
	scratch := filepath.Join(r.Dir, scratchDir)
	if err := os.MkdirAll(scratch, 0o700); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(scratch)) }()
	span, _ := block.Cut.Of(shard)
	want := archive.Want{Round: block, First: span.First, Last: span.Last, Shape: proof.Standard, Scratch: disk.OS(scratch), Genesis: genesis.Of(r.Network)}
	for _, v := range choice {
		want.Unarchived = append(want.Unarchived, v.leaves...)
	}
	r.Waiting(fmt.Sprintf("reading the recent leaves of shard %d", shard))
	if b := r.backups[shard]; b != nil {
		return b.bringForward(ctx, r.Archive, want)
	}
	source, err := r.Archive.Source(ctx, want)
	if err != nil {
		return err
	}
	var mu sync.Mutex
	var subtrees, leaves int
	group, failed := errgroup.WithContext(ctx)
	group.SetLimit(min(runtime.GOMAXPROCS(0), maxScanners))
	for subtree := int(span.First); subtree <= int(span.Last) && failed.Err() == nil; subtree++ {
		group.Go(func() error {
			count := 0
			err := source.Scan(uint8(subtree), func(batch []proof.Leaf) error {
				count += len(batch)
				return ctx.Err()
			})
			mu.Lock()
			defer mu.Unlock()
			subtrees, leaves = subtrees+1, leaves+count
			r.Waiting(fmt.Sprintf("checking shard %d: %d of %d subtrees", shard, subtrees, int(span.Last-span.First)+1))
			return err
		})
	}
	if err := cmp.Or(group.Wait(), ctx.Err()); err != nil {
		return err
	}
	r.Say(fmt.Sprintf("shard %d: its %d leaves give the roots of round %d", shard, leaves, block.Header.Round))
	return nil
}
