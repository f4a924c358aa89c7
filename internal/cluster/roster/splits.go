package roster

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"keelstone.example/keelstone/proof"
)

// MaxCancelled bounds the splits that a network can call off in its life.
const MaxCancelled = 4096

// Split asks shard Parent to give the subtrees from First to the end of its
// range to the new shard Shard. It has happened once a certified cut shows it.
type Split struct {
	Parent uint16 `json:"parent"`
	Shard  uint16 `json:"shard"`
	First  uint8  `json:"first"`
}

// Origin returns the split that made a shard, if one did.
func (r *Roster) Origin(shard uint16) (Split, bool) {
	for _, split := range r.Splits {
		if split.Shard == shard {
			return split, true
		}
	}
	return Split{}, false
}

// CallsOff reports whether the split that would make a shard is called off.
func (r *Roster) CallsOff(shard uint16) bool { return slices.Contains(r.Cancelled, shard) }

// SplitQueue lists the splits that are still to happen after a cut, in their turn. It follows
// from the roster and the certified rounds alone, so no node has to remember whose turn it is.
func (r *Roster) SplitQueue(cut proof.Cut) []Split {
	return AwaitedSplits(slices.DeleteFunc(slices.Clone(r.Splits), func(s Split) bool { return r.CallsOff(s.Shard) }), cut)
}

// AwaitsTurn reports whether a shard that a cut lacks must copy nothing: its split is called off, or an earlier one has the disks and links.
func (r *Roster) AwaitsTurn(shard uint16, cut proof.Cut) (earlier Split, waits bool) {
	if _, born := cut.Of(shard); born {
		return Split{}, false
	}
	queue := r.SplitQueue(cut)
	if len(queue) == 0 || queue[0].Shard == shard {
		return Split{}, r.CallsOff(shard)
	}
	return queue[0], true
}

// AwaitedSplits lists, one for each shard, the splits that have not happened and still
// can. Ranges only shrink, so one that is outside its parent's range never will.
func AwaitedSplits(splits []Split, cut proof.Cut) (awaited []Split) {
	spans := slices.Clone(cut)
	for _, s := range InOrder(splits) {
		_, taken := spans.Of(s.Shard)
		parent, _ := spans.Of(s.Parent)
		if !taken && parent.First < s.First && s.First <= parent.Last {
			awaited = append(awaited, s)
			spans = append(spans, proof.ShardCut{Shard: s.Shard, First: s.First, Last: parent.Last})
		}
	}
	return awaited
}

// InOrder sorts splits by their new shards, which puts each after the one that made its parent.
func InOrder(splits []Split) []Split {
	return slices.SortedStableFunc(slices.Values(splits), func(a, b Split) int { return cmp.Compare(a.Shard, b.Shard) })
}

// AddSplit asks for a split, and returns the new shard, whose replicas the caller must list. It is for a roster that is not yet shared.
func (r *Roster) AddSplit(parent uint16, first uint8) (shard uint16) {
	used := slices.Concat(r.Shards(), r.Cancelled)
	for _, s := range r.Splits {
		used = append(used, s.Shard)
	}
	for shard = parent + 1; slices.Contains(used, shard); {
		shard++
	}
	r.Splits = append(r.Splits, Split{Parent: parent, Shard: shard, First: first})
	return shard
}

// SettleCancellations ends the calling off of splits, given a cut after which none of them can be certified. Those
// that it shows have happened after all, and stay. The others go with their replicas, and only their numbers
// stay, in Cancelled. It is for a roster that is not yet shared, and returns the replicas that it has dropped.
func (r *Roster) SettleCancellations(cut proof.Cut) (dropped []Node) {
	r.Cancelled = slices.DeleteFunc(r.Cancelled, func(shard uint16) bool {
		_, born := cut.Of(shard)
		return born
	})
	for _, shard := range r.Cancelling() {
		dropped = append(dropped, r.Replicas(shard)...)
		r.Drop(shard)
	}
	return dropped
}

// Drop calls off a shard's split for good, and removes its replicas. It is for a roster that is not yet shared.
func (r *Roster) Drop(shard uint16) {
	if !r.CallsOff(shard) {
		r.Cancelled = append(r.Cancelled, shard)
	}
	r.Nodes, r.index = slices.DeleteFunc(r.Nodes, func(n Node) bool { return n.Role.HoldsShard() && n.Shard == shard }), nil
	r.Splits = slices.DeleteFunc(r.Splits, func(s Split) bool { return s.Shard == shard })
}

// Cancelling lists the shards whose splits are called off, and not yet settled.
func (r *Roster) Cancelling() []uint16 {
	return slices.DeleteFunc(r.Shards(), func(shard uint16) bool { return !r.CallsOff(shard) })
}

func (r *Roster) checkSplits() error {
	shards := r.Shards()
	for i, s := range r.Splits {
		again := slices.ContainsFunc(r.Splits[:i], func(o Split) bool { return o.Shard == s.Shard })
		listed := slices.Contains(shards, s.Parent) && slices.Contains(shards, s.Shard)
		possible := s.First > 0 && s.Shard > s.Parent
		if again || !listed || !possible {
			return fmt.Errorf("roster has an impossible split of shard %d into shard %d at subtree %d", s.Parent, s.Shard, s.First)
		}
	}
	if len(r.Cancelled) > MaxCancelled {
		return fmt.Errorf("a network can call off at most %d splits", MaxCancelled)
	}
	for _, shard := range r.Cancelling() {
		if _, split := r.Origin(shard); !split {
			return fmt.Errorf("roster calls off shard %d, which no split makes", shard)
		}
	}
	return nil
}

// Drops reports whether the roster has settled the calling off of a shard's split.
func (r *Roster) Drops(shard uint16) bool { return r.CallsOff(shard) && len(r.Replicas(shard)) == 0 }

// checkNewSplits lets a split go only if it is called off. Its number is never used again, since
// a node may skip any versions, and would take the new replicas for the old with their keys forgotten.
func (r *Roster) checkNewSplits(next *Roster) error {
	kept := slices.DeleteFunc(slices.Clone(r.Splits), func(s Split) bool { return next.Drops(s.Shard) })
	if len(next.Splits) < len(kept) || !slices.Equal(next.Splits[:len(kept)], kept) {
		return errors.New("a new roster cannot change a split, or drop one that is not called off")
	}
	for _, shard := range r.Shards() {
		if _, split := r.Origin(shard); !split && next.CallsOff(shard) {
			return fmt.Errorf("a new roster cannot call off shard %d, which no split makes", shard)
		}
	}
	for _, shard := range r.Cancelled {
		if r.Drops(shard) && !next.Drops(shard) {
			return fmt.Errorf("a new roster cannot bring back shard %d, whose split was called off", shard)
		}
	}
	return nil
}
