package leafstore

import "math"

// costs is what an insert causes to be written once the store has settled, in leaves.
//
// A partition is flushed when its memtable is a fraction f of it, where f is
// twice the memtables' share of the store. If every k-th flush is a full merge,
// each leaf is written about (k-1)/2 times to deltas and 1 + 1/(kf) times to
// bases. That is least at k = sqrt(2/f).
type costs struct {
	merges, all float64
	cycle       float64 // inserts between two flushes of a partition
	delta       float64 // the mean delta's share of its partition
}

// measuredSaving is how much less an insert costs than that model says, mostly
// because small deltas are flushed more often than large ones. Were it too large,
// writes would drift up to the true cost; were it too small, merges would stay ahead.
const measuredSaving = 1.2

// settledCosts is for a store of total leaves, with budget of them in memory, of
// which the newest lagging are not journaled.
func settledCosts(total, budget, lagging int) costs {
	c := costs{cycle: 2 * float64(budget), delta: 1}
	if total > budget {
		k := math.Sqrt(2 * float64(total) / c.cycle)
		c.merges, c.delta = 1+k/2, 1/k
		c.all = c.merges + (k-1)/2 + max(0, 1-float64(lagging)/c.cycle) - measuredSaving
	}
	return c
}

// leafBytes is about what a leaf takes on a page.
const leafBytes = 65

// allowance holds the writing for each insert at the settled cost. It counts in leaves.
//
// Flushes and the journal write what memory and durability demand, and merges
// take the rest. So while deltas are small and flushes cheap, as after a Fill,
// merges run ahead. That staggers the partitions, and keeps later flushes cheaper.
type allowance struct {
	credit float64 // negative when more has been written than was earned
	// behind is how far merges trail their settled pace. It is made up over a
	// cycle, or else dear flushes would starve merges and so grow dearer still.
	behind float64
}

// earn credits some inserts, and returns how many leaves may be written.
func (a *allowance) earn(c costs, inserts float64) int {
	a.credit += inserts*c.all + max(0, a.behind)*min(1, inserts/c.cycle)
	a.behind += inserts * c.merges
	return int(a.credit)
}

// merged notes that merges were given a quota. What they could not use is lost,
// so that it never adds up to a burst. Running ahead within the quota excuses no
// later merging, but overspending it does.
func (a *allowance) merged(quota, unspent int) {
	a.credit -= float64(max(0, unspent))
	a.behind = max(min(0, a.behind), a.behind-float64(quota)) + float64(min(0, unspent))
}

// spend is not for what a commit costs by itself, or an idle store would run up a debt.
func (a *allowance) spend(bytes int) { a.credit -= float64(bytes) / leafBytes }
