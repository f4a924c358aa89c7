// Package vitals finds a node's symptoms: the measurements of its disk, its loop and its links
// that have been out of bounds for some seconds. Package diagnosis finds their causes.
//
// It stands outside the node's logic, so it still speaks when that hangs, and nothing that it finds
// changes what the node does. It times the questions that nodes ask each other anyway. So a sound
// network sends nothing more for it.
package vitals

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
)

// Every is how often the gauges are read.
const Every = time.Second

// A symptom begins after so many readings, and ends after so many in a row without it.
// Readings are counted, and not time, so a node that was itself stalled blames nobody.
const beginAfter, endAfter = 4, 2

// furtherWait holds back the symptoms that others cause, so that the cause is known first.
var furtherWait = map[wire.SymptomKind]int{wire.Unready: 3, wire.LaggingSeat: 1, wire.LateRounds: 2, wire.Shedding: 1, wire.NoRoom: 2}

// Gauge returns what is out of bounds just now. It must not block.
type Gauge func() []wire.Symptom

// Watch keeps one node's symptoms. It is safe for concurrent use.
type Watch struct {
	self    roster.Node
	began   time.Time
	current atomic.Pointer[[]wire.Symptom]
	courses map[subject]*course

	mu sync.Mutex
	// offset is how far its clock is ahead of the one by which the node stamps its questions.
	offset least
	links  map[string]*link
	status wire.Status // the last that the node sent
	shed   bool        // it has told a gateway to refuse spends since the last reading
}

// New returns a watch. It is the Observer of the node's transport.
func New(self roster.Node) *Watch {
	w := &Watch{self: self, began: time.Now(), courses: map[subject]*course{}, links: map[string]*link{}}
	w.current.Store(new([]wire.Symptom))
	return w
}

// Symptoms returns those of the last reading. The caller must not change them.
func (w *Watch) Symptoms() []wire.Symptom { return *w.current.Load() }

// Run reads the links and the gauges until ctx ends. It gives tell the symptoms
// at each reading that has any, and at the first that has none.
func (w *Watch) Run(ctx context.Context, tell func([]wire.Symptom), gauges ...Gauge) {
	for range loop.Ticks(ctx, Every) {
		seen := w.readTraffic()
		for _, gauge := range gauges {
			seen = append(seen, gauge()...)
		}
		lasting := w.lasting(seen)
		if before := w.current.Swap(&lasting); len(*before)+len(lasting) > 0 {
			tell(lasting)
		}
	}
}

// subject is what a symptom is about.
type subject struct {
	kind wire.SymptomKind
	peer string
}

// subjectOf counts two degrees of one trouble together, since a very slow disk or link shows each in turn.
func subjectOf(s wire.Symptom) subject {
	milder := map[wire.SymptomKind]wire.SymptomKind{wire.HungDisk: wire.SlowDisk, wire.Stuck: wire.Starved, wire.SilentPeer: wire.SlowPeer, wire.ShardsShort: wire.Shedding}
	return subject{cmp.Or(milder[s.Kind], s.Kind), s.Peer}
}

// course is how a symptom has gone.
type course struct {
	latest       wire.Symptom
	seen, missed int
}

// wasAway reports a long silence. That ends with the first answer, whose lateness says nothing of the link.
func (c *course) wasAway() bool {
	return c.latest.Kind == wire.SilentPeer && c.latest.Amount > beginAfter*Every
}

// endsAfter is how many readings in a row must lack the symptom. Overloads and waits for a processor come in waves.
func (c *course) endsAfter() int {
	switch kind := subjectOf(c.latest).kind; {
	case c.wasAway():
		return 1
	case kind == wire.Shedding || c.latest.Kind == wire.Starved && c.seen >= beginAfter:
		return 3 * endAfter
	}
	return endAfter
}

// lasting takes a reading, in which a later symptom of a subject replaces an earlier one.
func (w *Watch) lasting(seen []wire.Symptom) (symptoms []wire.Symptom) {
	for _, c := range w.courses {
		c.missed++
	}
	for _, s := range seen {
		about := subjectOf(s)
		if c := w.courses[about]; c == nil || c.wasAway() && s.Kind != wire.SilentPeer {
			w.courses[about] = new(course)
		}
		w.courses[about].latest, w.courses[about].missed = s, 0
	}
	for about, c := range w.courses {
		if c.missed == 0 {
			c.seen++
		}
		if c.missed >= c.endsAfter() {
			delete(w.courses, about)
		} else if c.seen >= beginAfter+furtherWait[about.kind] {
			symptoms = append(symptoms, c.latest)
		}
	}
	slices.SortFunc(symptoms, func(a, b wire.Symptom) int { return cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Peer, b.Peer)) })
	return symptoms
}

// When returns the symptom if a condition holds.
func When(holds bool, s wire.Symptom) []wire.Symptom {
	if !holds {
		return nil
	}
	return []wire.Symptom{s}
}
