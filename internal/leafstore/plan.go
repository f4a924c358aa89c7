package leafstore

import (
	"cmp"
	"math"
	"slices"
)

// planner picks one step's jobs. Two paces run side by side, each set by the
// number of inserts, so the bytes written are steady whatever state the
// partitions are in, even when all are alike after a Fill.
//
// A partition is flushed when its memtable is a fraction f of it, where f is
// twice the memtables' share of the store. If every k-th flush is a full merge,
// each leaf is written about (k-1)/2 times to deltas and 1 + 1/(kf) times to
// bases. That is least at k = sqrt(2/f), where each insert pays for rewriting
// 1/sqrt(2f) old base leaves.
type planner struct {
	candidates []*partition // with no job yet
	jobs       []job
	inMemory   int // once the jobs are done
}

func (s *Store) plan(inserted int) []job {
	var pl planner
	total := 0
	for p := range s.partitions() {
		total += p.len()
		if p.fresh() > 0 && s.subtrees[p.subtree()].damage == nil {
			pl.candidates = append(pl.candidates, p)
			pl.inMemory += p.mem.len
		}
	}
	budget := min(max(total/s.options.MemtableShare, s.options.MinMemtable), s.options.MaxMemtable)
	if limit := int(s.memtableLimit.Load()); limit > 0 {
		budget = min(budget, limit)
	}
	if total > budget {
		f := 2 * float64(budget) / float64(total)
		s.mergeCredit = pl.merge(s.mergeCredit + float64(inserted)/math.Sqrt(2*f))
	}
	// The budget is for the average over a round, so there must be room for half
	// of the next. A backlog is worked off at a quarter above the pace.
	pl.flush(max(budget-min(inserted, budget)/2, pl.inMemory-inserted-inserted/4-budget/256-1))
	pl.unpin(s.journal.end - 4*budget/minPageLeaves - 2*s.space.blockPages)
	return pl.jobs
}

// rank puts the candidates with the highest scores first.
func (pl *planner) rank(score func(*partition) float64) {
	slices.SortStableFunc(pl.candidates, func(a, b *partition) int { return cmp.Compare(score(b), score(a)) })
}

func (pl *planner) take(full bool) *partition {
	p := pl.candidates[0]
	pl.candidates = pl.candidates[1:]
	pl.jobs = append(pl.jobs, job{part: p, full: full})
	pl.inMemory -= p.mem.len
	return p
}

// share is the fraction of a partition that some leaves are. Even an empty
// partition costs a page to write.
func share(leaves int, p *partition) float64 {
	return float64(leaves) / float64(p.len()+maxPageLeaves)
}

// merge spends credit on the partitions that have grown most since their last
// full merge, and returns what is overspent. A memtable counts double, because
// a merge saves the flush that it would soon need.
func (pl *planner) merge(credit float64) float64 {
	if credit > 0 {
		pl.rank(func(p *partition) float64 { return share(p.fresh()+p.mem.len, p) })
	}
	for credit > 0 && len(pl.candidates) > 0 {
		credit -= float64(pl.take(true).base.len() + maxPageLeaves)
	}
	return min(credit, 0)
}

// flush empties the fullest memtables until at most target leaves remain.
func (pl *planner) flush(target int) {
	if pl.inMemory > target {
		pl.rank(func(p *partition) float64 { return share(p.mem.len, p) })
	}
	for pl.inMemory > target && len(pl.candidates) > 0 {
		pl.take(false)
	}
}

// maxUnpins bounds the flushes that one step spends on shortening the journal.
const maxUnpins = 16

// unpin flushes memtables that rely on journal pages before the given one, so
// that a quiet partition cannot make the journal grow without bound.
func (pl *planner) unpin(page int) {
	pl.candidates = slices.DeleteFunc(pl.candidates, func(p *partition) bool { return p.journaled == 0 || p.journalFrom >= page })
	pl.rank(func(p *partition) float64 { return -float64(p.journalFrom) })
	for range min(len(pl.candidates), maxUnpins) {
		pl.take(false)
	}
}
