package leafstore

import (
	"cmp"
	"math"
	"slices"
)

// planner picks one step's jobs. All are done in that step but one merge and one
// flush, which stop where the step's allowance does, and are taken up by the next.
type planner struct {
	costs     costs
	aim, most int // leaves to leave in memory if the allowance permits, and in any case
	// No memtable can be flushed during its rewrite. So one with more than crowded
	// leaves, as IDs ground to one prefix can make, has that finished at once.
	crowded int

	candidates []candidate // with no job yet
	tasks      []task
	inMemory   int // once the jobs are done
	flushed    int // leaves that the flushes write
}

type candidate struct {
	*partition
	score float64
}

// plan is for a step that absorbed some inserts, and does the work of paid.
func (s *Store) plan(inserted int, paid float64, lag int) []task {
	pl, total := s.survey()
	budget := s.memtableBudget(total)
	pl.costs, pl.crowded = settledCosts(total, budget, s.traffic.latest(lag)), budget/4
	// The budget is for the average over a round, so there should be room for half
	// of the next, or for a burst. A backlog is worked off at a quarter above the pace.
	backlog := pl.inMemory - inserted - inserted/4 - budget/256 - 1
	pl.aim, pl.most = max(backlog, budget-max(min(int(s.traffic.typical()), budget)/2, budget/64)), max(backlog, budget)
	_, due := s.dueForJournal(lag)
	funds := s.allowance.earn(pl.costs, paid) - due

	// Merges are chosen first, as each saves a flush, so a trial finds what is left for them.
	trial := *pl
	trial.candidates = slices.Clone(pl.candidates)
	trial.flush(s.flushing, funds)
	quota := max(0, funds-trial.flushed)
	s.allowance.merged(quota, pl.merge(s.merging, quota))
	pl.flush(s.flushing, funds-quota)
	pl.unpin(s.journal.end - 4*budget/minPageLeaves - 2*s.space.blockPages)
	return pl.tasks
}

// survey finds the partitions that may be given a job, and counts the store's leaves.
func (s *Store) survey() (pl *planner, total int) {
	pl = new(planner)
	for p := range s.partitions() {
		total += p.len()
		if p.fresh() > 0 && s.subtrees[p.subtree()].damage == nil {
			pl.inMemory += p.mem.len
			if !s.merging.isOf(p) && !s.flushing.isOf(p) {
				pl.candidates = append(pl.candidates, candidate{partition: p})
			}
		}
	}
	return pl, total
}

func (s *Store) memtableBudget(total int) int {
	budget := max(total/s.options.MemtableShare, s.options.MinMemtable)
	if limit := int(s.memtableLimit.Load()); limit > 0 {
		budget = min(budget, limit)
	}
	return budget
}

// rank puts the candidates with the highest scores first.
func (pl *planner) rank(score func(*partition) float64) {
	for i, c := range pl.candidates {
		pl.candidates[i].score = score(c.partition)
	}
	slices.SortFunc(pl.candidates, func(a, b candidate) int { return cmp.Or(cmp.Compare(b.score, a.score), cmp.Compare(a.first, b.first)) })
}

func (pl *planner) take(full bool) {
	p := pl.candidates[0].partition
	pl.candidates = pl.candidates[1:]
	pl.tasks = append(pl.tasks, whole(job{part: p, full: full}))
	pl.inMemory -= p.mem.len
	if !full {
		pl.flushed += cost(p.fresh())
	}
}

// begin is take for a job of which only so many leaves are written now.
func (pl *planner) begin(full bool, limit int) {
	pl.tasks = append(pl.tasks, task{job: job{part: pl.candidates[0].partition, full: full}, limit: limit})
	pl.candidates = pl.candidates[1:]
}

// resume goes on with a rewrite in progress, if there is one, and finishes it if it must or
// the quota permits. It returns the leaves that this costs.
func (pl *planner) resume(current *rewrite, full bool, quota int, must bool) (spent int, done bool) {
	if current == nil {
		return 0, true
	}
	next := task{job: job{part: current.part, full: full}, limit: max(0, quota), started: current}
	if !must && quota < current.left && current.part.mem.len <= pl.crowded {
		pl.tasks = append(pl.tasks, next)
		return next.limit, false
	}
	next.limit = math.MaxInt
	pl.tasks, pl.inMemory = append(pl.tasks, next), pl.inMemory-current.taken
	return cost(current.left), true
}

// cost is what a run of some leaves takes to write, with its page of fences.
func cost(leaves int) int { return leaves + maxPageLeaves }

// share is the fraction of a partition that some leaves are.
func share(leaves int, p *partition) float64 { return float64(leaves) / float64(cost(p.len())) }

// merge spends a quota of leaves on the merge in progress, if any, and then on
// the partitions that have grown most since their last. A memtable counts double,
// because a merge saves the flush that it would soon need. It returns what is left
// of the quota, which is negative if it was overspent.
func (pl *planner) merge(current *rewrite, quota int) (unspent int) {
	spent, _ := pl.resume(current, true, quota, false)
	quota -= spent
	if quota > 0 {
		pl.rank(func(p *partition) float64 { return share(p.fresh()+p.mem.len, p) })
	}
	for quota > 0 && len(pl.candidates) > 0 {
		p := pl.candidates[0]
		if quota < p.len() {
			pl.begin(true, quota)
			return 0
		}
		pl.take(true)
		quota -= cost(p.len())
	}
	return quota
}

// flush empties memtables, and overspends funds only if it must. For a given memory,
// least is written if the time between flushes goes with the square root of their
// cost. A first delta is cheap, but adds a disk read to each bucket, so it is
// priced as a mean one.
func (pl *planner) flush(current *rewrite, funds int) {
	var done bool
	pl.flushed, done = pl.resume(current, false, funds, pl.inMemory > pl.most)
	if !done {
		return
	}
	if pl.inMemory > pl.aim {
		pl.rank(func(p *partition) float64 {
			full, price := share(p.mem.len, p), share(cost(p.fresh()), p)
			if p.delta == nil {
				price = max(price, pl.costs.delta)
			}
			return full * full / price
		})
	}
	for pl.inMemory > pl.aim && len(pl.candidates) > 0 {
		if pl.inMemory <= pl.most && pl.flushed+cost(pl.candidates[0].fresh()) > funds {
			if funds > pl.flushed {
				pl.begin(false, funds-pl.flushed)
				pl.flushed = funds
			}
			return
		}
		pl.take(false)
	}
}

// maxUnpins bounds the flushes that one step spends on shortening the journal.
const maxUnpins = 16

// unpin flushes memtables that rely on journal pages before the given one, so
// that a quiet partition cannot make the journal grow without bound.
func (pl *planner) unpin(page int) {
	pl.candidates = slices.DeleteFunc(pl.candidates, func(p candidate) bool { return p.journaled == 0 || p.journalFrom >= page })
	pl.rank(func(p *partition) float64 { return -float64(p.journalFrom) })
	for range min(len(pl.candidates), maxUnpins) {
		pl.take(false)
	}
}
