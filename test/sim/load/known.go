package load

import (
	"slices"
	"strings"

	"keelstone.example/keelstone/test/known"
)

// KnownSeeds is how many seeds of each scenario the known misses cover.
const KnownSeeds = 5

// misses are the targets that the product does not meet yet. Each names its scenario, and its detail is how its figure begins.
var misses = known.Of(known.Load)

// KnownAs returns the index in misses of a figure that a run missed, or -1 if it had to be met.
func KnownAs(scenario string, seed uint64, figure string) int {
	return slices.IndexFunc(misses, func(m known.Miss) bool {
		return m.Name == scenario && strings.HasPrefix(figure, m.Detail) && (m.Seeds == nil || slices.Contains(m.Seeds, seed))
	})
}

// fewestSeeds is how many seeds a scenario needs, for each target that only some seeds miss to be required on one.
func fewestSeeds(scenario string) uint64 {
	seed := uint64(1)
	for slices.ContainsFunc(misses, func(m known.Miss) bool { return m.Name == scenario && slices.Contains(m.Seeds, seed) }) {
		seed++
	}
	return seed
}
