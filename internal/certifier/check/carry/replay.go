package carry

import (
	"cmp"
	"slices"

	"keelstone.example/keelstone/internal/crypto/insert"
	"keelstone.example/keelstone/proof"
)

// history is what the kept slices did to some subtrees. It replays them
// newest first, and only as far back as it is asked.
type history struct {
	walker *insert.Walker
	wanted [proof.Subtrees]bool
	unread [][]Part // by slice, oldest first
	// A subtree's root fixes its leaves, so the way back from a certified root passes through no abandoned slice's.
	byAfter map[version]*change
}

type version struct {
	subtree uint8
	root    proof.Hash
}

// change is what one step did to one subtree.
type change struct {
	before  proof.Hash
	after   *node
	added   []proof.Leaf
	earlier []proof.Leaf // of the slice's earlier steps
}

func (c *change) adds(id proof.Hash) bool {
	_, found := slices.BinarySearchFunc(c.added, id, func(leaf proof.Leaf, id proof.Hash) int { return slices.Compare(leaf.ID[:], id[:]) })
	return found
}

// bySlice groups parts by their slices, in the order of their rounds.
func bySlice(parts []Part) (grouped [][]Part) {
	type partID struct {
		slice       Slice
		step, first uint8
	}
	places, seen := map[Slice]int{}, map[partID]bool{}
	for _, p := range parts {
		if _, known := places[p.Slice]; !known {
			places[p.Slice], grouped = len(grouped), append(grouped, nil)
		}
		// A part is checked again if its build was dropped, or the seat has restarted.
		if id := (partID{p.Slice, p.Step, p.First}); !seen[id] {
			seen[id], grouped[places[p.Slice]] = true, append(grouped[places[p.Slice]], p)
		}
	}
	for _, group := range grouped {
		slices.SortStableFunc(group, func(a, b Part) int { return cmp.Compare(a.Step, b.Step) })
	}
	slices.SortStableFunc(grouped, func(a, b []Part) int { return cmp.Compare(a[0].Slice.Round, b[0].Slice.Round) })
	return grouped
}

// leadingTo returns the step that gave a subtree a root, or nil if none is kept.
func (h *history) leadingTo(v version) *change {
	for h.byAfter[v] == nil && len(h.unread) > 0 {
		var earlier [proof.Subtrees][]proof.Leaf
		last := len(h.unread) - 1
		reach := h.reach(h.unread[last])
		for _, part := range h.unread[last] {
			if slices.Contains(reach[part.First:int(part.Last)+1], true) {
				h.replay(part, &earlier, &reach)
			}
		}
		h.unread = h.unread[:last]
	}
	return h.byAfter[v]
}

// reach returns the subtrees that must be walked in some part of a slice. A witness can be read only from its start.
func (h *history) reach(parts []Part) (reach [proof.Subtrees]bool) {
	for _, part := range parts {
		for s, needed := int(part.Last), false; s >= int(part.First); s-- {
			needed = needed || h.wanted[s]
			reach[s] = reach[s] || needed
		}
	}
	return reach
}

func (h *history) replay(part Part, earlier *[proof.Subtrees][]proof.Leaf, reach *[proof.Subtrees]bool) {
	leaves, witness := part.Leaves, part.Witness[1:]
	for s := int(part.First); s <= int(part.Last); s++ {
		at := insert.Position{Start: proof.Hash{uint8(s)}, Depth: proof.TopDepth}
		added, known := leaves[:at.Count(leaves)], earlier[s]
		leaves = leaves[len(added):]
		if len(added) > 0 && reach[s] {
			earlier[s], _ = insert.Merge(nil, known, added)
		}
		if !slices.Contains(h.wanted[s:int(part.Last)+1], true) {
			continue
		}
		built, records := new(recorder), len(added) > 0 && h.wanted[s]
		h.walker.Reset()
		if h.walker.Recorder = nil; records {
			h.walker.Recorder = built
		}
		before, after, rest, err := h.walker.Walk(at, part.Slice.Round-1, known, added, witness)
		if err != nil {
			return
		}
		witness = rest
		if records {
			h.walker.Run()
			h.byAfter[version{uint8(s), *h.walker.Hash(after)}] = &change{*h.walker.Hash(before), built.finish(h.walker), added, known}
		}
	}
}
