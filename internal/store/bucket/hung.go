package bucket

import (
	"errors"
	"sync"
	"time"
)

// Each call that is left behind holds a thread, and a write its data too. So past these, new ones fail at once.
const maxHungReads, maxHungWrites = 64, 2

const (
	// A probe that hangs is left behind too. So they are spaced by a part of the outage so far: a year takes about 120.
	minProbeGap, probeGapPart = 10 * time.Second, 8
	// maxOutages bounds what a process leaves behind at a place whose probes end, while its calls never do.
	maxOutages = 16
)

var (
	errHung      = errors.New("earlier calls to it still hang")
	errHungOften = errors.New("too many calls to it have never ended, so restart this process")
)

// hung is the calls to one place that have outlasted the patience, and have not ended.
type hung struct{ reads, writes leftBehind }

func newHung() *hung { return &hung{leftBehind{limit: maxHungReads}, leftBehind{limit: maxHungWrites}} }

var hungByPlace sync.Map // since a place may be opened again and again

func hungAt(place string) *hung {
	counts, _ := hungByPlace.LoadOrStore(place, newHung())
	return counts.(*hung)
}

// leftBehind counts the hung calls of one kind. They may never end, as when a dead share is detached and
// another mounted there. So once a probe has ended, those before it no longer keep new calls out.
type leftBehind struct {
	limit int

	mu               sync.Mutex
	hanging, excused int
	since, probeAt   time.Time // when the last call was left behind, and when the next probe is due
}

// admit fails if too many calls hang. It may then start the probe, a call of the same kind that holds no data.
func (l *leftBehind) admit(probe func()) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch now := time.Now(); {
	case l.hanging >= maxOutages*l.limit:
		return errHungOften
	case l.hanging-l.excused < l.limit:
		return nil
	case !now.Before(l.probeAt):
		l.probeAt = now.Add(max(minProbeGap, now.Sub(l.since)/probeGapPart))
		go func() {
			probe()
			l.mu.Lock()
			defer l.mu.Unlock()
			l.excused = l.hanging
		}()
	}
	return errHung
}

// leave counts a call until it ends.
func (l *leftBehind) leave(done <-chan error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.hanging++
	l.since, l.probeAt = time.Now(), time.Now()
	go func() {
		<-done //nolint:errcheck // its caller has had its answer
		l.mu.Lock()
		defer l.mu.Unlock()
		l.hanging--
		l.excused = min(l.excused, l.hanging)
	}()
}
