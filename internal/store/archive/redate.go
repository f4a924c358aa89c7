package archive

import (
	"slices"

	"keelstone.example/keelstone/proof"
)

// maxDatings bounds the ways in which one subtree's rebuilt leaves are tried.
const maxDatings = 512

// noteDoubts keeps the other ways to date a run that was rebuilt from its spends. Where one
// round's leaves end in the subtree in which the next one's begin, only the root shows where.
func (s *Source) noteDoubts(leaves []proof.Leaf) {
	for len(leaves) > 0 {
		subtree, end := leaves[0].ID[0], 1
		for end < len(leaves) && leaves[end].ID[0] == subtree {
			end++
		}
		stretch := leaves[:end]
		leaves = leaves[end:]
		noted := func(other []proof.Leaf) bool { return slices.Equal(other, stretch) }
		if stretch[0].Round != stretch[end-1].Round && !slices.ContainsFunc(s.doubts[subtree], noted) {
			s.doubts[subtree] = append(s.doubts[subtree], slices.Clone(stretch))
		}
	}
}

// datings lists what may stand in for a subtree's doubtful leaves, each in ID order. The first is nothing.
func (s *Source) datings(subtree uint8) [][]proof.Leaf {
	all := [][]proof.Leaf{nil}
	for _, stretch := range s.doubts[subtree] {
		var rounds []uint64
		for _, leaf := range stretch {
			rounds = append(rounds, leaf.Round)
		}
		earlier := all
		divide(slices.Clone(stretch), 0, slices.Compact(rounds), func(dated []proof.Leaf) bool {
			for i := 0; i < len(earlier) && !slices.Equal(dated, stretch); i++ {
				all = append(all, slices.SortedFunc(slices.Values(slices.Concat(earlier[i], dated)), byID))
			}
			return len(all) < maxDatings
		})
	}
	return append(all, s.undated[subtree].datings()...)
}

// divide visits each way to give every round some of the leaves from a place on, in order, until visit returns false.
func divide(leaves []proof.Leaf, from int, rounds []uint64, visit func([]proof.Leaf) bool) bool {
	if len(rounds) == 0 {
		return from < len(leaves) || visit(leaves)
	}
	for i := from; i <= len(leaves)-len(rounds) && (i == from || byID(leaves[i-1], leaves[i]) < 0); i++ {
		leaves[i].Round = rounds[0]
		if !divide(leaves, i+1, rounds[1:], visit) {
			return false
		}
	}
	return true
}
