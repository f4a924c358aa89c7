package sequencer

import (
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/consensus/fence"
	"keelstone.example/keelstone/internal/sys/fault"
	"keelstone.example/keelstone/proof"
)

const (
	// maxBackoff bounds the pause before a ballot, after failures in a row.
	maxBackoff = time.Second
	// maxSlack doubles the timeout.
	maxSlack = 2
	// handoverBackoff keeps a handover that fails from holding up ordinary rounds.
	handoverBackoff = 30 * time.Second
)

// attempt is everything that lives and dies with one ballot.
type attempt struct {
	open ballot.Open
	// agenda is the ballot that the shards are told of. It is an earlier one, if only the generation has changed since.
	agenda      proof.Ballot
	interrupted *attempt // by a new generation, until this one has its base
	opened      time.Duration
	canvass     *ballot.Canvass // nil once the base is chosen
	rumour      uint64          // a higher term that only a few seats or holders are known to have promised
	recording

	base      *ballot.Prepared // the highest prepared, first from a lower ballot and then from this one
	statuses  []ballot.Status  // justify a base from a lower ballot
	sealed    []*sealedRound   // the uncertified rounds, oldest first
	gather    *gather          // the round after them, if it has closed
	sealedAny bool
	offers    offers // for that round and those after it
	halves    map[uint16]halves

	refused ballot.Seats
	heard   ballot.Seats
	tardy   ballot.Seats                      // their last commit vote missed the wait for it
	spareBy time.Duration                     // when that wait was to end, for the newest round
	beaten  [proof.CommitteeSize]proof.Ballot // the higher ballot that each says it has promised
	clocks  [proof.CommitteeSize]int64        // each certifier's clock in ms, less Elapsed
	approve [proof.CommitteeSize]proof.Hash
	kept    [proof.CommitteeSize]uint64 // see ballot.CommitVote
	keeps   [proof.CommitteeSize]uint64 // see ballot.Reply
	honours [proof.CommitteeSize][]roster.Restart
	holds   [proof.CommitteeSize][]fence.Hold
	unable  [proof.CommitteeSize][]uint16
}

// after runs f once d has passed, unless the present attempt has ended by then.
// Any step can end the attempt before its caller sets a timer. That timer never
// runs, so f can always count on s.attempt.
func (s *Sequencer) after(d time.Duration, f func()) {
	a := s.attempt
	s.env.After(d, func() {
		if a != nil && s.attempt == a {
			f()
		}
	})
}

// persist calls send now, and then every resendEvery for as long as wanted.
func (s *Sequencer) persist(wanted func() bool, send func()) {
	if wanted() {
		s.after(resendEvery, func() { s.persist(wanted, send) })
		send()
	}
}

// open starts the next ballot, unless the sequencer has stopped.
func (s *Sequencer) open() {
	s.due = true
	s.openAfter(nil)
}

// openAfter is open, in place of an attempt that has not failed.
func (s *Sequencer) openAfter(interrupted *attempt) {
	if s.stopped {
		return
	}
	s.ballot.Attempt++
	s.catchUp(s.host)
	epoch := s.epoch.In(s.env.Entry().Generation())
	a := &attempt{
		agenda:      s.ballot,
		interrupted: interrupted,
		open:        ballot.SignOpen(epoch, s.ballot, s.env.Name, s.env.BlockingKey()),
		opened:      s.env.Elapsed(),
		canvass:     ballot.NewCanvass(epoch, s.ballot),
		offers:      offers{},
		halves:      map[uint16]halves{},
	}
	a.recording = s.newRecording()
	s.attempt = a
	s.persist(func() bool { return a.canvass != nil }, func() {
		if s.latest.Next != nil {
			// A certifier that missed the handover cannot answer in the new epoch.
			s.sendExcept(a.canvass.Answered, &wire.Certified{Round: s.latest})
		}
		s.sendExcept(a.canvass.Answered, &a.open)
		s.chooseBase() // the host may have fetched the rounds that it lacked
	})
	s.after(s.timeout(), func() {
		switch {
		case a.canvass == nil:
		case a.canvass.Answered.Quorum() && a.unread:
			s.env.Log.Error("too few candidates show the sequencer's record: see no_record in docs/reference/alerts.md", "silent", s.Awaited())
			s.fail("no_record")
		case a.canvass.Answered.Quorum():
			s.env.Log.Error("the certifiers' locks do not continue this replica's history: see no_base in docs/reference/alerts.md",
				"round", s.latest.Header.Round)
			s.fail("no_base")
		default:
			s.fail("no_quorum")
		}
	})
	fault.Point("sequencer.kill.opened")
}

// onReply notes what every reply carries, and calls handle for the rest. It
// ignores a reply that is not to the present ballot.
func (s *Sequencer) onReply(from roster.Node, r ballot.Reply, handle func()) {
	a := s.attempt
	present := a != nil && r.Epoch == s.epoch.Number && r.Ballot == a.open.Ballot
	if !present || from.Role != roster.Certifier {
		return
	}
	const farFuture = 1 << 60 // so that no lie can overflow
	a.heard.Add(from.Index)
	a.clocks[from.Index] = min(max(r.Clock, 0), farFuture) - s.env.Elapsed().Milliseconds()
	a.approve[from.Index], a.honours[from.Index] = r.Approves, r.Honours
	a.keeps[from.Index] = r.Keeps
	a.holds[from.Index] = r.Holds[:min(len(r.Holds), roster.MaxShards*fence.MaxDues)]
	a.unable[from.Index] = r.Unable[:min(len(r.Unable), roster.MaxShards)]
	handle()
}

// successor returns the roster's committee if it is time to hand over to it:
// it is not the one in office, and five certifiers say that they approve.
func (s *Sequencer) successor() *proof.Committee {
	next := s.env.Roster().Committee()
	if next == s.epoch.Committee || next.CheckSeating(s.epoch.Committee) != nil || s.env.Elapsed() < s.handoverAfter {
		return nil
	}
	var approving ballot.Seats
	hash := next.Hash()
	for seat, approved := range s.attempt.approve {
		if approved == hash {
			approving.Add(seat)
		}
	}
	if !approving.Quorum() {
		return nil
	}
	return &next
}

func (s *Sequencer) onPromised(from roster.Node, m *ballot.Promised) {
	a := s.attempt
	if a.canvass == nil || a.canvass.Answered.Has(from.Index) {
		return
	}
	if err := a.canvass.Add(from.Index, m); err != nil {
		s.badReply(from, err)
		return
	}
	if comparePrepared(m.Lock, a.guide.Prepared) > 0 && s.epoch.CheckEndorsement(m.Lock, s.env.Roster()) == nil {
		a.follow(Record{Prepared: m.Lock})
	}
	s.chooseBase()
}

// chooseBase starts the ballot's rounds, if the seats and the holders have said enough.
func (s *Sequencer) chooseBase() {
	a := s.attempt
	if s.catchUp(s.host); s.epoch.Number != a.open.Epoch {
		s.open()
		return
	}
	if !a.canvass.Answered.Quorum() {
		return
	}
	s.read()
	a.canvass.PassOver(s.cannotRebuild)
	known := s.best
	if s.cannotRebuild(known) {
		known = s.origin()
	}
	base, statuses, ok := a.canvass.Choose(known, s.latest.Header)
	if !ok && s.latest.Header != s.epoch.Base {
		base, statuses, ok = a.canvass.Choose(ballot.AsBase(s.latest), s.latest.Header)
	}
	ok = ok && (s.candidate == nil || base.Block.Header.Round >= s.candidate.host.HeardOf())
	if a.unread = ok && !s.hasRead(); !ok || a.unread {
		return
	}
	s.establish()
	s.observe("open", a.opened)
	a.canvass, a.base, a.statuses = nil, base, statuses
	s.remember(base)
	s.resume(base)
	s.carryOn(a)
	s.closeIfDue()
	s.after(resendEvery, func() { s.persist(func() bool { return true }, s.sendAgendas) })
}

// establish follows the choice of a base. The last sequencer may have died while it announced the newest round.
func (s *Sequencer) establish() {
	if s.operator != nil {
		return
	}
	if number := s.latest.Header.Round; number > 0 && !s.established || number > s.host.Latest().Header.Round {
		s.announce(s.latest)
	}
	if !s.established {
		s.established = true
		s.candidate.measure()
		s.env.Log.Info("sequencing", "term", s.ballot.Term, "round", s.latest.Header.Round)
	}
}

func (s *Sequencer) onRefusal(from roster.Node, m *ballot.Refusal) {
	a := s.attempt
	if m.Beaten == nil {
		if !a.refused.Has(from.Index) {
			s.env.Log.Warn("a certifier refused to vote", "certifier", from.Name, "round", m.Round,
				"reason", m.Reason[:min(len(m.Reason), ballot.MaxReason)])
		}
		s.waitForRefuser(from, m.Round)
		a.refused.Add(from.Index)
		if a.refused.Blocking() {
			s.fail("refused")
		}
		return
	}
	s.onBeaten(from, m.Beaten)
}

// onBeaten ends the attempt if a certifier has truly promised a higher ballot.
//
// A liar may hold a moved replica's former key, and this roster may not show the move yet. So one seat's word
// ends it only for a term that elections could have led to. Any other must wait until the attempt fails without that seat.
func (s *Sequencer) onBeaten(from roster.Node, open *ballot.Open) {
	a, nodes := s.attempt, s.env.Roster()
	if open.Ballot.Compare(a.open.Ballot) < 0 || *open == a.open {
		return
	}
	a.beaten[from.Index] = open.Ballot
	higher := fence.Vouched(a.beaten, proof.Ballot.Compare)
	term := open.Ballot.Term
	switch err := open.Current(s.epoch, nodes, s.env.Now()); {
	case err == nil && fence.Plausible(term, s.ballot.Term):
		higher = open.Ballot
	case term < fence.Ceiling(s.env.Now(), s.ballot.Term) && s.mayBeTrue(open):
		a.rumour = max(a.rumour, term)
	default:
		s.badReply(from, err)
	}
	if higher.Compare(a.open.Ballot) >= 0 {
		s.outbid(higher.Term)
		s.fail("outbid")
	}
}

// mayBeTrue takes a signature that nobody can check only for a term that elections could have led to.
func (s *Sequencer) mayBeTrue(open *ballot.Open) bool {
	err := open.Verify(s.epoch, s.env.Roster())
	return err == nil || !roster.Forged(err) && fence.Plausible(open.Ballot.Term, s.ballot.Term)
}

// outbid puts the next ballot above all of a term.
func (s *Sequencer) outbid(term uint64) {
	if term >= s.ballot.Term {
		s.ballot = proof.Ballot{Term: term + 1}
	}
}

// timeout is how long a round that closes now may take.
func (s *Sequencer) timeout() time.Duration { return s.timeoutWith(s.slack) }

func (s *Sequencer) timeoutWith(slack int) time.Duration {
	timeout := s.cfg.Timeout + s.cfg.Timeout*time.Duration(slack)/2
	return max(timeout, s.cfg.CertifyDelay+timeout/2)
}

// fail ends the attempt and opens another ballot: at once the first time, and
// after a growing pause when failures follow each other.
func (s *Sequencer) fail(reason string) {
	a := s.attempt
	s.env.Log.Warn("the attempt failed", "reason", reason, "term", s.ballot.Term, "attempt", s.ballot.Attempt,
		"certified", s.latest.Header.Round, "uncertified", len(a.sealed))
	failures.WithLabelValues(reason).Inc()
	for _, r := range a.sealed {
		if r.prepared != nil {
			continue
		}
		if r.next != nil {
			s.handoverAfter = s.env.Elapsed() + handoverBackoff
		}
		s.blameDate(r)
	}
	pause := min(time.Duration(s.failures)*resendEvery/2, maxBackoff)
	if reason == "no_quorum" {
		pause = 0 // it has just waited, and a returning certifier should not have to
	}
	blocked := a.canvass != nil && !a.canvass.Answered.Quorum() && a.heard.Quorum()
	if blocked || fence.Plausible(a.rumour, s.ballot.Term) {
		s.outbid(a.rumour)
	}
	if slices.Contains([]string{"no_base", "no_quorum", "no_record", "no_slices", "timeout"}, reason) {
		s.yield(reason) // something did not come, and the fault may be in this replica's links
		s.allowOperatorLonger()
	}
	if reason == "outbid" && s.established && s.env.Elapsed() < s.lease.yieldUntil {
		s.stepDown() // its offer has been taken up
	}
	s.attempt = nil
	s.failures, s.slack = s.failures+1, min(s.slack+1, maxSlack)
	s.env.After(pause, s.open)
}
