package sim

import (
	"time"

	"keelstone.example/keelstone/proof"
)

const (
	// costlyWeight is what a spend whose bucket must be read counts as, against
	// a limit on the rate. It is written out, like the quorum.
	costlyWeight = 9
	// lastSpendTime is for the last spend that is admitted to get its proof.
	lastSpendTime = deadlineRounds * time.Second
)

// drain is the last wait of a run: since when, and the weight that each shard has accepted in it.
type drain struct {
	since    time.Duration
	accepted map[uint16]int
}

func (r *run) noteAccepted(shard uint16, id proof.Hash) {
	if r.drain.accepted != nil {
		r.drain.accepted[shard] += either(r.rounds.model.costly(id), costlyWeight, 1)
	}
}

// atItsRate reports whether a shard has accepted all that its configured rate
// allows in the last wait, but for the time that a last spend needs. It could
// then have answered more only by breaking that limit.
func (r *run) atItsRate(shard uint16) bool {
	return r.plan.maxRate > 0 &&
		time.Duration(r.drain.accepted[shard])*time.Second/time.Duration(r.plan.maxRate) >= r.Elapsed()-r.drain.since-lastSpendTime
}

// requireAnswers waits until nothing is unanswered. Past answerLimit, all that
// may still wait is the spends of a shard that is at its rate.
func (r *run) requireAnswers(round uint64) {
	r.drain = drain{r.Elapsed(), map[uint16]int{}}
	for !r.failed() && r.unanswered(round, func(uint16) bool { return false }) != "" {
		if waited := r.Elapsed() - r.drain.since; waited > answerLimit {
			if what := r.unanswered(round, r.atItsRate); what != "" {
				r.failf("unanswered", "after %v, %s", waited, what)
			}
			r.saw("waits-for-the-rate")
		}
		r.wait(pollEvery, func() bool { return false })
	}
}
