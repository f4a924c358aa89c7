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

// sharedDisk reads one bucket after another, and its answers take a further 2 ms.
type sharedDisk struct {
	now, busyUntil time.Duration
	jobs           []diskJob
}

type diskJob struct {
	from       *demand
	n          int
	start, end time.Duration
}

// demand is a queue that gets reads at a steady rate, and drops those that it has no room for.
type demand struct {
	readQueue
	purpose        purpose
	rate           float64
	offered, given float64
}

// run serves demands for four seconds at so many buckets a second. It counts only the
// last two, and returns the most work that the disk had waiting in those.
func (d *sharedDisk) run(limit float64, demands ...*demand) (backlog time.Duration) {
	const tick = 500 * time.Microsecond
	reads := make([]read, maxQueuedReads)
	for left := 4 * time.Second; left > 0; left, d.now = left-tick, d.now+tick {
		for ; len(d.jobs) > 0 && d.jobs[0].end <= d.now; d.jobs = d.jobs[1:] {
			j := d.jobs[0]
			j.from.finish(j.n, j.end-j.start > slowJob[j.from.purpose])
			j.from.given += float64(j.n) / 2
		}
		for _, q := range demands {
			q.offered += q.rate * tick.Seconds()
			q.waiting = reads[:min(len(q.waiting)+int(q.offered), len(reads))]
			q.offered -= float64(int(q.offered))
			for n := len(q.take()); n > 0; n = len(q.take()) {
				d.busyUntil = max(d.busyUntil, d.now) + time.Duration(float64(n)*float64(time.Second)/limit)
				d.jobs = append(d.jobs, diskJob{q, n, d.now, d.busyUntil + 2*time.Millisecond})
			}
			if left > 2*time.Second {
				q.given, backlog = 0, 0
			}
		}
		backlog = max(backlog, d.busyUntil-d.now)
	}
	return backlog
}

func TestAFloodGetsTheWholeDiskAndKeepsItsQueueShort(t *testing.T) {
	disk, flood := new(sharedDisk), &demand{purpose: forLookups, rate: 200_000}
	for _, limit := range []float64{100_000, 2000, 20_000, 500, 100_000} { // its speed changes
		if backlog := disk.run(limit, flood); flood.given < 0.85*limit || backlog > 2*slowJob[forLookups] {
			t.Errorf("a disk that reads %.0f buckets a second gave %.0f, with a queue of %v", limit, flood.given, backlog)
		}
	}
}

func TestLookupsGiveWayOnASharedDisk(t *testing.T) {
	rounds, spends := &demand{purpose: forRounds, rate: 7000}, &demand{purpose: forSpends, rate: 7000}
	demands := []*demand{rounds, spends}
	for range 3 {
		demands = append(demands, &demand{purpose: forLookups, rate: 100_000})
	}
	new(sharedDisk).run(20_000, demands...)
	if len(rounds.waiting) > maxWindow || len(spends.waiting) > maxWindow {
		t.Errorf("%d reads for rounds wait, and %d for spends", len(rounds.waiting), len(spends.waiting))
	}
}
