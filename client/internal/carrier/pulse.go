package carrier

import (
	"context"
	"runtime"
	"sync"
	"time"
)

const (
	// probeAfter is how long a gateway that owes answers may say nothing before it is probed.
	probeAfter = 300 * time.Millisecond
	// A probe is overdue after minGrace and two round trips, or after firstGrace
	// on a connection whose round trip is not known yet.
	minGrace   = 200 * time.Millisecond
	firstGrace = time.Second
	// stallAfter is how late a timer must fire to show that this process was held up.
	stallAfter = 50 * time.Millisecond
)

// Pulse tells a silent gateway from a slow one. A gateway answers a probe at
// once, however long its proofs take, so only one that owes answers and leaves
// a probe overdue is silent.
type Pulse struct {
	probe   func() // never blocks
	caution *Caution

	mu        sync.Mutex
	owed      int       // tries in flight
	quietFrom time.Time // the last word from the gateway, or when it began to owe
	heardAt   time.Time // that last word
	probedAt  time.Time // zero unless a probe is unanswered
	roundTrip time.Duration
	shortest  time.Duration // of all round trips; zero until one is measured
	measured  bool
	timer     *time.Timer // runs check while anything is owed
	due       time.Time
	silence   context.Context
	declare   context.CancelFunc // ends silence
}

// NewPulse takes the way to send a probe.
func NewPulse(probe func(), c *Caution) *Pulse {
	p := &Pulse{probe: probe, caution: c}
	p.silence, p.declare = context.WithCancel(context.Background())
	return p
}

// Begin notes a try.
func (p *Pulse) Begin() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.owed++
	if p.owed == 1 {
		p.restart(time.Now())
		p.checkAt(p.quietFrom.Add(probeAfter))
	}
}

// End notes that one is over.
func (p *Pulse) End() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.owed--
}

// Silent returns a context that ends when the gateway is found silent.
func (p *Pulse) Silent() context.Context {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.silence
}

// Greeted notes that a new connection was greeted at this time. The reply gives its first round trip.
func (p *Pulse) Greeted(at time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.roundTrip, p.measured = 0, false
	if p.owed == 0 || p.probedAt.IsZero() { // dialling again must not put off a verdict
		p.probedAt = at
	}
}

// Hear notes a word from the gateway. The round trip rises at once and falls
// slowly, so a link that has been late is given longer.
func (p *Pulse) Hear() {
	now := time.Now()
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.silence.Err() != nil {
		p.caution.falseAlarm(now)
	}
	p.heardAt = now
	probedAt := p.probedAt
	p.restart(now)
	if !probedAt.IsZero() {
		p.roundTrip, p.measured = max(now.Sub(probedAt), p.roundTrip*3/4), true
		if took := max(now.Sub(probedAt), 1); p.shortest == 0 || took < p.shortest {
			p.shortest = took
		}
		p.checkAt(now.Add(probeAfter))
	}
}

// heardLately reports whether the gateway has a connection, as even an idle one is pinged.
func (p *Pulse) heardLately() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return time.Since(p.heardAt) < probeAfter+pingTimeout
}

// RoundTrip is the distance to the gateway, without any queue.
func (p *Pulse) RoundTrip() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.shortest
}

func (p *Pulse) restart(now time.Time) {
	p.quietFrom, p.probedAt = now, time.Time{}
	if p.silence.Err() != nil {
		p.silence, p.declare = context.WithCancel(context.Background())
	}
}

func (p *Pulse) checkAt(due time.Time) {
	p.due = due
	if p.timer == nil {
		p.timer = time.AfterFunc(time.Until(due), p.check)
	} else {
		p.timer.Reset(time.Until(due))
	}
}

func (p *Pulse) check() {
	runtime.Gosched() // a timer jumps the queue in which the connection's reader may be waiting
	p.mu.Lock()
	defer p.mu.Unlock()
	switch now := time.Now(); {
	case p.owed == 0:
		p.probedAt = time.Time{}
	case p.probedAt.IsZero() && now.Sub(p.quietFrom) < probeAfter:
		p.checkAt(p.quietFrom.Add(probeAfter))
	case p.probedAt.IsZero():
		p.probedAt = now
		p.probe()
		p.checkAt(now.Add(p.grace()))
	case now.Sub(p.probedAt) < p.grace():
		p.checkAt(p.probedAt.Add(p.grace()))
	case now.Sub(p.due) > stallAfter:
		p.checkAt(now.Add(minGrace)) // the reply may be waiting to be read
	default:
		p.declare()
	}
}

func (p *Pulse) grace() time.Duration {
	if !p.measured {
		return p.caution.extend(firstGrace)
	}
	return p.caution.extend(minGrace + 2*p.roundTrip)
}
