package sequencer

import (
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/consensus/attest"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/sys/fault"
	"keelstone.example/keelstone/proof"
)

// flight is a round that has a header and no certificate yet. A descendant's
// votes serve it too, so it may be certified with none of its own.
type flight struct {
	parent   chain.Block
	block    chain.Block
	next     *proof.Committee
	evidence []attest.Evidence // none if it is from an earlier ballot
	closed   time.Duration     // or when this ballot took it up
	release  time.Duration     // no Commit before this
	since    time.Duration     // when its present phase began

	prepareVotes *ballot.Tally
	prepared     *ballot.Prepared
	commitVotes  *ballot.Tally
}

func (f *flight) round() uint64 { return f.block.Header.Round }

func (s *Sequencer) flight(round uint64) *flight {
	for _, f := range s.attempt.flights {
		if f.round() == round {
			return f
		}
	}
	return nil
}

// resume takes up the uncertified rounds that a new ballot's base holds.
func (s *Sequencer) resume(base *ballot.Prepared) {
	blocks, _ := base.Above(s.latest.Header)
	if len(blocks) == 0 {
		return
	}
	a, now := s.attempt, s.env.Elapsed()
	for _, ancestor := range blocks[:len(blocks)-1] {
		a.flights = append(a.flights, &flight{block: ancestor, closed: now})
	}
	// The header was dated after its round closed, so this errs on the late side.
	age := time.Duration(min(max(s.medianTime()-base.Block.Header.Time, 0), s.cfg.CertifyDelay.Milliseconds())) * time.Millisecond
	s.launch(&flight{block: base.Block, next: base.Next, closed: now, release: now + s.cfg.CertifyDelay - age})
}

// launch has a header prepared, and fails the attempt if it is not certified in time.
func (s *Sequencer) launch(f *flight) {
	a := s.attempt
	a.flights = append(a.flights, f)
	s.after(f.closed+s.timeout()-s.env.Elapsed(), func() {
		if s.flight(f.round()) == f {
			s.fail("timeout")
		}
	})
	fault.Point("sequencer.kill.sealed")
	if slow := fault.Delay("sequencer.slow"); slow > 0 {
		s.after(f.closed+slow-s.env.Elapsed(), func() { s.propose(f) })
		return
	}
	s.propose(f)
}

func (s *Sequencer) propose(f *flight) {
	a := s.attempt
	if fault.Active("sequencer.fail") {
		s.fail("fault")
		return
	}
	f.since = s.env.Elapsed()
	f.prepareVotes = ballot.NewTally(s.epoch, s.epoch.PrepareStatement(a.open.Ballot, f.block.Header))
	s.lies.proposing(s, f)
	s.persist(func() bool { return a.base.Rank().Compare(ballot.Rank{Ballot: a.open.Ballot, Round: f.round()}) < 0 }, func() {
		s.sendExcept(f.prepareVotes.Voted, s.prepareMessage(f))
	})
	fault.Point("sequencer.kill.proposed")
}

func (s *Sequencer) prepareMessage(f *flight) *ballot.Prepare {
	a := s.attempt
	p := ballot.Proposal{Base: *a.base, Statuses: a.statuses, Block: f.block, Evidence: f.evidence, Next: f.next}
	p.Base.Ancestors, p.Base.Endorsement = nil, nil // they matter only to a lock
	if f.round() > a.base.Block.Header.Round+1 {
		p.Parent = &f.parent
	}
	return &ballot.Prepare{Open: a.open, Proposal: p}
}

func (s *Sequencer) onPrepareVote(from roster.Node, m *ballot.PrepareVote) {
	a, f := s.attempt, s.flight(m.Round)
	if f == nil || f.prepareVotes == nil || f.prepared != nil {
		return
	}
	if err := f.prepareVotes.Add(from.Index, []proof.Signature{m.Signature}); err != nil {
		s.badReply(from, err)
	}
	if !f.prepareVotes.Voted.Quorum() {
		return
	}
	s.endPhase(f, "prepare")
	f.prepared = &ballot.Prepared{Ballot: a.open.Ballot, Votes: f.prepareVotes.Votes(0), Block: f.block, Next: f.next}
	for _, ancestor := range a.flights[:slices.Index(a.flights, f)] {
		f.prepared.Ancestors = append(f.prepared.Ancestors, ancestor.block)
	}
	s.remember(f.prepared)
	a.base, a.statuses = s.best, nil
	fault.Point("sequencer.kill.prepared")
	s.log.Append(record{Prepared: f.prepared}.encode(), func() {
		if s.attempt == a {
			s.onMarked(f)
		}
	})
}

func (s *Sequencer) onMarked(f *flight) {
	s.endPhase(f, "mark")
	fault.Point("sequencer.kill.marked")
	if wait := f.release - s.env.Elapsed(); wait > 0 {
		s.after(wait, func() { s.commit(f) })
		return
	}
	s.commit(f)
}

func (s *Sequencer) commit(f *flight) {
	a := s.attempt
	f.since = s.env.Elapsed()
	f.commitVotes = ballot.NewTally(s.epoch, s.epoch.CommitStatements(a.open.Ballot, f.prepared)...)
	m := ballot.SignCommit(s.epoch, a.open, *f.prepared, s.env.Key)
	s.persist(func() bool { return s.flight(f.round()) == f }, func() { s.sendExcept(f.commitVotes.Voted, m) })
	fault.Point("sequencer.kill.committing")
}

func (s *Sequencer) onCommitVote(from roster.Node, m *ballot.CommitVote) {
	a, f := s.attempt, s.flight(m.Round)
	if f == nil || f.commitVotes == nil {
		return
	}
	if err := f.commitVotes.Add(from.Index, m.Signatures); err != nil {
		s.badReply(from, err)
	}
	if !f.commitVotes.Voted.Quorum() {
		return
	}
	s.endPhase(f, "commit")
	fault.Point("sequencer.kill.certified")
	if fault.Active("sequencer.lose") {
		s.fail("fault")
		return
	}
	s.failures, a.refused = 0, 0
	for s.attempt == a && s.latest.Header.Round < f.round() {
		oldest := a.flights[0]
		a.flights = a.flights[1:]
		votes := f.commitVotes.Votes(len(f.prepared.Ancestors) - int(f.round()-oldest.round()))
		s.observe("total", oldest.closed)
		s.certify(chain.Round{Block: oldest.block, Next: oldest.next, Certificate: proof.Certificate{Ballot: a.open.Ballot, Votes: votes}})
	}
	s.closeIfDue()
}

// certify announces a round and logs its certificate, without waiting for the log.
//
// A handover does wait. A certifier that hears of it stops voting in the old
// epoch, so a certificate up to it that was then lost could never be made again.
func (s *Sequencer) certify(round chain.Round) {
	s.advance(round)
	entry := record{Certified: &round}.encode()
	if round.Next == nil {
		s.announce(round)
		fault.Point("sequencer.kill.announced")
		if !s.stopped {
			s.log.Append(entry, func() {})
		}
		return
	}
	s.attempt = nil
	s.log.Append(entry, func() {
		if s.stopped {
			return
		}
		s.env.Log.Info("the committee has handed over", "round", round.Header.Round, "epoch", s.epoch.Number)
		s.announce(round)
		if !s.stopped {
			s.open()
		}
	})
}
