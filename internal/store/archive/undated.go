package archive

import (
	"maps"
	"slices"

	"keelstone.example/keelstone/proof"
)

// With no tally, no roots and no run of the other shards, only the order of a lost run's spends limits
// their rounds. Where that leaves few choices, each is tried against its subtree's root.

// choices is the rounds that each of a run's leaves may be of.
type choices [][]uint64

// choicesOf returns nil if the leaves cannot fit the steps. A lower ID than the last begins a later round.
func choicesOf(leaves []proof.Leaf, steps []step) choices {
	var rounds []uint64
	for _, s := range steps {
		rounds = append(rounds, s.round)
	}
	earliest, falls := make([]int, len(leaves)), 0
	for i := 1; i < len(leaves); i++ {
		if byID(leaves[i-1], leaves[i]) >= 0 {
			falls++
		}
		earliest[i] = falls
	}
	if falls >= len(rounds) {
		return nil
	}
	all := make(choices, len(leaves))
	for i, first := range earliest {
		all[i] = rounds[first : first+len(rounds)-falls]
	}
	return all
}

// undated has the rounds that some of a subtree's leaves may be of.
type undated map[proof.Leaf][]uint64

// ways counts their datings, but not far past the limit.
func (u undated) ways() int {
	ways := 1
	for _, rounds := range u {
		ways = min(ways*len(rounds), maxDatings+1)
	}
	return ways
}

func (s *Source) noteChoices(leaves []proof.Leaf, all choices) {
	for i, rounds := range all {
		if u := &s.undated[leaves[i].ID[0]]; len(rounds) > 1 && u.ways() <= maxDatings {
			if *u == nil {
				*u = undated{}
			}
			(*u)[leaves[i]] = rounds
		}
	}
}

// datings lists every way to date them, each in ID order, or none if there are too many.
func (u undated) datings() [][]proof.Leaf {
	if len(u) == 0 || u.ways() > maxDatings {
		return nil
	}
	all := [][]proof.Leaf{nil}
	for _, leaf := range slices.SortedFunc(maps.Keys(u), byID) {
		var longer [][]proof.Leaf
		for _, round := range u[leaf] {
			for _, dated := range all {
				longer = append(longer, append(slices.Clip(dated), proof.Leaf{ID: leaf.ID, Payload: leaf.Payload, Round: round}))
			}
		}
		all = longer
	}
	return all
}
