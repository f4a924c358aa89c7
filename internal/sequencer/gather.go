package sequencer

import (
	"slices"
	"strconv"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/attest"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/crypto/signing"
	"keelstone.example/keelstone/internal/sys/fault"
	"keelstone.example/keelstone/internal/sys/parallel"
	"keelstone.example/keelstone/proof"
)

// A round waits for no shard in particular, unless it is the last for some of that shard's
// spends: see hold.go. Each shard has offered its slice step by step, so one that is late loses
// only its last steps, whose spends stay in its log. A shard that has offered nothing is left unchanged.
//
// maxPatience is how long a round waits when most shards are late, for then none is to blame.
const maxPatience = 5 * wire.MinPatience

// agendasPerSigner is how many agendas one goroutine signs. Offers and votes wait
// meanwhile, and those of 128 shards would take one core about 5 ms.
const agendasPerSigner = 16

// gather is a round that has closed and has no header yet.
type gather struct {
	closed     time.Duration
	halfIn     time.Duration // when half of the shards had made their final offers; 0 until then
	graceUntil time.Duration // see grace.go; 0 until its patience has ended
	wait       *ballot.Wait  // nil unless it has been held
}

// failure is why the attempt ends, if the round is not sealed in time.
func (g *gather) failure() string {
	if g.wait != nil {
		return "held"
	}
	return "no_slices"
}

// top returns the newest block, certified or not.
func (s *Sequencer) top() chain.Block {
	if sealed := s.attempt.sealed; len(sealed) > 0 {
		return sealed[len(sealed)-1].block
	}
	return s.latest.Block
}

// closeIfDue closes a round, if one is due and there is room in the pipeline.
func (s *Sequencer) closeIfDue() {
	if s.due && s.mayClose() {
		s.close()
	}
}

func (s *Sequencer) mayClose() bool {
	a := s.attempt
	if a == nil || a.base == nil {
		return false
	}
	pipelineFull := a.gather != nil || len(a.sealed) > ballot.MaxAncestors
	// Nothing stands on a handover until it is certified.
	return !pipelineFull && !slices.ContainsFunc(a.sealed, func(r *sealedRound) bool { return r.next != nil })
}

func (s *Sequencer) close() {
	a, g := s.attempt, &gather{closed: s.env.Elapsed()}
	s.due, a.gather = false, g
	s.sendAgendas()
	s.after(max(s.timeout(), 2*maxPatience), func() { // waiting for a missing shard is no failure
		if a.gather == g {
			s.fail(g.failure())
		}
	})
	s.after(s.patience(), s.sealIfDone)
	s.after(maxPatience, s.sealIfDone)
	s.after(0, s.sealIfDone) // every shard may have made its final offer early
	fault.Point("sequencer.kill.closed")
}

// patience is how long after its close the oldest unsealed round is sure to wait.
// A sole shard holds up nobody. A ballot's first round has the spends of all
// that were dropped to take, and comes with no warning.
func (s *Sequencer) patience() time.Duration {
	switch {
	case len(s.top().Cut) == 1:
		return max(s.cfg.Timeout/2, maxPatience)
	case !s.attempt.sealedAny:
		return maxPatience
	}
	return wire.MinPatience
}

// sendAgendas tells every replica where the rounds stand. Followers are told
// too, so that a new leader need not wait to hear.
func (s *Sequencer) sendAgendas() {
	a := s.attempt
	closesAt := s.nextTick
	if s.due {
		closesAt -= s.cfg.RoundLength
	} else if s.extra.closesAt != 0 {
		closesAt = s.extra.closesAt
	}
	cut := s.top().Cut
	agendas := make([]*wire.Agenda, len(cut))
	for i, span := range cut {
		certified, _ := s.latest.Cut.Of(span.Shard)
		m := &wire.Agenda{
			Ballot: a.agenda, Certified: s.latest.Header.Round, Cuts: []proof.Position{certified.Position},
			Closed: a.gather != nil, Patience: s.patience(), ClosesIn: closesAt - s.env.Elapsed(),
		}
		for _, r := range a.sealed {
			then, _ := r.block.Cut.Of(span.Shard)
			m.Cuts = append(m.Cuts, then.Position)
		}
		agendas[i] = m
	}
	_ = parallel.Run(len(cut), 1+len(cut)/agendasPerSigner, func(i int) error { // a key that fails ends the loop
		agendas[i].Signature, _ = signing.By(s.env.BlockingKey(), agendas[i].Statement(s.env.Network.ID, cut[i].Shard))
		return nil
	})
	for i, span := range cut {
		loop.Broadcast(s.env, s.env.Roster().Replicas(span.Shard), agendas[i])
	}
}

// sealIfDone makes the header once no shard is worth more waiting. It makes none
// until some shard has offered: such a round would only use up deadlines.
func (s *Sequencer) sealIfDone() {
	g, now := s.attempt.gather, s.env.Elapsed()
	if g == nil {
		return
	}
	parent := s.top()
	var offered, final, alive int
	for _, span := range parent.Cut {
		o := s.offerOn(parent, span)
		if o != nil {
			offered++
		}
		if o != nil && o.Final {
			final++
		}
		if o != nil || s.pulses.alive(span.Shard, now) {
			alive++
		}
	}
	if offered == 0 {
		return
	}
	if g.halfIn == 0 && 2*final >= alive {
		g.halfIn = now
		s.after(now-g.closed, s.sealIfDone)
	}
	wait := maxPatience
	if g.halfIn != 0 {
		wait = min(2*(g.halfIn-g.closed), maxPatience)
	}
	late := s.lateShards(parent)
	if len(late) > 0 && now-g.closed < max(wait, s.patience()) {
		return
	}
	if g.graceUntil == 0 {
		g.graceUntil = min(now+s.grace(), g.closed+maxPatience)
		s.noteLate(parent, late)
		if len(late) > 0 && now < g.graceUntil {
			s.after(g.graceUntil-now, s.sealIfDone)
		}
	}
	if now >= g.graceUntil || !slices.ContainsFunc(late, s.earnsGrace) {
		s.seal(parent, g)
	}
}

// seal makes the round's header from each shard's best offer, and proposes it, unless the round is held.
func (s *Sequencer) seal(parent chain.Block, g *gather) {
	a := s.attempt
	roots, leaves := *parent.Roots, parent.Header.Leaves
	nodes, date := s.env.Roster(), s.date()
	var cut proof.Cut
	var evidence []attest.Evidence
	var moves []wire.MoveSignature
	var left []uint16
	for _, span := range parent.Cut {
		o := s.offerOn(parent, span)
		if o == nil || splitsInto(o, parent.Cut) || splitsInto(o, cut) || !s.allowed(span.Shard, o, date) {
			cut, left = append(cut, span), append(left, span.Shard)
			continue
		}
		if attest.OfferedMove(span.Shard, o).NeedsSignature(nodes) {
			moves = append(moves, o.Move)
		}
		if o.Added > 0 {
			copy(roots[span.First:], o.Roots)
			leaves += o.Added
			evidence = append(evidence, attest.EvidenceOf(o))
		}
		cut = append(cut, proof.ShardCut{Shard: span.Shard, First: span.First, Last: span.Last, Position: o.Cut})
		if o.Split != nil {
			cut[len(cut)-1].Last = o.Split.First - 1
			cut = append(cut, proof.ShardCut{Shard: o.Split.Shard, First: o.Split.First, Last: span.Last})
		}
	}
	if s.held(parent.Header.Round+1, cut) {
		s.wait(g, parent.Header.Round+1, cut)
		return
	}
	for _, shard := range left {
		leftOut.WithLabelValues(strconv.Itoa(int(shard))).Inc()
	}
	s.observe("gather", g.closed)
	if g.wait != nil { // the hold takes none of the committee's time
		g.closed = s.env.Elapsed()
	}
	next := s.successor()
	a.gather, a.sealedAny = nil, true
	a.offers.forget(parent.Header.Round + 1)
	s.launch(&sealedRound{
		parent: parent, block: parent.Child(date, cut, &roots, leaves, next), next: next,
		evidence: evidence, moves: moves, closed: g.closed, release: g.closed + s.cfg.CertifyDelay,
	})
	if s.attempt == a {
		s.sendAgendas()
		s.closeIfDue()
		s.planExtraRound()
	}
}

// allowed reports whether the voters would take an offer's cut in a header of this date.
// An offer was checked when it came, but the date can fall, and a restart comes as none.
func (s *Sequencer) allowed(shard uint16, o *wire.Offer, date int64) bool {
	return attest.OfferedMove(shard, o).Check(s.env.Roster(), date) == nil
}

// splitsInto reports whether an offer would make a shard that a cut has already.
func splitsInto(o *wire.Offer, cut proof.Cut) bool {
	if o.Split == nil {
		return false
	}
	_, taken := cut.Of(o.Split.Shard)
	return taken
}
