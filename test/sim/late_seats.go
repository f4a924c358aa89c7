package sim

import (
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/ballot"
)

// LateSeats has busy shards, and two of the five seats that check one freeze, lie, or attest or forward late: last
// steps may take 30 ms longer on average, few slices may need a reserve, and no spend may suffer.
const LateSeats = 112 * themeSeeds

func init() { addStory(LateSeats, story{plan: (*plan).planLateSeats}) }

const (
	seatsSettle, seatsTurn, seatsJudged = 5 * time.Second, 11 * time.Second, 36 * time.Second
	// A last step that takes longer than lostStep has missed its round, and holds it up no further.
	lostStep, allowedRise = 150 * time.Millisecond, 30 * time.Millisecond
)

func (p *plan) planLateSeats(seed uint64) {
	const ms = time.Millisecond
	p.mode, p.shards, p.replicas, p.maxRate, p.minStep = sickly, min(p.shards, 2), 3, 0, 1
	p.roundLength, p.certifyDelay, p.sendGap, p.stormTime = time.Second, 0, 30*ms, seatsJudged+2*time.Second
	p.latency.Max, p.jobTime.Max = ms, ms
	p.story = func(r *run) {
		w := &sliceWatch{run: r, slices: map[shardRound]*watchedSlice{}}
		if seed%2 == 0 {
			r.Roster = InFourSites(r.Roster)
			r.meddle(p.stormTime, func(p *simloop.Packet) {
				if r.siteOf(p.From) != r.siteOf(p.To) {
					p.Delay += 15 * ms
				}
			})
		}
		r.storm.filters = append(r.storm.filters, new(w.see)) // a leader may be the sequencer, and meddle skips what a node sends itself
		r.later(seatsTurn+r.between(0, time.Second), func() {
			if seed%4 == 0 {
				r.turnForwarders(w.forwarders, seed/4)
			} else {
				r.turnSeats(w.latest, seed/4)
			}
		})
		r.later(seatsJudged+time.Second, w.judge)
	}
}

// turnSeats has two of some seats go bad for the rest of the storm, in the way that a number picks.
func (r *run) turnSeats(checking ballot.Seats, way uint64) {
	var among []*machine
	for _, m := range r.certifiers() {
		if checking.Has(m.id.Seat()) {
			among = append(among, m)
		}
	}
	bad, d := r.some(2, among), r.plan.stormTime
	r.storm.sickened = true
	attesting := func(how string, f func(p *simloop.Packet, m *wire.Attestation)) {
		r.injected("checking-seats-"+how, bad)
		r.meddle(d, func(p *simloop.Packet) {
			if m, ok := p.Message.(*wire.Attestation); ok && has(bad, p.From) {
				f(p, m)
			}
		})
	}
	switch way % 6 {
	case 0:
		r.injected("checking-seats-freeze", bad)
		for _, m := range bad {
			m.Pause()
			r.raise(d, &m.troubles)
			r.lasting(d, m.Resume)
		}
	case 1:
		attesting("withhold", func(p *simloop.Packet, _ *wire.Attestation) { p.Drop = true })
	case 2:
		attesting("just-avoid-a-call", func(p *simloop.Packet, _ *wire.Attestation) { p.Delay += 38 * time.Millisecond })
	case 3:
		by := r.between(10*time.Millisecond, 300*time.Millisecond)
		attesting("are-late-at-the-close", func(p *simloop.Packet, m *wire.Attestation) { p.Delay += either(m.Step > 1, by, 0) })
	case 4:
		attesting("lie-in-turn", func(p *simloop.Packet, m *wire.Attestation) {
			if p.From == bad[m.Round/4%2].Node {
				p.Message = &wire.Attestation{StepID: m.StepID}
			}
		})
	case 5:
		attesting("are-late-at-times", func(p *simloop.Packet, m *wire.Attestation) {
			p.Delay += either(m.Round%3 == 0, 90*time.Millisecond, 0)
		})
	}
}

// turnForwarders has up to two seats that forward to their neighbours fail at that, or their site freeze.
func (r *run) turnForwarders(forwarders []*machine, way uint64) {
	if len(forwarders) == 0 {
		r.failf("nothing-forwarded", "each seat in a far site is sent its own copy")
		return
	}
	bad, d := r.some(2, forwarders), r.plan.stormTime
	r.storm.sickened = true
	forwarding := func(how string, f func(p *simloop.Packet, m *wire.Forwarded)) {
		r.injected("forwarders-"+how, bad)
		r.meddle(d, func(p *simloop.Packet) {
			if m, ok := p.Message.(*wire.Forwarded); ok && has(bad, p.From) {
				f(p, m)
			}
		})
	}
	switch way % 4 {
	case 0:
		forwarding("withhold", func(p *simloop.Packet, _ *wire.Forwarded) { p.Drop = true })
	case 1:
		by := oneOf(r.Rand(), 38*time.Millisecond, r.between(10*time.Millisecond, 300*time.Millisecond))
		forwarding("are-late", func(p *simloop.Packet, _ *wire.Forwarded) { p.Delay += by })
	case 2:
		forwarding("lie", func(p *simloop.Packet, m *wire.Forwarded) {
			lie := &wire.Forwarded{Digest: m.Digest, Bulk: wire.Bulk{Data: slices.Clone(m.Data)}}
			lie.Data[r.Rand().IntN(len(lie.Data))] ^= 1
			p.Message = lie
		})
	case 3:
		r.injected("checking-site-is-lost", bad[0])
		for _, m := range r.certifiers() {
			if r.siteOf(m.Node) == r.siteOf(bad[0].Node) {
				r.cutOff(d, m)
			}
		}
	}
}

// sliceWatch follows each shard's slices from outside.
type sliceWatch struct {
	*run
	slices     map[shardRound]*watchedSlice
	latest     ballot.Seats // that shard 0's newest slice went to
	forwarders []*machine
}

type watchedSlice struct {
	build            uint64
	seats            ballot.Seats
	parts            map[[2]uint8]bool // by step and first subtree
	leaves           uint64
	began, lastPart  time.Duration
	offered          uint64
	offeredAllOfItAt time.Duration
}

func (w *sliceWatch) see(p *simloop.Packet) {
	from, _ := w.Roster.Node(p.From.Name)
	message := p.Message
	if m, ok := message.(*wire.Expect); ok && m.Part != nil {
		message = m.Part
	}
	switch m := message.(type) {
	case *wire.Forwarded:
		if i := from.Seat(); !has(w.forwarders, p.From) {
			w.forwarders = append(w.forwarders, w.certifiers()[i])
		}
	case *wire.SlicePart:
		key := shardRound{from.Shard, m.Round}
		s := w.slices[key]
		if s == nil || s.build != m.Build {
			s = &watchedSlice{build: m.Build, parts: map[[2]uint8]bool{}, began: w.Elapsed()}
			w.slices[key] = s
		}
		if s.seats.Add(w.seatOf(p.To)); from.Shard == 0 {
			w.latest = s.seats
		}
		if id := [2]uint8{m.Step, m.PartFirst}; !s.parts[id] {
			s.parts[id], s.leaves, s.lastPart = true, s.leaves+uint64(len(m.Refs)/wire.RefSize), w.Elapsed()
		}
	case *wire.Offer:
		if s := w.slices[shardRound{from.Shard, m.Round}]; s != nil && m.Added > s.offered {
			s.offered, s.offeredAllOfItAt = m.Added, w.Elapsed()
		}
	}
}

// sliceFigures sums up the slices of some time.
type sliceFigures struct {
	count, widened, unoffered int
	lastSteps                 time.Duration
}

func (f sliceFigures) lastStep() time.Duration { return f.lastSteps / time.Duration(max(f.count, 1)) }

func (w *sliceWatch) between(from, to time.Duration) (f sliceFigures) {
	for _, s := range w.slices {
		if s.began < from || s.began >= to || s.leaves == 0 {
			continue
		}
		f.count++
		f.widened += either(s.seats.Len() > quorum, 1, 0)
		f.unoffered += either(s.offered == 0, 1, 0)
		f.lastSteps += either(s.offered < s.leaves, lostStep, min(s.offeredAllOfItAt-s.lastPart, lostStep))
	}
	return f
}

func (w *sliceWatch) judge() {
	calm, after := w.between(seatsSettle, seatsTurn-time.Second), w.between(seatsTurn-time.Second, seatsJudged)
	w.notef("slices while calm %+v, and after %+v", calm, after)
	switch {
	case calm.count == 0 || calm.widened > 0:
		w.failf("needless-reserves", "with no fault, %d of %d slices went to more than five seats", calm.widened, calm.count)
	case after.unoffered > 0:
		w.failf("slices-not-offered", "with five sound seats, nothing was offered of %d slices", after.unoffered)
	case after.widened > after.count/5:
		w.failf("needless-reserves", "beside two bad seats, %d of %d slices went to more than five", after.widened, after.count)
	case after.lastStep() > calm.lastStep()+allowedRise:
		w.failf("late-seats-waited-for", "last steps took %v on average, and %v before two seats went bad", after.lastStep(), calm.lastStep())
	}
}
