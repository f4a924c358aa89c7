// Package propose builds a shard's slice of each round, has the certifiers attest
// it, and offers it to the sequencer. A Proposer lives for one term.
//
// A slice is built in steps, and the steps so far are always a slice of their
// own. Each is offered as soon as five seats have attested it, and
// counts once a follower has signed its cut (see package cosign). The sequencer takes the furthest
// that it has when the round is sealed. If that is not all that was built,
// the round is built again to the cut that was taken, as a follower
// builds it. The rest of the spends are still in the log, for the next round.
//
// A busy shard's steps after the first also take entries that are about to be marked, so that
// the seats check those meanwhile. Such a step is neither offered nor cosigned until they are.
//
// A busy shard has five seats check a slice, and calls the others only if those are late (reserves.go).
//
// When rounds have stopped, a slice follows a plan, so that the seats need not store it again each time that it is built (plan.go).
//
// A shard sends each step, numbered from 0 to 255, in parts: runs of whole subtrees
// that end once they pass 512 KiB. A certifier checks them in parallel and in any
// order, ignores one that overlaps another, and drops the slice if one fails. Once a
// step's parts cover the shard's range, it attests the slice so far.
package propose

import (
	"time"

	"sync/atomic"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/consensus/fence"
	"keelstone.example/keelstone/internal/consensus/rounds"
	"keelstone.example/keelstone/internal/consensus/shardlog"
	"keelstone.example/keelstone/internal/shard/cosign"
	"keelstone.example/keelstone/internal/shard/flow"
	"keelstone.example/keelstone/proof"
)

// maxDoublings bounds the ballots that a slice is kept through, at eight.
const maxDoublings = 3

// Config is what a Proposer stands on.
type Config struct {
	Ledger   Ledger
	Log      *shardlog.Log
	Rounds   *rounds.Keeper
	Flow     *flow.Controller
	Calendar *Calendar
	Routes   *Routes
	// Trip is the time to a seat and back.
	Trip func(seat int) time.Duration
	// Wake has Speculate called as soon as the ledger is idle.
	Wake func()
	// Attested follows each step that may be offered. See Witnessed.
	Attested func()
	// Awaited reports whether the acceptance of some entry after an index is worth an extra step.
	Awaited func(after uint64) bool
}

// Proposer builds slices for one term. It lives on the loop.
type Proposer struct {
	env    loop.Env
	cfg    Config
	ledger Ledger
	flow   *flow.Controller

	term   uint64
	ballot proof.Ballot // that its slices are offered in
	epoch  ballot.Epoch // whose committee attests them
	slices []*slice     // of the rounds that are not sealed, oldest first
	build  uint64       // of the newest slice
	wakeAt time.Duration

	enteredAt   time.Duration // when it entered that ballot
	awaited     awaited
	deposits    deposits
	staffing    staffing
	streamed    map[uint64]ballot.Seats // who has each entry of spends, or has been sent it
	inheritance inheritance
	keepers     keepers
	hurry       hurry

	questions []question // the latest that were put to the followers, oldest first

	sealedCut uint64    // the log index of the newest sealed round
	missed    int       // slices lost since that last rose
	rebuilt   int       // slices that new ballots have given up on since then
	redone    fence.Due // the last that a slice was built again for

	// missedBy is since when each seat has owed steps that rounds then went without; zero if it owes none.
	missedBy [proof.CommitteeSize]time.Duration

	resent       [proof.CommitteeSize]resent
	certifiedCut atomic.Uint64 // the log index of the applied round, for the transport to read
}

// Start returns the proposer of a new term.
func Start(env loop.Env, cfg Config) *Proposer {
	epoch := ballot.CurrentEpoch(env.Network, cfg.Rounds.Handovers())
	p := &Proposer{env: env, cfg: cfg, ledger: cfg.Ledger, flow: cfg.Flow, epoch: epoch, term: cfg.Log.Claim().Term, build: env.Rand().Uint64() >> 1}
	p.deposits.number = p.build // which is random, so that answers to another term match nothing
	self, _ := env.Roster().Node(env.Name)
	p.staffing.rota.shard, p.streamed = self.Shard, map[uint64]ballot.Seats{}
	p.askWhoLacks()
	return p
}

// Stop ends the term. Its overlays stay, since their rounds may yet be certified.
// What it has queued for the certifiers would only be in the next leader's way.
func (p *Proposer) Stop() {
	for len(p.slices) > 0 {
		p.slices[0].end()
	}
}

// Handle takes a message, and reports whether it was one for a proposer.
func (p *Proposer) Handle(from roster.Node, m any) bool {
	switch m := m.(type) {
	case *wire.Attestation:
		if s := p.find(m.StepID); s != nil && p.cfg.Routes.leadsTo(from) {
			s.attested(from.Seat(), m)
		}
	case *wire.Saved:
		if p.cfg.Routes.leadsTo(from) {
			p.takeSaved(from.Seat(), m)
		}
	case *cosign.Answer:
		p.takeCosignature(from, m)
	case *wire.Awaited:
		p.takeAwaited(from, m.Round)
	case *wire.SliceNeed:
		if p.cfg.Routes.leadsTo(from) {
			p.resend(from.Seat(), m)
		}
	case *wire.Lacking:
		if p.cfg.Routes.leadsTo(from) {
			p.takeLacking(from.Seat(), m)
		}
	default:
		return false
	}
	return true
}

// find returns the unsealed slice that has a step, or nil.
func (p *Proposer) find(step wire.StepID) *slice {
	for _, s := range p.slices {
		if s.id.Build == step.Build && int(step.Step) < len(s.steps) {
			return s
		}
	}
	return nil
}

// Pulse asks again for the attestations, cosignatures and deposits that are overdue.
func (p *Proposer) Pulse() {
	p.logFalsely()
	p.chaseDeposit()
	p.forgetStreamed()
	for _, s := range p.slices {
		s.reviewStaff()
		s.chase()
		s.chaseFollowers()
	}
}

// AgendaCame follows each agenda that the calendar takes. One that finds the
// round closed is also the sequencer's request to repeat the offer.
func (p *Proposer) AgendaCame() {
	a, sequencer := p.cfg.Calendar.agenda, p.cfg.Calendar.sequencer
	if a.Certified > p.cfg.Rounds.Number() && sequencer != p.env.Name {
		p.env.Send(sequencer, &wire.RoundsRequest{From: p.cfg.Rounds.Number() + 1, Count: wire.MaxRounds})
	}
	for _, s := range p.slices {
		if a.Closed && a.Ballot == p.ballot && s.id.Round == a.Round() {
			s.offer()
		}
	}
	p.cfg.Wake()
}

// Speculate builds the rounds that the agenda says are sealed, and then works on
// this shard's slices of the rounds after them. The ledger must be idle.
func (p *Proposer) Speculate() {
	l, current, awaited := p.ledger, p.ballot, p.isAwaited()
	p.certifiedCut.Store(l.Span().Index)
	sealed, known := p.cfg.Calendar.cutsAfter(l.Round())
	if awaited {
		sealed, known = nil, true
	}
	if !l.Born() || !known {
		return
	}
	// Ballots in quick succession would have an awaited slice built again before it could be attested.
	if a := p.cfg.Calendar.agenda; a != nil && (!awaited || p.env.Elapsed()-p.enteredAt >= agendaLife) {
		current = a.Ballot
	}
	// A round that is not on disk yet may turn out to have ended the epoch.
	epoch := ballot.CurrentEpoch(p.env.Network, p.cfg.Rounds.Handovers())
	if current != p.ballot || epoch.Number != p.epoch.Number {
		p.enterBallot(current, epoch, len(sealed))
	}
	standing := p.standOn(sealed)
	if _, cut := p.cfg.Calendar.Sealed(); max(cut, l.Span().Index) != p.sealedCut {
		p.sealedCut, p.missed, p.rebuilt = max(cut, l.Span().Index), 0, 0
	}
	if standing {
		p.redoShortSlice(len(sealed))
		p.redoStranded(len(sealed))
		p.work(l.Round() + uint64(len(sealed)) + 1)
	}
}

// Missed returns how many slices in a row no round has taken any of.
func (p *Proposer) Missed() int { return p.missed }

// enterBallot drops the rounds that the new ballot has not sealed, so that its
// first takes all their spends at once. A slice of that very round still holds,
// unless another committee must now attest it.
func (p *Proposer) enterBallot(b proof.Ballot, epoch ballot.Epoch, sealed int) {
	l := p.ledger
	keep := min(sealed, len(l.Overlays()))
	if keep < len(l.Overlays()) && epoch.Number == p.epoch.Number {
		s := p.sliceOf(l.Overlays()[keep])
		kept := s != nil && s.weight > 0 && p.keepThroughBallot(s)
		if kept {
			keep++
			if keep == len(l.Overlays()) { // nothing was built on it
				s.state = open
			}
		}
	}
	l.KeepOverlays(keep)
	p.ballot, p.epoch, p.missed, p.enteredAt = b, epoch, 0, p.env.Elapsed()
	for _, s := range p.slices { // its round may have closed already, and offers of the old ballot are gone
		s.offer()
	}
}

// keepThroughBallot decides whether a slice that no round has taken gets another ballot. A
// slow committee needs it kept, and one that some seat got wrong must be built again.
// Liars can make either look like the other, so no seat is asked: each build gets
// twice as many ballots as the one before.
func (p *Proposer) keepThroughBallot(s *slice) bool {
	if s.keptBy >= 1<<min(p.rebuilt, maxDoublings) {
		p.rebuilt++
		return false
	}
	s.keptBy++
	return true
}

// AwaitsSplit reports whether a split is sealed, so that nothing can be built until it is certified.
func (p *Proposer) AwaitsSplit() bool {
	overlays := p.ledger.Overlays()
	return p.topSplits() && p.sliceOf(overlays[len(overlays)-1]) == nil
}

// standOn reports whether there is an overlay for each sealed round, and no other
// but this term's slices. Otherwise it works towards that.
func (p *Proposer) standOn(sealed []proof.Position) bool {
	l := p.ledger
	for depth, cut := range sealed {
		if depth == len(l.Overlays()) || l.Overlays()[depth].Cut != cut {
			l.KeepOverlays(depth)
			if cut.Index >= l.Top().Index {
				l.Build(cut, nil)
			}
			return false
		}
		o := l.Overlays()[depth]
		if s := p.sliceOf(o); s != nil {
			s.taken()
		}
		if o.Split != nil { // the range changes, so nothing stands on it until it is applied
			return false
		}
	}
	if len(l.Overlays()) > len(sealed) && p.sliceOf(l.Overlays()[len(sealed)]) == nil {
		l.KeepOverlays(len(sealed))
	}
	return true
}

// wake has Speculate called at a time, if that is not zero.
func (p *Proposer) wake(at time.Duration) {
	now := p.env.Elapsed()
	if at == 0 || now < p.wakeAt && p.wakeAt <= at {
		return
	}
	p.wakeAt = at
	p.ledger.After(at-now, p.cfg.Wake)
}
