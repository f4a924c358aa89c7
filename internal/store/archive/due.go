package archive

import (
	"context"
	"fmt"

	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/proof"
)

// No listing shows what is lost from every folder at once, or from a chain's end.
// This file works out from the certified rounds what must be there.

// gain is what the archived rounds show of whether a shard added leaves in some of them.
type gain int

const (
	gainedNone gain = iota
	// mayHaveGained is for rounds that cannot be read, or whose leaves neither their roots nor other shards' runs account for.
	mayHaveGained
	// besideAGap is the same, where another shard's gap may have them.
	besideAGap
	gainedSome
)

// gainIn halves the rounds until it finds one that is not known to have been idle. So it follows a split among them.
func (a *Archive) gainIn(ctx context.Context, network *proof.Network, shard uint16, first, last uint64) (gain, error) {
	block := func(number uint64) (chain.Block, error) {
		if number == 0 {
			return chain.ThinGenesis(network)
		}
		round, _, err := a.storedRound(ctx, number)
		return round.Block, err
	}
	var blocks [3]chain.Block
	for i, number := range []uint64{last - 1, first - 1, last} {
		var err error
		if blocks[i], err = block(number); IsHole(err) {
			return mayHaveGained, nil
		}
		if _, born := blocks[0].Cut.Of(shard); !born || err != nil {
			return gainedNone, err
		}
	}
	before, after := blocks[1], blocks[2]
	switch span, born := before.Cut.Of(shard); {
	case born && after.AddsNothing(before, span.First, span.Last):
		return gainedNone, nil
	case first < last:
	case len(before.Cut) > 1 && (before.Thin() || after.Thin()):
		return a.gainBesideOthers(ctx, shard, before, after)
	default:
		return gainedSome, nil
	}
	middle := first + (last-first)/2 // the later half is likelier to have its roots
	if found, err := a.gainIn(ctx, network, shard, middle+1, last); found != gainedNone || err != nil {
		return found, err
	}
	return a.gainIn(ctx, network, shard, first, middle)
}

// gainBesideOthers judges a round that lacks its roots. The shard was idle if the others' leaves are all that the round added.
func (a *Archive) gainBesideOthers(ctx context.Context, shard uint16, parent, block chain.Block) (gain, error) {
	round, leaves, otherwise := block.Header.Round, parent.Header.Leaves, mayHaveGained
	for _, span := range parent.Cut {
		if span.Shard == shard {
			continue
		}
		run, err := a.RunsFrom(span.Shard, round).Next(ctx)
		if IsHole(err) {
			run, _, err = a.RunFromSpends(ctx, span.Shard, round)
		}
		if err != nil && !IsHole(err) {
			return gainedNone, err
		}
		if run.Gap {
			otherwise = besideAGap
		}
		for _, leaf := range run.Leaves {
			if leaf.Round == round {
				leaves++
			}
		}
	}
	if leaves == block.Header.Leaves {
		return gainedNone, nil
	}
	return otherwise, nil
}

// Vanished has an error for each part of a stretch, up to a round, that has lost its signed spends along with its runs,
// whether or not a gap marker stands in their place.
func (a *Archive) Vanished(ctx context.Context, network *proof.Network, s Stretch, to uint64) (lost []error, err error) {
	gaps, err := a.lostGapsAmong(ctx, s.shard, s.empty)
	if err != nil {
		return nil, err
	}
	for _, gap := range gaps {
		if gap.First <= to {
			lost = append(lost, gap.Loss())
		}
	}
	for _, bare := range s.bare {
		for first, end := bare.First, min(bare.Last, to); first <= end; {
			last, held, err := a.extentAt(ctx, s.shard, first)
			found, last := gainedNone, min(last, end)
			if err == nil && !held {
				found, err = a.gainIn(ctx, network, s.shard, first, last)
			}
			if err != nil {
				return nil, err
			}
			why := fmt.Errorf("%w, which are %d to %d", errLostSpends, first, last)
			if found != gainedSome {
				why = fmt.Errorf("unless the shard was idle, which the archive does not show, %w", why)
			}
			if found != gainedNone {
				lost = append(lost, lostSpends(s.shard, first, why))
			}
			first = last + 1
		}
	}
	return lost, nil
}

// extentAt reports whether a run, a gap marker or signed spends hold a round, and up to which round the same is so.
func (a *Archive) extentAt(ctx context.Context, shard uint16, round uint64) (last uint64, held bool, err error) {
	link, err := a.holderOf(ctx, shard, round)
	if link.Last >= round || err != nil {
		return link.Last, true, err
	}
	next, err := a.above(ctx, leavesOf(shard), round)
	return next - 1, false, err
}

// holderOf returns the rounds of the run, gap marker or signed spends that hold a round. If none does, they end before it.
func (a *Archive) holderOf(ctx context.Context, shard uint16, round uint64) (Link, error) {
	link, err := a.LeavesChain(shard).Find(ctx, round)
	if link.Last < round && (err == nil || IsHole(err)) {
		return a.spendsAt(ctx, shard, round)
	}
	return link, err
}

// CheckEnd requires a shard's runs to reach the last round, up to the given one, in which it added leaves.
func (a *Archive) CheckEnd(ctx context.Context, network *proof.Network, shard uint16, round uint64) error {
	end, err := a.LeavesChain(shard).Find(ctx, round)
	if err != nil || end.Last >= round {
		return err
	}
	found, err := a.gainIn(ctx, network, shard, end.Last+1, round)
	if found == gainedNone || err != nil {
		return err
	}
	if found == besideAGap { // an idle shard writes no run, so only its spends can show that one is due
		if spends, err := a.spendsAt(ctx, shard, round); spends.First <= end.Last || err != nil {
			return err
		}
	}
	why := fmt.Errorf("%w, though shard %d added leaves in rounds %d to %d", ErrMissing, shard, end.Last+1, round)
	if found == mayHaveGained {
		why = fmt.Errorf("%w, and the archive does not show that shard %d was idle in rounds %d to %d", ErrMissing, shard, end.Last+1, round)
	}
	return &ObjectError{leavesOf(shard).name(end.Last + 1), why}
}
