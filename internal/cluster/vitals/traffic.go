package vitals

import (
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
)

const (
	// slowTrip is five times the distance for which the network is built. A round takes several trips.
	slowTrip = 150 * time.Millisecond
	// overdue is how long an answer may be owed. A peer that was last asked longer ago owes none.
	overdue = 1500 * time.Millisecond
	// maxSkew is how far two clocks may be apart.
	maxSkew = time.Second
)

var seatReply = promauto.NewGaugeVec(prometheus.GaugeOpts{
	Name: "keelstone_aggregator_seat_reply_seconds",
	Help: "A seat's quickest round trip of the last second, with the sync that it reports. For a silent seat, how long it has been so.",
}, []string{"seat"})

// link is what has passed between the node and one peer.
type link struct {
	answers, attestations debt
	owedRound             uint64 // of the oldest attestation that is owed

	// These are since the last reading. Queues and busy processors only ever add delay, so the least is the link's own.
	trip, clockLag least
	sync           time.Duration    // that a seat last reported
	reply          prometheus.Gauge // of a seat
}

// debt is the questions that a peer has not answered.
type debt struct {
	owed        bool
	first, last time.Duration // when they were asked
}

func (d *debt) ask(now time.Duration) {
	if !d.owed {
		d.owed, d.first = true, now
	}
	d.last = now
}

// age is zero if nothing is owed.
func (d *debt) age(now time.Duration) time.Duration {
	if d.owed = d.owed && now-d.last <= overdue; !d.owed {
		return 0
	}
	return now - d.first
}

type least struct {
	known bool
	value time.Duration
}

func (l *least) note(d time.Duration) {
	if !l.known || d < l.value {
		*l = least{true, d}
	}
}

func (w *Watch) onLink(peer string, f func(l *link, now time.Duration)) {
	if peer == w.self.Name {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	l := w.links[peer]
	if l == nil {
		l = new(link)
		if n, _ := roster.ParseName(peer); n.Role == roster.Certifier && w.self.Role == roster.Aggregator {
			l.reply = seatReply.WithLabelValues(peer)
		}
		w.links[peer] = l
	}
	f(l, time.Since(w.began))
}

// Sent takes each message that the node sends.
func (w *Watch) Sent(to string, m any) {
	switch m := m.(type) {
	case *wire.Echo:
		if w.self.Role != roster.Certifier { // whose Echo is an answer
			w.asked(to, m.Sent)
		}
	case *wire.Probe:
		w.asked(to, m.Sent)
	case *wire.Pulse:
		w.asked(to, m.Sent)
	case *wire.Poll:
		w.asked(to, m.Asked)
	case *wire.SlicePart:
		w.onLink(to, func(l *link, now time.Duration) {
			if !l.attestations.owed || m.Round < l.owedRound {
				l.owedRound = m.Round
			}
			l.attestations.ask(now)
		})
	case *wire.Status:
		w.mu.Lock()
		defer w.mu.Unlock()
		w.status = *m
	case *wire.Flooded:
		w.mu.Lock()
		defer w.mu.Unlock()
		w.shed = w.shed || m.Share > 0
	}
}

// Heard takes each message that the node gets.
func (w *Watch) Heard(from roster.Node, m any) {
	switch m := m.(type) {
	case *wire.Echo:
		if from.Role == roster.Certifier {
			w.answered(from.Name, m.Sent, m.MarkSync)
		}
	case *wire.ProbeAnswer:
		w.answered(from.Name, m.Sent, 0)
	case *wire.PulseAnswer:
		w.answered(from.Name, m.Sent, 0)
	case *wire.PollAnswer:
		w.answered(from.Name, m.Asked, 0)
	case *wire.Attestation:
		w.onLink(from.Name, func(l *link, _ time.Duration) { l.attestations.owed = l.attestations.owed && m.Round < l.owedRound })
	case *wire.Status:
		if m.Clock != 0 {
			w.onLink(from.Name, func(l *link, _ time.Duration) { l.clockLag.note(time.Since(time.UnixMilli(m.Clock))) })
		}
	}
}

func (w *Watch) asked(peer string, stamp time.Duration) {
	w.onLink(peer, func(l *link, now time.Duration) {
		l.answers.ask(now)
		if stamp > 0 {
			w.offset.note(now - stamp)
		}
	})
}

func (w *Watch) answered(peer string, stamp, sync time.Duration) {
	w.onLink(peer, func(l *link, now time.Duration) {
		l.answers.owed, l.sync = false, max(sync, 0)
		if asked := stamp + w.offset.value; stamp > 0 && w.offset.known && asked <= now { // or else it had no stamp, or an earlier process asked
			l.trip.note(now - asked)
		}
	})
}

// readTraffic is the Gauge of all that Sent and Heard have taken.
func (w *Watch) readTraffic() []wire.Symptom {
	w.mu.Lock()
	defer w.mu.Unlock()
	now, s := time.Since(w.began), &w.status
	seen := slices.Concat(
		When(!s.Ready && w.self.Role != roster.Gateway, wire.Symptom{Kind: wire.Unready}),
		When(s.Refusing == wire.Full, wire.Symptom{Kind: wire.NoRoom}),
		When(w.shed || s.Refusing == wire.Overloaded, wire.Symptom{Kind: wire.Shedding}),
		When(s.Archived.Trouble != "", wire.Symptom{Kind: wire.NoArchive, Detail: s.Archived.Trouble}),
	)
	w.shed = false
	for peer, l := range w.links {
		seen = append(seen, l.read(peer, now)...)
	}
	return seen
}

func (l *link) read(peer string, now time.Duration) (seen []wire.Symptom) {
	add := func(kind wire.SymptomKind, amount time.Duration) {
		seen = append(seen, wire.Symptom{Kind: kind, Peer: peer, Amount: amount})
	}
	reply := l.trip.value + l.sync
	switch silence := l.answers.age(now); {
	case !l.trip.known:
		if reply = max(reply, silence); silence >= overdue {
			add(wire.SilentPeer, silence)
		}
	case l.trip.value >= slowTrip:
		add(wire.SlowPeer, l.trip.value)
	case l.clockLag.value.Abs() > maxSkew: // over a slow link, a late status would look the same
		add(wire.SkewedPeer, -l.clockLag.value)
	}
	if owed := l.attestations.age(now); owed >= overdue {
		add(wire.LaggingSeat, owed)
	}
	if l.reply != nil {
		l.reply.Set(reply.Seconds())
	}
	l.trip, l.clockLag = least{}, least{}
	return seen
}
