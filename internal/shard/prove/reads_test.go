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
		if taken, jobs := l.offer(p, flooded, 2*maxQueuedReads); taken != maxQueuedReads || jobs != maxReaders {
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
	for _, step := range []struct{ reads, jobs int }{{1, 1}, {readsPerJob - 1, 0}, {1, 1}, {readsPerJob, 1}} {
		if _, jobs := l.offer(p, forLookups, step.reads); jobs != step.jobs {
			t.Fatalf("%d more reads start %d jobs, want %d", step.reads, jobs, step.jobs)
		}
	}
}
