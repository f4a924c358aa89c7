package sequencer

import (
	"errors"
	"slices"
	"strconv"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/sys/fault"
	"keelstone.example/keelstone/proof"
)

// gather is a round that has closed and has no header yet.
type gather struct {
	parent  chain.Block
	round   uint64
	closed  time.Duration
	slices  []*slice      // one for each shard of the parent's cut
	typical time.Duration // from the close until half the slices were in, or the latest of fewer
	wake    time.Duration // when the timer that ends the wait fires
}

// slice is what is known of one shard's part in a round.
type slice struct {
	proof.ShardCut                    // in the parent
	old            []proof.Hash       // the parent's roots of its range
	request        *wire.SliceRequest // nil if the round leaves the shard out without asking
	lead           int                // how many rounds ahead it was booked
	needs          time.Duration      // the time that the booking allows for
	building       bool               // a leader has acknowledged the request
	overloaded     bool               // and has said so
	straggling     bool               // it has been told that its round waits for some certifiers
	leader         string
	began          time.Duration // when that leader first did
	ready          *wire.SliceReady
	name           proof.Hash
	held           [proof.CommitteeSize]ballot.SliceHeld // what each certifier last said it holds
	in             bool                                  // the header may name it
	took           time.Duration
}

func (sl *slice) holders() (seats ballot.Seats) {
	for seat, held := range sl.held {
		if held.Name == sl.name && held.Inserted == sl.ready.Inserted {
			seats.Add(seat)
		}
	}
	return seats
}

// top returns the newest block, certified or not, and the steps that lead to it.
func (s *Sequencer) top() (chain.Block, []wire.Step) {
	block := s.latest.Block
	steps := []wire.Step{{Round: block.Header.Round, Cut: block.Cut}}
	for _, f := range s.attempt.flights {
		block = f.block
		steps = append(steps, wire.Step{Round: block.Header.Round, Cut: block.Cut})
	}
	return block, steps
}

// closeIfDue closes a round, if one is due and there is room in the pipeline.
func (s *Sequencer) closeIfDue() {
	a := s.attempt
	if !s.due || a == nil || a.base == nil || a.gather != nil || len(a.flights) > ballot.MaxAncestors {
		return
	}
	if slices.ContainsFunc(a.flights, func(f *flight) bool { return f.next != nil }) {
		return // nothing stands on a handover until it is certified
	}
	parent, _ := s.top()
	g := &gather{parent: parent, round: parent.Header.Round + 1, closed: s.env.Elapsed()}
	s.due, a.gather = false, g
	s.skipSplitting(parent.Cut)
	anyAsked := slices.ContainsFunc(parent.Cut, func(cut proof.ShardCut) bool {
		return a.asked[cut.Shard] == nil && !s.pace(cut.Shard).skip
	})
	for _, cut := range parent.Cut {
		sl, p := a.asked[cut.Shard], s.pace(cut.Shard)
		switch {
		case sl != nil && sl.request.Round > g.round, sl == nil && p.skip && anyAsked:
			sl = &slice{ShardCut: cut}
		case sl == nil:
			sl = s.ask(cut, 0)
		case !sl.in: // its leader may have died since the booking
			sl.building = false
			s.chase(sl)
		}
		g.slices, p.skip = append(g.slices, sl), false
	}
	s.after(s.timeout(), func() {
		if a.gather == g {
			for _, sl := range g.slices {
				s.pace(sl.Shard).askForLess()
			}
			s.fail("no_slices")
		}
	})
	fault.Point("sequencer.kill.closed")
}

// skipSplitting leaves both shards of an uncertified split out of the next round.
// They build nothing on it, and would otherwise be booked ahead for being late.
func (s *Sequencer) skipSplitting(cut proof.Cut) {
	for _, span := range cut {
		certified, born := s.latest.Cut.Of(span.Shard)
		if !born || certified.Last != span.Last {
			s.pace(span.Shard).skip = true
		}
	}
}

// ask asks a shard for its slice of the round that has just closed or, with a
// lead, of the round that far past the newest header. The rounds in between
// will leave the shard as it is, which is all that it needs to know of them.
func (s *Sequencer) ask(cut proof.ShardCut, lead int) *slice {
	a := s.attempt
	parent, steps := s.top()
	round := parent.Header.Round + uint64(max(lead, 1))
	for between := parent.Header.Round + 1; between < round; between++ {
		steps = append(steps, wire.Step{Round: between, Cut: parent.Cut})
	}
	p := s.pace(cut.Shard)
	sl := &slice{ShardCut: cut, old: parent.Roots[cut.First : int(cut.Last)+1], lead: lead, request: &wire.SliceRequest{
		Ballot: a.open.Ballot, Round: round, Steps: steps, MaxSpends: max(s.cfg.MaxSpends>>p.shrink, 1),
		Patient: lead > 0 || p.dueLongWait(),
	}}
	a.asked[cut.Shard] = sl
	s.persist(func() bool { return a.asked[cut.Shard] == sl && !sl.in }, func() { s.chase(sl) })
	return sl
}

// chase asks for a slice that is not in. The shard is asked even if it has
// built one, since a new leader must build it again.
func (s *Sequencer) chase(sl *slice) {
	loop.Broadcast(s.env, s.env.Roster().Replicas(sl.Shard), sl.request)
	if sl.ready == nil {
		return
	}
	s.sendExcept(sl.holders(), s.queryMessage(sl))
	if sl.holders().Blocking() && s.env.Elapsed()-sl.began > resendEvery {
		s.reportStragglers(sl)
	}
}

// reportStragglers tells a shard, once for each slice, to slow down for them.
func (s *Sequencer) reportStragglers(sl *slice) {
	if notice := *sl.request; !sl.straggling {
		sl.straggling, notice.Straggling = true, true
		loop.Broadcast(s.env, s.env.Roster().Replicas(sl.Shard), &notice)
	}
}

func (s *Sequencer) queryMessage(sl *slice) *ballot.SliceQuery {
	return &ballot.SliceQuery{Open: s.attempt.open, Shard: sl.Shard, Round: sl.request.Round, Name: sl.name, Leader: sl.leader}
}

// wanted returns a shard's slice, if it has been asked for and its round is not sealed.
func (s *Sequencer) wanted(shard uint16, round uint64) *slice {
	if s.attempt == nil {
		return nil
	}
	if sl := s.attempt.asked[shard]; sl != nil && sl.request.Round == round {
		return sl
	}
	return nil
}

// answering returns the slice that a replica is answering for, if it is still
// wanted, and notes that the replica is at work on it.
func (s *Sequencer) answering(from roster.Node, b proof.Ballot, round uint64) *slice {
	sl := s.wanted(from.Shard, round)
	if sl == nil || sl.in || from.Role != roster.Aggregator || sl.request.Ballot != b {
		return nil
	}
	if sl.building = true; sl.leader != from.Name {
		sl.leader, sl.began, sl.ready = from.Name, s.env.Elapsed(), nil
	}
	return sl
}

func (s *Sequencer) onSliceReady(from roster.Node, m *wire.SliceReady) {
	sl := s.answering(from, m.Ballot, m.Round)
	if sl == nil || sl.ready != nil {
		return
	}
	if err := s.checkReady(sl, m); err != nil {
		s.badReply(from, err)
		return
	}
	s.observe("build", sl.began)
	sl.ready, sl.name = m, wire.SliceName(m.Round, sl.First, sl.Last, sl.old, m.Roots)
	s.admit(sl)
}

// checkReady keeps one shard's bad answer from spoiling everyone's header.
func (s *Sequencer) checkReady(sl *slice, m *wire.SliceReady) error {
	switch {
	case len(m.Roots) != len(sl.old):
		return errors.New("the slice has the wrong number of roots")
	case m.Cut.Term < sl.Term || m.Cut.Index < sl.Index:
		return errors.New("the slice goes back in the log")
	case (m.Inserted == 0) != slices.Equal(m.Roots, sl.old):
		return errors.New("only one of the slice's roots and its leaf count has changed")
	case m.Split == nil:
		return nil
	case m.Split.First <= sl.First || m.Split.First > sl.Last:
		return errors.New("the split is outside the shard's range")
	}
	block, _ := s.top()
	for _, cut := range block.Cut {
		other := s.attempt.asked[cut.Shard]
		if cut.Shard == m.Split.Shard || other != nil && other.ready != nil && other.ready.Split != nil && other.ready.Split.Shard == m.Split.Shard {
			return errors.New("the split names a shard that exists")
		}
	}
	return nil
}

func (s *Sequencer) onSliceHeld(from roster.Node, m *ballot.SliceHeld) {
	if sl := s.wanted(m.Shard, m.Round); sl != nil && from.Role == roster.Certifier {
		sl.held[from.Index] = *m
		s.admit(sl)
	}
}

// admit counts a slice in once five certifiers hold it, or none needs to.
func (s *Sequencer) admit(sl *slice) {
	if sl.in || sl.ready == nil || sl.ready.Inserted > 0 && !sl.holders().Quorum() {
		return
	}
	now, g := s.env.Elapsed(), s.attempt.gather
	sl.in, sl.took = true, now-sl.began
	if g == nil || g.round != sl.request.Round {
		return
	}
	if sl.lead == 0 && g.inQuickerHalf() {
		g.typical = now - g.closed
	}
	s.sealIfDone(g)
}

// inQuickerHalf reports whether the slice that has just come in is among the
// quicker half of those asked for at the close.
func (g *gather) inQuickerHalf() bool {
	asked, in := 0, 0
	for _, sl := range g.slices {
		if sl.request != nil && sl.lead == 0 {
			if asked++; sl.in {
				in++
			}
		}
	}
	return in <= (asked+1)/2
}

// sealIfDone makes the header once no missing shard is worth more waiting. It
// runs only after a slice is in: a round with none would only use up deadlines.
func (s *Sequencer) sealIfDone(g *gather) {
	until := g.closed
	for _, sl := range g.slices {
		if !sl.in && sl.request != nil {
			until = max(until, g.closed+s.pace(sl.Shard).patience(s.cfg, g, sl))
		}
	}
	now := s.env.Elapsed()
	if until <= now {
		s.seal(g)
		return
	}
	if until != g.wake {
		g.wake = until
		s.after(until-now, func() {
			if s.attempt.gather == g && g.wake == until {
				g.wake = 0
				s.sealIfDone(g)
			}
		})
	}
}

// seal makes the round's header from the slices that are in, and proposes it.
func (s *Sequencer) seal(g *gather) {
	a := s.attempt
	roots, leaves := *g.parent.Roots, g.parent.Header.Leaves
	var cut proof.Cut
	for _, sl := range g.slices {
		s.pace(sl.Shard).note(s.cfg, g, sl)
		if !sl.in {
			leftOut.WithLabelValues(strconv.Itoa(int(sl.Shard))).Inc()
			cut = append(cut, sl.ShardCut)
			continue
		}
		copy(roots[sl.First:], sl.ready.Roots)
		leaves += sl.ready.Inserted
		cut = append(cut, proof.ShardCut{Shard: sl.Shard, First: sl.First, Last: sl.Last, Position: sl.ready.Cut})
		if split := sl.ready.Split; split != nil {
			cut[len(cut)-1].Last = split.First - 1
			cut = append(cut, proof.ShardCut{Shard: split.Shard, First: split.First, Last: sl.Last})
		}
	}
	s.observe("gather", g.closed)
	next := s.successor()
	a.gather = nil
	s.launch(&flight{
		parent: g.parent, block: g.parent.Child(s.date(), cut, &roots, leaves, next), next: next,
		slices: g.slices, closed: g.closed, release: g.closed + s.cfg.CertifyDelay,
	})
	if s.attempt == a {
		s.book(g, cut)
	}
	s.closeIfDue()
}

// book ends the requests of a sealed round, and books the shards that are slow.
func (s *Sequencer) book(g *gather, cut proof.Cut) {
	for _, sl := range g.slices {
		if sl.request == nil {
			continue
		}
		delete(s.attempt.asked, sl.Shard)
		if lead := s.pace(sl.Shard).lead(s.cfg, sl); lead > 0 {
			span, _ := cut.Of(sl.Shard)
			s.ask(span, lead).needs = withMargin(sl.took)
		}
	}
}
