package load

import (
	"slices"
	"strings"
)

// KnownSeeds is how many seeds of each scenario the known misses cover.
const KnownSeeds = 5

// Miss is a target that the product does not meet yet. It is expected to fail, and is in the known issues.
type Miss struct {
	Scenario string
	// Target is how its figure begins: the phase, and what is measured.
	Target string
	// Seeds are those that miss it. The others must meet it. With none, it is missed on so many that any may.
	Seeds []uint64
}

// Known lists them all. A fix deletes its lines.
var Known = []Miss{
	{"hung-disks", "hung: % expired or unknown", nil},
	{"quiet-shard-hangs", "hung: % expired or unknown", nil},
	{"quiet-shard-hangs", "hung: % refused", []uint64{5}},
	{"silent-certifiers", "lost: % expired or unknown", nil},
	{"very-slow-disks", "slow: % expired or unknown", []uint64{2, 4, 5}},

	{"slow-committee-in-400-mib", "slow spell: % certified", nil},
	{"slow-committee-in-400-mib", "between: % not certified", nil},
	{"slow-committee-in-400-mib", "after: % not certified", nil},
	{"weak-certifiers", "3 s later: p99", []uint64{3}},
	{"leader-starved", "20 s: p99", nil},

	{"outage-of-10-s", "from 5 s after: % certified in the worst second", nil},

	{"surge-2x", "surge: % of questions unanswered", nil},
	{"surge-2x", "surge: % of capacity", nil},
	{"surge-2x", "surge: longest wait", nil},
	{"surge-2x", "surge: refusals' p99", nil},
	{"surge-4x", "surge: % of questions unanswered", nil},
	{"surge-4x", "surge: % of capacity", nil},
	{"surge-4x", "surge: longest wait", nil},
	{"surge-4x", "surge: refusals' p99", nil},
	{"gateway-surge-2x", "surge: % of capacity", []uint64{3, 4}},
	{"gateway-surge-4x", "surge: % of capacity", nil},
	{"gateway-surge-4x", "surge: longest wait", nil},
	{"gateway-surge-4x", "surge: refusals' p99", nil},
	{"forgeries", "flood: % not certified", nil},
	{"lookup-flood", "flood: % certified", nil},
	{"lookup-flood", "flood: longest wait", nil},
	{"lookup-flood", "3 s later: % not certified", nil},
	{"lookup-flood", "3 s later: p99", nil},
}

// KnownAs returns the index in Known of a figure that a run missed, or -1 if it had to be met.
func KnownAs(scenario string, seed uint64, figure string) int {
	return slices.IndexFunc(Known, func(m Miss) bool {
		return m.Scenario == scenario && strings.HasPrefix(figure, m.Target) && (m.Seeds == nil || slices.Contains(m.Seeds, seed))
	})
}

// fewestSeeds is how many seeds a scenario needs, for each target that only some seeds miss to be required on one.
func fewestSeeds(scenario string) uint64 {
	seed := uint64(1)
	for slices.ContainsFunc(Known, func(m Miss) bool { return m.Scenario == scenario && slices.Contains(m.Seeds, seed) }) {
		seed++
	}
	return seed
}
