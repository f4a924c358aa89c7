package prove

import (
	"testing"
	"time"

	"keelstone.example/keelstone/internal/shard/ledger"
)

// stuckDisk is a ledger whose jobs never end.
type stuckDisk struct {
	Ledger
	timers []func()
	jobs   int
}

func (*stuckDisk) Loaded() bool                      { return true }
func (*stuckDisk) View() ledger.View                 { return ledger.View{} }
func (l *stuckDisk) Run(func() error, func(error))   { l.jobs++ }
func (l *stuckDisk) After(_ time.Duration, f func()) { l.timers = append(l.timers, f) }

// offer queues n reads, and returns how many were taken and how many jobs they started.
func (l *stuckDisk) offer(p *Prover, purpose purpose, n int) (taken, jobs int) {
	l.timers, l.jobs = nil, 0
	for range n {
		if p.read(purpose, read{}) {
			taken++
		}
	}
	for _, f := range l.timers {
		f()
	}
	return taken, l.jobs
}

func TestAFloodOfReadsHoldsUpNoOtherPurpose(t *testing.T) {
	for flooded := range purposes {
		l := new(stuckDisk)
		p := &Prover{ledger: l}
		if taken, jobs := l.offer(p, flooded, 2*maxQueuedReads); taken != maxQueuedReads || jobs != 1 {
			t.Errorf("a flood has %d reads taken, in %d jobs", taken, jobs)
		}
		for other := range purposes {
			if taken, jobs := l.offer(p, other, 1); other != flooded && (taken != 1 || jobs != 1) {
				t.Errorf("beside a flood of purpose %d, a read of purpose %d does not start", flooded, other)
			}
		}
	}
}

func TestAFurtherJobStartsOnlyForAWholeBatch(t *testing.T) {
	l := new(stuckDisk)
	p := &Prover{ledger: l}
	p.reads[forLookups].widened = maxWindow - minWindow
	for _, step := range []struct{ reads, jobs int }{{1, 1}, {readsPerJob - 1, 0}, {1, 1}, {readsPerJob, 1}} {
		if _, jobs := l.offer(p, forLookups, step.reads); jobs != step.jobs {
			t.Fatalf("%d more reads start %d jobs, want %d", step.reads, jobs, step.jobs)
		}
	}
}

// flood keeps a queue full for 2,000 jobs, on a disk that reads one bucket after another, and whose
// answers take a further delay. It returns the buckets read a second, and the most work that the disk had waiting.
func flood(q *readQueue, each, delay time.Duration) (rate float64, backlog time.Duration) {
	type job struct {
		n          int
		start, end time.Duration
	}
	var jobs []job
	var now, busyUntil time.Duration
	total := 0
	for i := range 2000 {
		q.waiting = make([]read, 2*maxWindow)
		for n := len(q.take()); n > 0; n = len(q.take()) {
			busyUntil = max(busyUntil, now) + time.Duration(n)*each
			jobs = append(jobs, job{n, now, busyUntil + delay})
		}
		if i >= 20 {
			backlog = max(backlog, busyUntil-now)
		}
		now, total = jobs[0].end, total+jobs[0].n
		q.finish(jobs[0].n, now-jobs[0].start)
		jobs = jobs[1:]
	}
	for _, j := range jobs {
		q.finish(j.n, 0)
	}
	return float64(total) / now.Seconds(), backlog
}

func TestAFloodGetsTheWholeDiskAndKeepsItsQueueShort(t *testing.T) {
	q := new(readQueue) // one disk, whose speed changes
	for _, limit := range []float64{100_000, 2000, 20_000, 100, 100_000} {
		each := time.Duration(float64(time.Second) / limit)
		rate, backlog := flood(q, each, 2*time.Millisecond)
		if rate < 0.85*limit || backlog > max(2*slowJob, minWindow*each) {
			t.Errorf("a disk that reads %.0f buckets a second gave %.0f, with a queue of %v", limit, rate, backlog)
		}
	}
}
