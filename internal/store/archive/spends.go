package archive

import (
	"context"
	"fmt"
	"slices"

	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/crypto/spendbatch"
	"keelstone.example/keelstone/proof"
)

// spendsAt returns the rounds of the shard's last object of spends that starts by a round, or the zero Link.
func (a *Archive) spendsAt(ctx context.Context, shard uint16, round uint64) (link Link, err error) {
	first, found, err := a.floor(ctx, spendsOf(shard), round)
	if !found {
		return link, err
	}
	names, err := a.siblings(ctx, spendsOf(shard), first, 0)
	link.First = first
	for _, name := range names { // writers that raced may each have left one
		if name.round == first {
			link.Last = max(link.Last, name.last)
		}
	}
	return link, err
}

// RunFromSpends rebuilds the run that holds a round from its signed spends, and returns one of
// those for each leaf. If there are none, the run ends before that round. Nothing is verified.
func (a *Archive) RunFromSpends(ctx context.Context, shard uint16, round uint64) (Run, []spendbatch.Spend, error) {
	run, spends, _, err := a.rebuild(ctx, shard, round)
	return run, spends, err
}

// rebuild is RunFromSpends. If it had to guess the leaves' rounds, it also returns the choices.
func (a *Archive) rebuild(ctx context.Context, shard uint16, round uint64) (Run, []spendbatch.Spend, choices, error) {
	link, err := a.spendsAt(ctx, shard, round)
	if err != nil || link.Last < round {
		return Run{}, nil, nil, err
	}
	run := Run{Link: link, Shard: shard}
	o, err := a.get(ctx, address{run.SpendsName(), kindSpends, shard, link.First})
	if err != nil {
		return Run{}, nil, nil, err
	}
	var spends []spendbatch.Spend
	for _, spend := range spendbatch.Batch(o.body).All() {
		spends = append(spends, spend)
		run.Leaves = append(run.Leaves, proof.Leaf{ID: spend.StateID(), Payload: spend.Payload(), Round: link.Last})
	}
	if link.First == link.Last {
		return run, spends, nil, nil
	}
	if dated, err := a.dateByTally(ctx, run); dated || err != nil {
		return run, spends, nil, err
	}
	steps, err := a.stepsOf(ctx, shard, link)
	if err != nil {
		return Run{}, nil, nil, err
	}
	// A round that the archive does not show to have added any, for want of its roots, added none if the others can have added it all.
	shown := slices.DeleteFunc(slices.Clone(steps), func(s step) bool { return s.subtrees == nil && s.least == 0 })
	fits := func(steps []step) bool { return date(run.Leaves, steps, map[[2]int]bool{}) }
	if fits(a.lessOthers(ctx, shard, steps)) {
		return run, spends, nil, nil
	}
	var open choices
	if slices.ContainsFunc(steps, step.vague) {
		open = choicesOf(run.Leaves, steps)
	}
	if !fits(shown) && !fits(steps) {
		return Run{}, nil, nil, o.blame(errMisfit)
	}
	return run, spends, open, nil
}

var errMisfit = fmt.Errorf("%w: its spends do not fit what its rounds added", ErrDamaged)

// step is what the certified rounds show of the leaves that one of them added to a shard.
type step struct {
	round uint64
	// subtrees are those that gained leaves, in order. They are nil if the archive does not say.
	subtrees    []uint8
	least, most int       // leaves
	cut         proof.Cut // of the round before
}

const unbounded = -1

func (s step) vague() bool { return s.subtrees == nil && s.most > s.least }

// stepsOf leaves out the rounds that are known to have added nothing.
func (a *Archive) stepsOf(ctx context.Context, shard uint16, link Link) (steps []step, err error) {
	blocks, err := a.storedBlocks(ctx, max(1, link.First-1), link.Last)
	for number := link.First; number <= link.Last && err == nil; number++ {
		parent, block := blocks[number-1], blocks[number]
		span, known := parent.Cut.Of(shard)
		s := step{round: number, most: unbounded, cut: parent.Cut}
		if known && block.Cut != nil {
			if block.AddsNothing(parent, span.First, span.Last) {
				continue
			}
			s.narrow(span, parent, block)
		}
		steps = append(steps, s)
	}
	return steps, err
}

func (s *step) narrow(span proof.ShardCut, parent, block chain.Block) {
	s.most = int(block.Header.Leaves - parent.Header.Leaves)
	alone := len(parent.Cut) == 1
	if !parent.Thin() && !block.Thin() {
		alone = true
		for subtree, root := range block.Roots {
			switch own := int(span.First) <= subtree && subtree <= int(span.Last); {
			case root == parent.Roots[subtree]:
			case own:
				s.subtrees = append(s.subtrees, uint8(subtree))
			default:
				alone = false
			}
		}
	}
	if alone {
		s.least = s.most
	}
}

// lessOthers gives each round that lacks its roots all that it added, less what the other shards' runs have of it. Where
// those cannot be read that is too many, and the steps then fit no leaves. It returns nil if no round needs it.
func (a *Archive) lessOthers(ctx context.Context, shard uint16, steps []step) []step {
	if !slices.ContainsFunc(steps, step.vague) {
		return nil
	}
	others, seen, last := map[uint64]int{}, map[uint16]bool{shard: true}, steps[len(steps)-1].round
	for _, s := range steps {
		for _, span := range s.cut {
			if !seen[span.Shard] {
				seen[span.Shard] = true
				a.countLeaves(ctx, span.Shard, s.round, last, others)
			}
		}
	}
	exact := slices.Clone(steps)
	for i, s := range exact {
		if s.most != unbounded {
			exact[i].most = max(0, s.most-others[s.round])
			exact[i].least = exact[i].most
		}
	}
	return exact
}

// countLeaves adds up a shard's leaves of some rounds, by round, as far as its runs can be read.
func (a *Archive) countLeaves(ctx context.Context, shard uint16, first, last uint64, counts map[uint64]int) {
	for runs := a.RunsFrom(shard, first); first <= last; {
		run, err := runs.Next(ctx)
		if err != nil {
			return
		}
		for _, leaf := range run.Leaves {
			counts[leaf.Round]++
		}
		first = run.Last + 1
	}
}

// date gives each leaf its round, and reports whether there is a way to. Spends do not name their
// rounds. But they lie in order of round, their IDs rise within each, and a round has leaves in exactly
// the subtrees whose roots it changed. Where that leaves a choice, the later round gets more.
// dead holds the numbers of leaves and steps that are known not to fit.
func date(leaves []proof.Leaf, steps []step, dead map[[2]int]bool) bool {
	state := [2]int{len(leaves), len(steps)}
	if len(steps) == 0 || dead[state] {
		return len(leaves) == 0 && len(steps) == 0
	}
	s := steps[len(steps)-1]
	for _, count := range slices.Backward(s.counts(leaves)) {
		earlier := len(leaves) - count
		if date(leaves[:earlier], steps[:len(steps)-1], dead) {
			for i := range leaves[earlier:] {
				leaves[earlier+i].Round = s.round
			}
			return true
		}
	}
	dead[state] = true
	return false
}

// counts lists how many of the last leaves the step can have added, the fewest first.
func (s step) counts(leaves []proof.Leaf) (counts []int) {
	count, at := 0, len(s.subtrees) // the place of the lowest subtree so far
	for i, leaf := range slices.Backward(leaves) {
		if count == s.most || count > 0 && byID(leaf, leaves[i+1]) >= 0 {
			break
		}
		if s.subtrees != nil && (count == 0 || leaf.ID[0] != s.subtrees[at]) {
			if at == 0 || leaf.ID[0] != s.subtrees[at-1] {
				break
			}
			at--
		}
		count++
		if s.subtrees != nil && at == 0 {
			counts = append(counts, count)
		}
	}
	if s.subtrees == nil { // so little is known that a search of every count would not end
		counts = slices.Compact([]int{0, count})
	}
	return slices.DeleteFunc(counts, func(count int) bool { return count < s.least })
}
