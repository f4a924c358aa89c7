package load

import (
	"fmt"
	"math"
	"slices"
	"time"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/test/sim/load/work"
)

// phase is a stretch of a run. Its targets are about the requests that were sent in it,
// and are judged when the run has ended.
type phase struct {
	run      *run
	name     string
	from, to time.Duration
	but      func(*request) bool // if set, it names the requests to leave out
}

// phase runs f, which lets time pass.
func (r *run) phase(name string, f func()) phase {
	r.notef("phase %s", name)
	from := r.Elapsed()
	f()
	return phase{run: r, name: name, from: from, to: r.Elapsed()}
}

// wait is a phase in which nothing changes.
func (r *run) wait(name string, d time.Duration) phase { return r.phase(name, func() { r.Run(d) }) }

// after leaves out the start of a phase.
func (p phase) after(d time.Duration) phase {
	p.from += d
	return p
}

func (p phase) atMost(what string, most float64, measure func() float64) phase {
	return p.target(what, "at most", most, measure, func(got float64) bool { return got <= most })
}

func (p phase) atLeast(what string, least float64, measure func() float64) phase {
	return p.target(what, "at least", least, measure, func(got float64) bool { return got >= least })
}

func (p phase) target(what, relation string, bound float64, measure func() float64, met func(float64) bool) phase {
	r := p.run
	r.judges = append(r.judges, func() {
		got := measure()
		figure := fmt.Sprintf("%s: %s %.3g (%s %.3g)", p.name, what, got, relation, bound)
		r.report.Figures = append(r.report.Figures, figure)
		if !met(got) {
			r.report.Missed = append(r.report.Missed, figure)
		}
	})
	return p
}

// waits returns the sorted waits, in seconds, of a kind of request. With outcomes, only those that ended so count.
func (p phase) waits(k kind, outcomes ...pb.Outcome) (waits []float64) {
	for _, q := range p.run.requests {
		if p.but != nil && p.but(q) {
			continue
		}
		if q.kind == k && p.from <= q.born && q.born < p.to && (outcomes == nil || slices.Contains(outcomes, q.outcome)) {
			waits = append(waits, (q.ended - q.born).Seconds())
		}
	}
	slices.Sort(waits)
	return waits
}

// percent is of a kind of request that ended with one of the outcomes.
func (p phase) percent(k kind, outcomes ...pb.Outcome) func() float64 {
	return func() float64 { return 100 * float64(len(p.waits(k, outcomes...))) / float64(max(len(p.waits(k)), 1)) }
}

// quantile is among n requests, of which those that have no wait wait for ever.
func quantile(waits []float64, n int, share float64) float64 {
	switch i := int(math.Ceil(share*float64(n))) - 1; {
	case i < 0:
		return 0
	case i < len(waits):
		return waits[i]
	}
	return math.Inf(1)
}

const (
	certified = pb.Outcome_OUTCOME_CERTIFIED
	refused   = pb.Outcome_OUTCOME_REFUSED
	expired   = pb.Outcome_OUTCOME_EXPIRED
	unknown   = pb.Outcome_OUTCOME_UNKNOWN
)

func (p phase) p99(most time.Duration) phase {
	return p.atMost("p99, s", most.Seconds(), func() float64 { return quantile(p.waits(newSpend, certified), len(p.waits(newSpend)), 0.99) })
}

func (p phase) lookupsP99(most time.Duration) phase {
	return p.atMost("lookups' p99, s", most.Seconds(), func() float64 {
		return quantile(p.waits(oldLookup, pb.Outcome_OUTCOME_PROOF), len(p.waits(oldLookup)), 0.99)
	})
}

func (p phase) allCertified() phase {
	return p.atMost("% not certified", 0, p.percent(newSpend, refused, expired, unknown))
}

// noOverload allows no refusal for a shard's overload. A gateway may still be busy.
func (p phase) noOverload() phase {
	return p.atMost("% refused by an overloaded shard", 0, func() float64 {
		overloaded := 0
		for _, q := range p.run.requests {
			if q.kind == newSpend && p.from <= q.born && q.born < p.to && q.outcome == refused && q.overloaded {
				overloaded++
			}
		}
		return 100 * float64(overloaded) / float64(max(len(p.waits(newSpend)), 1))
	})
}

func (p phase) certifies(percent float64) phase {
	return p.atLeast("% certified", percent, p.percent(newSpend, certified))
}

// certifiedWithin bounds the longest wait for a proof.
func (p phase) certifiedWithin(most time.Duration) phase {
	return p.atMost("longest wait for a proof, s", most.Seconds(), func() float64 {
		waits := p.waits(newSpend, certified)
		return quantile(waits, len(waits), 1)
	})
}

func (p phase) refusalsP99(most time.Duration) phase {
	return p.atMost("refusals' p99, s", most.Seconds(), func() float64 {
		waits := p.waits(newSpend, refused)
		return quantile(waits, len(waits), 0.99)
	})
}

// nothingLost requires each spend to be certified or refused, and each question about an accepted one to be answered.
func (p phase) nothingLost() phase {
	p.atMost("% expired or unknown", 0, p.percent(newSpend, expired, unknown))
	return p.atMost("% of questions unanswered", 0, p.percent(question, refused, unknown))
}

// losesNoMoreThan is the first half of nothingLost, with a bound. That also keeps a known miss from growing.
func (p phase) losesNoMoreThan(percent float64) phase {
	return p.atMost("% lost", percent, p.percent(newSpend, expired, unknown))
}

// refusesNoMoreThan does the same for a known miss of certifies or allCertified.
func (p phase) refusesNoMoreThan(percent float64) phase {
	return p.atMost("% turned away", percent, p.percent(newSpend, refused))
}

// goodput requires proofs to arrive at a share of the capacity, once the first could have.
func (p phase) goodput(percent, capacity float64) phase {
	return p.atLeast(fmt.Sprintf("%% of capacity (%.0f a second) certified", capacity), percent, func() float64 {
		from, proofs := p.from+2*time.Second, 0.0
		for _, q := range p.run.certified {
			if from <= q.ended && q.ended < p.to {
				proofs += work.Scale
			}
		}
		return 100 * proofs / (p.to - from).Seconds() / capacity
	})
}

func (p phase) moves(most int) phase {
	return p.atMost("moves of the lead", float64(most), func() (moves float64) {
		for _, at := range p.run.moves {
			if p.from <= at && at < p.to {
				moves++
			}
		}
		return moves
	})
}
