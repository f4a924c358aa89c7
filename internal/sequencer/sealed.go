package sequencer

import (
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/attest"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/sys/fault"
	"keelstone.example/keelstone/proof"
)

// sealedRound is a round that has a header and no certificate yet. A descendant's
// votes serve it too, so it may be certified with none of its own.
type sealedRound struct {
	parent   chain.Block
	block    chain.Block
	next     *proof.Committee
	evidence []attest.Evidence    // none if it is from an earlier ballot
	moves    []wire.MoveSignature // the same
	closed   time.Duration        // or when this ballot took it up
	release  time.Duration        // no Commit before this
	since    time.Duration        // when its present phase began

	proposedAt   time.Duration
	answered     ballot.Seats // its Prepare, in time or not
	prepareVotes *ballot.Tally
	prepared     *ballot.Prepared
	commit       *ballot.Commit
	recorded     bool // a quorum of the holders has the record
	lockVotes    *ballot.Tally
	commitVotes  *ballot.Tally // nil until five have locked it, and it is recorded
	lockedAt     time.Duration
	quorumAt     time.Duration // when its fifth commit vote came, or zero
}

func (r *sealedRound) round() uint64 { return r.block.Header.Round }

func (s *Sequencer) findSealed(round uint64) *sealedRound {
	for _, r := range s.attempt.sealed {
		if r.round() == round {
			return r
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
		a.sealed = append(a.sealed, &sealedRound{block: ancestor, closed: now})
	}
	// The header was dated after its round closed, so this errs on the late side.
	age := time.Duration(min(max(s.medianTime()-base.Block.Header.Time, 0), s.cfg.CertifyDelay.Milliseconds())) * time.Millisecond
	s.launch(&sealedRound{block: base.Block, next: base.Next, closed: now, release: now + s.cfg.CertifyDelay - age})
}

// launch has a header prepared, and fails the attempt if it is not certified in time.
func (s *Sequencer) launch(r *sealedRound) {
	a := s.attempt
	a.sealed = append(a.sealed, r)
	left := r.closed + s.timeout() - s.env.Elapsed()
	s.after(max(left, min(s.timeout(), maxPatience)), func() { // the wait for a shard may have used up a short timeout
		// A slow committee that has got this far would only be as slow again in a new ballot.
		if more := r.lockedAt + s.timeout()/2 - s.env.Elapsed(); r.commitVotes != nil && more > 0 {
			s.after(more, func() { s.timeOut(r) })
			return
		}
		s.timeOut(r)
	})
	fault.Point("sequencer.kill.sealed")
	if slow := fault.Delay("sequencer.slow"); slow > 0 {
		s.after(r.closed+slow-s.env.Elapsed(), func() { s.propose(r) })
		return
	}
	s.propose(r)
}

func (s *Sequencer) timeOut(r *sealedRound) {
	if s.findSealed(r.round()) == r {
		s.fail("timeout")
	}
}

func (s *Sequencer) propose(r *sealedRound) {
	a := s.attempt
	if s.cfg.FailAttempt() {
		s.fail("fault")
		return
	}
	r.since, r.proposedAt = s.env.Elapsed(), s.env.Elapsed()
	r.prepareVotes = ballot.NewTally(s.epoch, s.voting().PrepareStatement(a.open.Ballot, r.block.Header))
	s.lies.proposing(s, r)
	s.watchGeneration(r)
	s.persist(func() bool { return a.base.Rank().Compare(ballot.Rank{Ballot: a.open.Ballot, Round: r.round()}) < 0 }, func() {
		s.sendExcept(r.prepareVotes.Voted, s.prepareMessage(r))
	})
	fault.Point("sequencer.kill.proposed")
}

func (s *Sequencer) prepareMessage(r *sealedRound) *ballot.Prepare {
	a := s.attempt
	p := ballot.Proposal{Base: *a.base, Statuses: a.statuses, Block: r.block, Evidence: r.evidence, Moves: r.moves, Next: r.next}
	p.Base.Ancestors, p.Base.Endorsement = nil, nil // they matter only to a lock
	if r.round() > a.base.Block.Header.Round+1 {
		p.Parent = &r.parent
	}
	return &ballot.Prepare{Open: a.open, Proposal: p}
}

func (s *Sequencer) onPrepareVote(from roster.Node, m *ballot.PrepareVote) {
	a, r := s.attempt, s.findSealed(m.Round)
	if r == nil || r.prepareVotes == nil {
		return
	}
	if r.answered.Add(from.Index); r.prepared != nil {
		return
	}
	if err := r.prepareVotes.Add(from.Index, []proof.Signature{m.Signature}); err != nil {
		s.badReply(from, err)
	}
	if !r.prepareVotes.Voted.Quorum() {
		return
	}
	s.endPhase(r, "prepare")
	r.prepared = &ballot.Prepared{Ballot: a.open.Ballot, Generation: a.open.Generation, Votes: r.prepareVotes.Votes(0), Block: r.block, Next: r.next}
	for _, ancestor := range a.sealed[:slices.Index(a.sealed, r)] {
		r.prepared.Ancestors = append(r.prepared.Ancestors, ancestor.block)
	}
	s.remember(r.prepared)
	a.base, a.statuses = s.best, nil
	fault.Point("sequencer.kill.prepared")
	r.commit = s.endorse(r.prepared)
	if s.best == r.prepared { // or else a descendant got its votes first, and is recorded again in its place
		a.newest = &r.commit.Prepared
	}
	began := s.env.Elapsed()
	s.record(func() bool { return s.findSealed(a.newest.Block.Header.Round) != nil }, func() {
		s.observe("mark", began)
		fault.Point("sequencer.kill.marked")
		r.recorded = true
		s.askForCommitVotes(r)
	})
	if wait := r.release - s.env.Elapsed(); wait > 0 {
		s.after(wait, func() { s.commit(r) })
		return
	}
	s.commit(r)
}

func (s *Sequencer) commit(r *sealedRound) {
	r.since = s.env.Elapsed()
	r.lockVotes = ballot.NewTally(s.epoch, s.voting().LockStatement(s.attempt.open.Ballot, r.block.Header))
	s.persist(func() bool { return s.findSealed(r.round()) == r }, func() { s.sendCommit(r) })
	fault.Point("sequencer.kill.committing")
}

// sendCommit asks for lock votes, or once five are in for commit votes. Each seat is sent only the certified rounds that it lacks.
func (s *Sequencer) sendCommit(r *sealedRound) {
	request, done := *r.commit, r.lockVotes.Voted
	if r.commitVotes != nil {
		request.Prepared, request.Locked = r.prepared.Headers(), r.lockVotes.Votes(0)
		done = r.commitVotes.Voted & s.keepers()
	}
	for _, n := range s.env.Roster().Certifiers() {
		m := request
		m.Certified = above(s.recent, s.attempt.keeps[n.Index])
		if !done.Has(n.Index) {
			s.env.Send(n.Name, &m)
		}
	}
}

// above returns those of some rounds, which are in order, that come after a number.
func above(rounds []chain.Round, number uint64) []chain.Round {
	for len(rounds) > 0 && rounds[0].Header.Round <= number {
		rounds = rounds[1:]
	}
	return rounds
}

func (s *Sequencer) onLockVote(from roster.Node, m *ballot.LockVote) {
	r := s.findSealed(m.Round)
	if r == nil || r.lockVotes == nil {
		return
	}
	if err := r.lockVotes.Add(from.Index, []proof.Signature{m.Signature}); err != nil {
		s.badReply(from, err)
		return
	}
	s.askForCommitVotes(r)
}

// askForCommitVotes does so once five have locked a round, and its record is on enough holders.
func (s *Sequencer) askForCommitVotes(r *sealedRound) {
	if !r.recorded || r.lockVotes == nil || !r.lockVotes.Voted.Quorum() || r.commitVotes != nil {
		return
	}
	r.lockedAt = s.env.Elapsed()
	r.commitVotes = ballot.NewTally(s.epoch, s.epoch.CommitStatements(s.attempt.open.Ballot, r.prepared)...)
	s.sendCommit(r)
}

// keepers returns the seats that have the latest certificate on their disks, or all if there is
// no archive. The next is shown to nobody until five do. Whoever kept that one alone, through
// the loss of the holders, would leave a round whose certificate nobody has or can make again.
func (s *Sequencer) keepers() (seats ballot.Seats) {
	for seat, kept := range s.attempt.kept {
		if kept >= s.latest.Header.Round || s.env.Roster().Archive == "" {
			seats.Add(seat)
		}
	}
	return seats
}

func (s *Sequencer) onCommitVote(from roster.Node, m *ballot.CommitVote) {
	a, r := s.attempt, s.findSealed(m.Round)
	if r == nil || r.commitVotes == nil {
		return
	}
	a.kept[from.Index] = max(a.kept[from.Index], m.Kept)
	if err := r.commitVotes.AddSpare(from.Index, m.Signatures); err != nil {
		s.badReply(from, err)
	}
	s.certifyIfVoted(r)
}

// certifyIfVoted certifies r and the rounds under it, if it has the votes.
func (s *Sequencer) certifyIfVoted(r *sealedRound) {
	a := s.attempt
	if !r.commitVotes.Voted.Quorum() || s.awaitsSpareVotes(r) || !s.keepers().Quorum() {
		return
	}
	s.endPhase(r, "commit")
	fault.Point("sequencer.kill.certified")
	if fault.Active("sequencer.lose") {
		s.fail("fault")
		return
	}
	s.failures, a.refused = 0, 0
	if s.env.Elapsed()-r.closed < s.timeoutWith(0) {
		s.slack = 0
	}
	for s.attempt == a && s.latest.Header.Round < r.round() && s.keepers().Quorum() {
		oldest := a.sealed[0]
		a.sealed = a.sealed[1:]
		votes := r.commitVotes.Votes(len(r.prepared.Ancestors) - int(r.round()-oldest.round()))
		s.observe("total", oldest.closed)
		s.certify(chain.Round{Block: oldest.block, Next: oldest.next, Certificate: proof.Certificate{Ballot: a.open.Ballot, Votes: votes}})
	}
	for _, later := range a.sealed {
		if s.attempt == a && later.commitVotes != nil && !s.keepers().Quorum() {
			s.sendCommit(later)
		}
	}
	s.closeIfDue()
}

// certify announces a round.
//
// A handover is recorded first. A certifier that hears of it stops voting in the old
// epoch, so a certificate up to it that was then lost could never be made again.
func (s *Sequencer) certify(round chain.Round) {
	s.advance(round)
	if round.Next == nil {
		s.announce(round)
		fault.Point("sequencer.kill.announced")
		return
	}
	if s.operator != nil {
		s.host.Learn(round) // it may have no holders, so its own disk is the record
	}
	s.attempt.unwritten = nil
	s.attempt = &attempt{recording: s.attempt.recording} // with no ballot, so all else that was under way ends
	s.after(s.timeout(), func() { s.fail("no_record") })
	s.record(func() bool { return true }, func() {
		s.env.Log.Info("the committee has handed over", "round", round.Header.Round, "epoch", s.epoch.Number)
		s.announce(round)
		s.open()
	})
}
