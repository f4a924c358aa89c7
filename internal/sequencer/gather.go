package sequencer

import (
	"errors"
	"slices"
	"strconv"
	"time"

	"keelstone.example/keelstone/internal/ballot"
	"keelstone.example/keelstone/internal/chain"
	"keelstone.example/keelstone/internal/fault"
	"keelstone.example/keelstone/internal/loop"
	"keelstone.example/keelstone/internal/roster"
	"keelstone.example/keelstone/internal/wire"
	"keelstone.example/keelstone/proof"
)

// gather is a round that has closed and has no header yet.
type gather struct {
	parent chain.Block
	round  uint64
	closed time.Duration
	slices []*slice      // one for each shard of the parent's cut
	first  time.Duration // how long the first slice took to be in
	wake   time.Duration // when the timer that ends the wait fires
}

// slice is what is known of one shard's part in a gather.
type slice struct {
	proof.ShardCut // in the parent
	request        *wire.SliceRequest
	skipped        bool
	building       bool // a leader has acknowledged the request
	ready          *wire.SliceReady
	leader         string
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

// closeIfDue closes a round, if one is due and there is room in the pipeline.
func (s *Sequencer) closeIfDue() {
	a := s.attempt
	if !s.due || a == nil || a.base == nil || a.gather != nil || len(a.flights) > ballot.MaxAncestors {
		return
	}
	g := &gather{parent: s.latest.Block, closed: s.env.Elapsed()}
	steps := []wire.Step{{Round: g.parent.Header.Round, Cut: g.parent.Cut}}
	for _, f := range a.flights {
		if f.next != nil {
			return // nothing stands on a handover until it is certified
		}
		g.parent = f.block
		steps = append(steps, wire.Step{Round: f.block.Header.Round, Cut: f.block.Cut})
	}
	g.round = g.parent.Header.Round + 1
	for _, cut := range g.parent.Cut {
		p := s.pace(cut.Shard)
		g.slices = append(g.slices, &slice{ShardCut: cut, skipped: p.skip, request: &wire.SliceRequest{
			Ballot: a.open.Ballot, Round: g.round, Steps: steps, MaxSpends: max(s.cfg.MaxSpends>>p.shrink, 1),
		}})
		p.skip = false
	}
	if !slices.ContainsFunc(g.slices, func(sl *slice) bool { return !sl.skipped }) {
		for _, sl := range g.slices {
			sl.skipped = false
		}
	}
	s.due, a.gather = false, g
	s.persist(func() bool { return a.gather == g }, func() { s.askForSlices(g) })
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

// askForSlices asks the shards for what they have not built, and the
// certifiers for what they have not confirmed.
func (s *Sequencer) askForSlices(g *gather) {
	for _, sl := range g.slices {
		switch {
		case sl.skipped || sl.in:
		case sl.ready == nil:
			loop.Broadcast(s.env, s.env.Roster().Replicas(sl.Shard), sl.request)
		default:
			s.sendExcept(sl.holders(), s.queryMessage(sl))
		}
	}
}

func (s *Sequencer) queryMessage(sl *slice) *ballot.SliceQuery {
	return &ballot.SliceQuery{Open: s.attempt.open, Shard: sl.Shard, Round: sl.request.Round, Name: sl.name, Leader: sl.leader}
}

// gathering returns a shard's slice, if that round is being gathered.
func (s *Sequencer) gathering(shard uint16, round uint64) *slice {
	if s.attempt == nil || s.attempt.gather == nil || s.attempt.gather.round != round {
		return nil
	}
	for _, sl := range s.attempt.gather.slices {
		if sl.Shard == shard && !sl.skipped {
			return sl
		}
	}
	return nil
}

// asked returns the slice that a replica is answering for, if it is still wanted.
func (s *Sequencer) asked(from roster.Node, b proof.Ballot, round uint64) *slice {
	sl := s.gathering(from.Shard, round)
	if sl == nil || from.Role != roster.Aggregator || sl.request.Ballot != b {
		return nil
	}
	return sl
}

func (s *Sequencer) onSliceReady(from roster.Node, m *wire.SliceReady) {
	sl := s.asked(from, m.Ballot, m.Round)
	if sl == nil || sl.ready != nil {
		return
	}
	g := s.attempt.gather
	old := g.parent.Roots[sl.First : int(sl.Last)+1]
	if err := g.checkReady(sl, old, m); err != nil {
		s.badReply(from, err)
		return
	}
	s.observe("build", g.closed)
	sl.building, sl.ready, sl.leader = true, m, from.Name
	sl.name = wire.SliceName(g.round, sl.First, sl.Last, old, m.Roots)
	s.admit(g, sl)
}

// checkReady keeps one shard's bad answer from spoiling everyone's header.
func (g *gather) checkReady(sl *slice, old []proof.Hash, m *wire.SliceReady) error {
	switch {
	case len(m.Roots) != len(old):
		return errors.New("the slice has the wrong number of roots")
	case m.Cut.Term < sl.Term || m.Cut.Index < sl.Index:
		return errors.New("the slice goes back in the log")
	case (m.Inserted == 0) != slices.Equal(m.Roots, old):
		return errors.New("only one of the slice's roots and its leaf count has changed")
	case m.Split == nil:
		return nil
	case m.Split.First <= sl.First || m.Split.First > sl.Last:
		return errors.New("the split is outside the shard's range")
	}
	for _, other := range g.slices {
		if other.Shard == m.Split.Shard || other.ready != nil && other.ready.Split != nil && other.ready.Split.Shard == m.Split.Shard {
			return errors.New("the split names a shard that exists")
		}
	}
	return nil
}

func (s *Sequencer) onSliceHeld(from roster.Node, m *ballot.SliceHeld) {
	if sl := s.gathering(m.Shard, m.Round); sl != nil && from.Role == roster.Certifier {
		sl.held[from.Index] = *m
		s.admit(s.attempt.gather, sl)
	}
}

// admit counts a slice in once five certifiers hold it, or none needs to.
func (s *Sequencer) admit(g *gather, sl *slice) {
	if sl.in || sl.ready == nil || sl.ready.Inserted > 0 && !sl.holders().Quorum() {
		return
	}
	sl.in, sl.took = true, s.env.Elapsed()-g.closed
	if g.first == 0 {
		g.first = sl.took
	}
	s.sealIfDone(g)
}

// sealIfDone makes the header once no missing shard is worth more waiting. It
// runs only after a slice is in: a round with none would only use up deadlines.
func (s *Sequencer) sealIfDone(g *gather) {
	until := g.closed
	for _, sl := range g.slices {
		if !sl.in && !sl.skipped {
			until = max(until, g.closed+s.pace(sl.Shard).patience(s.cfg, sl.building, g.first))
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
	roots, leaves := *g.parent.Roots, g.parent.Header.Leaves
	var cut proof.Cut
	for _, sl := range g.slices {
		s.pace(sl.Shard).note(s.cfg, sl)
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
	s.attempt.gather = nil
	s.launch(&flight{
		parent: g.parent, block: g.parent.Child(s.medianTime(), cut, &roots, leaves, next), next: next,
		slices: g.slices, closed: g.closed, release: g.closed + s.cfg.CertifyDelay,
	})
	s.closeIfDue()
}
