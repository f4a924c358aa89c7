package lostdata

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync/atomic"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/store/archive"
	"keelstone.example/keelstone/internal/store/genesis"
	"keelstone.example/keelstone/internal/sys/sudo"
	"keelstone.example/keelstone/proof"
)

const scratchDir = "scratch"

// verify reads every leaf of a shard, and compares each subtree's root with a block's.
// If they agree, it leaves the tail with only the variants that are right. If the block
// is certified, a backup's copy is brought up to it.
//
// That the roots agree does not make a variant right: its leaves in another range are
// not read, nor those of a subtree whose base is later. So a variant must be exactly
// its round's share of the leaves that gave the roots.
func (r *Search) verify(ctx context.Context, t *tail, block chain.Block, certified bool) error {
	for {
		added, err := r.readShard(ctx, t, block, certified)
		if err != nil {
			err = fmt.Errorf("shard %d: %w", t.shard, err)
			if len(t.missing) > 0 && ctx.Err() == nil {
				err = errors.Join(r.explainMissing(t), err)
			}
			return err
		}
		lost := 0 // slices, up to the last that has no right variant
		for i := range t.slices {
			s := &t.slices[i]
			for _, v := range s.variants {
				v.dropRepeats(added[s.Round])
			}
			right := slices.IndexFunc(s.variants, func(v *variant) bool {
				return slices.Equal(v.leaves, added[s.Round]) || v.sure && s.cedes(block) // which was not all read
			})
			if right < 0 {
				lost = i + 1
				continue
			}
			s.variants = s.variants[right : right+1]
			s.variants[0].sure, r.variants[s.Request] = true, s.variants
		}
		if lost == 0 {
			return nil
		}
		// The archive will not get these slices, so it must give the roots without them.
		for _, s := range t.slices[:lost] {
			t.missing = append(t.missing, s.Round)
		}
		t.slices = t.slices[lost:]
	}
}

// rehearse reads a shard's leaves as its new replicas will: from the archive alone.
func (r *Search) rehearse(ctx context.Context, shard uint16, want archive.Want) error {
	leaves, err := r.readRange(ctx, &tail{shard: shard}, want, nil, nil)
	if err != nil {
		return fmt.Errorf("shard %d: %w", shard, err)
	}
	r.Say(fmt.Sprintf("shard %d: its leaves (%d) give the roots of round %d", shard, leaves, want.Round.Header.Round))
	return nil
}

func (r *Search) wantOf(shard uint16, block chain.Block) archive.Want {
	span, _ := block.Cut.Of(shard)
	return archive.Want{Round: block, First: span.First, Last: span.Last, Shape: proof.Standard, Genesis: genesis.Of(r.Network)}
}

// readShard checks a shard's leaves against a block's roots, and returns those of the
// tail's slices, by round and in ID order. What the shard has given away in a split since
// a doubtful slice is checked too, as of the shard's last slice there.
func (r *Search) readShard(ctx context.Context, t *tail, block chain.Block, certified bool) (map[uint64][]proof.Leaf, error) {
	added, want := map[uint64][]proof.Leaf{}, r.wantOf(t.shard, block)
	want.Unarchived = t.accounts()
	var err error
	if b := r.backups[t.shard]; b != nil {
		err = b.standIn(t.shard, want, func(want archive.Want) error {
			_, err := r.readRange(ctx, t, want, added, func(s *archive.Source) error {
				if !certified {
					return nil
				}
				return b.bringForward(s, want)
			})
			return err
		})
	} else {
		_, err = r.readRange(ctx, t, want, added, nil)
	}
	if !slices.ContainsFunc(t.slices, func(s slice) bool { return s.cedes(block) && !s.variants[0].sure }) {
		return added, err
	}
	for _, s := range slices.Backward(t.slices) {
		if err == nil && s.span.Last > want.Last {
			want.Round, want.First, want.Last = s.block, want.Last+1, s.span.Last
			_, err = r.readRange(ctx, t, want, added, nil)
		}
	}
	return added, err
}

// readRange checks the wanted subtrees, counts their leaves, and appends those of the
// tail's slices to added. then, if set, gets the source once it has passed.
func (r *Search) readRange(ctx context.Context, t *tail, want archive.Want, added map[uint64][]proof.Leaf, then func(*archive.Source) error) (count int, err error) {
	want.Scratch, err = r.scratch(scratchDir)
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, sudo.RemoveAll(filepath.Join(r.Dir, scratchDir))) }()
	r.Waiting(fmt.Sprintf("reading the recent leaves of shard %d", t.shard))
	source, err := r.Archive.Source(ctx, want)
	if err != nil {
		return 0, err
	}
	var counts [proof.Subtrees]int
	var recent [proof.Subtrees][]proof.Leaf
	var begun atomic.Int32
	total := int32(want.Last-want.First) + 1
	err = source.Check(func(subtree uint8) func([]proof.Leaf) error {
		r.Waiting(fmt.Sprintf("checking shard %d: %d of %d subtrees", t.shard, min(begun.Add(1), total), total))
		counts[subtree], recent[subtree] = 0, nil
		return func(leaves []proof.Leaf) error {
			counts[subtree] += len(leaves)
			for _, leaf := range leaves {
				if len(t.slices) > 0 && leaf.Round >= t.slices[0].Round {
					recent[subtree] = append(recent[subtree], leaf)
				}
			}
			return nil
		}
	})
	if err != nil {
		return 0, err
	}
	for _, damage := range source.Damage() {
		r.Say(fmt.Sprintf("shard %d: made do without %v", t.shard, damage))
	}
	for subtree, leaves := range recent {
		count += counts[subtree]
		for _, leaf := range leaves {
			added[leaf.Round] = append(added[leaf.Round], leaf)
		}
	}
	if then != nil {
		err = then(source)
	}
	return count, err
}

// accounts lists the ways to take one variant of each slice that are worth a try: the
// likeliest, and then the likeliest without each few seats. Usually they are all one.
// Three are left out too, in case the roster lists a checker that its seat has disowned.
// So are stored slices, which may be wrong where something else has their leaves.
func (t *tail) accounts() (accounts []archive.Account) {
	var choices [][]*variant
	for size := 0; size <= 3 && len(t.slices) > 0; size++ {
		for liars := range ballot.Seats(1 << roster.Seats) {
			if liars.Len() != size {
				continue
			}
			all := t.choiceWithout(liars)
			for _, choice := range [][]*variant{all, slices.DeleteFunc(slices.Clone(all), func(v *variant) bool { return v.stored && !v.sure })} {
				if !slices.ContainsFunc(choices, func(other []*variant) bool { return slices.Equal(other, choice) }) {
					choices = append(choices, choice)
					accounts = append(accounts, func(subtree uint8) []proof.Leaf { return leavesIn(subtree, choice) })
				}
			}
		}
	}
	return accounts
}

// choiceWithout takes the first variant of each slice that is stored, or that another seat vouches for. It
// leaves out a slice that only the liars have, since later bases may have its true leaves.
func (t *tail) choiceWithout(liars ballot.Seats) (choice []*variant) {
	for _, s := range t.slices {
		first := slices.IndexFunc(s.variants, func(v *variant) bool { return v.sure || v.stored || v.seats&^liars != 0 })
		if first >= 0 {
			choice = append(choice, s.variants[first])
		}
	}
	return choice
}

// leavesIn returns some variants' leaves in a subtree, in ID order.
func leavesIn(subtree uint8, variants []*variant) []proof.Leaf {
	var lists [][]proof.Leaf
	for _, v := range variants {
		lists = append(lists, v.leaves)
	}
	return archive.LeavesIn(subtree, lists)
}
