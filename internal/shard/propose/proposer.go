// Package propose builds a shard's slice of each round, shows it to the
// certifiers, and offers it to the sequencer. A Proposer lives for one term.
package propose

import (
	"cmp"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/rounds"
	"keelstone.example/keelstone/internal/consensus/shardlog"
	"keelstone.example/keelstone/internal/shard/flow"
	"keelstone.example/keelstone/internal/shard/ledger"
	"keelstone.example/keelstone/internal/sys/fault"
	"keelstone.example/keelstone/proof"
)

const maxKeptSlice = 50_000 // leaves; a larger slice's witness is freed once the next is asked for

// Config is what a Proposer stands on.
type Config struct {
	Ledger *ledger.Ledger
	Log    *shardlog.Log
	Rounds *rounds.Keeper
	Flow   *flow.Controller
	// Wake has Speculate called as soon as the ledger is idle.
	Wake func()
	// GiveWay gives up the lead, and keeps out of elections for a while.
	GiveWay func()
}

// Proposer builds slices for one term. It lives on the loop.
type Proposer struct {
	env    loop.Env
	cfg    Config
	ledger *ledger.Ledger
	flow   *flow.Controller

	request   *wire.SliceRequest // the newest
	requester string
	owed      bool // request has not been answered since it last came
	resent    [proof.CommitteeSize]resent

	// Until finishBy, the requested round takes more steps if one would not reach upTo.
	upTo     uint64
	finishBy time.Duration
	timer    bool
}

// Start returns the proposer of a new term.
func Start(env loop.Env, cfg Config) *Proposer {
	return &Proposer{env: env, cfg: cfg, ledger: cfg.Ledger, flow: cfg.Flow}
}

// Stop ends the term. Its overlays stay, since their rounds may yet be certified.
func (p *Proposer) Stop() {
	for _, o := range p.ledger.Overlays() {
		o.Witness = nil
	}
}

// Handle takes a message, and reports whether it was one for a proposer.
func (p *Proposer) Handle(from roster.Node, m any) bool {
	now := p.env.Elapsed()
	switch m := m.(type) {
	case *wire.SliceRequest:
		p.takeRequest(from, m)
	case *wire.SliceNeed:
		p.resend(from, m)
		p.noteNeed(from.Index, m.Round)
	case *wire.StepDone:
		p.flow.NoteDone(from.Index, m, now)
		p.flow.Review(p.ledger.Span().Index, now)
		p.cfg.Wake()
	case *wire.Echo:
		if from.Role == roster.Certifier {
			p.flow.NoteEcho(from.Index, m, now)
		}
	default:
		return false
	}
	return true
}

// Tick measures the distance to the certifiers.
func (p *Proposer) Tick() {
	probe := p.flow.Probe(p.env.Elapsed())
	if probe != nil {
		loop.Broadcast(p.env, p.env.Roster().Certifiers(), probe)
	}
}

// Rank orders the sequencer's requests.
func Rank(a, b *wire.SliceRequest) int {
	return cmp.Or(a.Ballot.Compare(b.Ballot), cmp.Compare(a.Round, b.Round))
}

func (p *Proposer) takeRequest(from roster.Node, m *wire.SliceRequest) {
	now := p.env.Elapsed()
	if from.Shard == 0 && m.Straggling {
		p.flow.NoteStragglers(now)
		return
	}
	if from.Shard != 0 || len(m.Steps) == 0 || p.request != nil && Rank(m, p.request) < 0 {
		return
	}
	for i, step := range m.Steps {
		if step.Round != m.Round-uint64(len(m.Steps)-i) {
			return
		}
	}
	if p.request == nil || m.Round != p.request.Round {
		p.noteRequest(m)
	}
	if p.request == nil || Rank(m, p.request) > 0 {
		p.upTo, p.finishBy = p.ledger.End(), p.flow.NoteClose(len(m.Steps[len(m.Steps)-1].Cut) == 1, now)
	}
	p.request, p.requester, p.owed = m, from.Name, true
	p.env.Send(from.Name, &wire.SliceBuilding{Ballot: m.Ballot, Round: m.Round, Overloaded: p.flow.Shedding(now)})
	if m.Steps[0].Round > p.cfg.Rounds.Number() && from.Name != p.env.Name {
		p.env.Send(from.Name, &wire.RoundsRequest{From: p.cfg.Rounds.Number() + 1, Count: wire.MaxRounds})
	}
	p.cfg.Wake()
}

// noteRequest runs for the first request of each round. Nothing stands on a
// split until it is applied, so the rounds that pass meanwhile are not missed.
func (p *Proposer) noteRequest(m *wire.SliceRequest) {
	tail := p.ledger.Tail()
	parent, _ := m.Steps[len(m.Steps)-1].Cut.Of(p.ledger.Span().Shard)
	splitting := slices.ContainsFunc(tail, func(e *ledger.Entry) bool { return e.Split != nil && e.At.Index <= parent.Index })
	waiting := slices.ContainsFunc(tail, func(e *ledger.Entry) bool { return len(e.Leaves) > 0 && e.At.Index > parent.Index })
	leftOut := p.flow.NoteRequest(parent.Index, waiting && !splitting, p.ledger.Lagging(), p.env.Elapsed())
	if leftOut {
		p.giveWay("rounds keep leaving this shard out")
	}
}

func (p *Proposer) noteNeed(seat int, round uint64) {
	if p.request == nil || round != p.request.Round || p.owed || p.ledger.Span().Shard == 0 {
		return
	}
	unreached := p.flow.NoteNeed(seat, p.env.Elapsed())
	if unreached {
		p.giveWay("the certifiers do not get this replica's slices")
	}
}

func (p *Proposer) giveWay(why string) {
	if p.flow.FollowerHears(p.ledger.Round()) {
		p.env.Log.Warn(why+"; yielding", "round", p.ledger.Round())
		p.cfg.GiveWay()
	}
}

// Speculate works towards the slice that the sequencer asked for or, if that is
// done, the one that it will ask for next. The ledger must be idle.
func (p *Proposer) Speculate() {
	l, m := p.ledger, p.request
	p.flow.Review(l.Span().Index, p.env.Elapsed())
	switch {
	case !l.Born():
	case !p.owed || m.Round <= l.Round():
		p.draft()
	case m.Steps[0].Round <= l.Round():
		ancestors := m.Steps[l.Round()+1-m.Steps[0].Round:]
		standing := p.standOn(ancestors)
		if standing {
			p.answer(len(ancestors))
		}
	}
}

// standOn reports whether there is an overlay for each uncertified round that a
// request names, and otherwise works towards that.
func (p *Proposer) standOn(ancestors []wire.Step) bool {
	l := p.ledger
	for depth, ancestor := range ancestors {
		span, _ := ancestor.Cut.Of(l.Span().Shard)
		overlays := l.Overlays()
		if depth >= len(overlays) || overlays[depth].Cut != span.Position {
			l.KeepOverlays(depth)
			if span.Index >= l.Top().Index {
				l.Build(span.Position, nil)
			}
			return false
		}
		if overlays[depth].Split != nil { // the range changes, so nothing stands on it until it is applied
			return false
		}
	}
	return true
}

// answer offers the overlay at a depth once it is the slice that was asked for.
func (p *Proposer) answer(depth int) {
	l := p.ledger
	if depth < len(l.Overlays()) {
		o := l.Overlays()[depth]
		switch s := sliceOf(o); {
		case o.Open():
			l.KeepOverlays(depth + 1)
		case s != nil && s.ballot == p.request.Ballot:
			p.offer(o)
			return
		default:
			l.KeepOverlays(depth)
		}
	}
	for _, o := range l.Overlays()[:depth] { // five certifiers hold these, or no round would stand on them
		if s := sliceOf(o); s != nil {
			s.settle(len(o.Leaves()) > maxKeptSlice)
		}
	}
	p.finish()
}

func (p *Proposer) offer(o *ledger.Overlay) {
	ready := &wire.SliceReady{Ballot: sliceOf(o).ballot, Round: o.Round(), Cut: o.Cut, Inserted: uint64(len(o.Leaves())), Split: o.Split}
	for subtree := range p.ledger.Span().Subtrees {
		ready.Roots = append(ready.Roots, o.Root(subtree))
	}
	tamperReady(ready)
	p.owed = false
	p.env.Send(p.requester, ready)
	fault.Point("kill.after-slice")
}
