package propose

import (
	"cmp"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/shard/meters"
	"keelstone.example/keelstone/proof"
)

// A slice needs five attestations, so a busy shard sends it to five seats, and holds two in reserve.
// A reserve that is called gets the whole slice and checks it like any seat, so safety rests on nothing here.
//
// Whenever five seats work, three of the chosen five do. So the third attestation of a step always comes,
// and no two liars can move it outside the honest seats' times. It sets when the other two are due.
const (
	// busySteps is how many of the smallest steps a slice must weigh for the next to go to five seats. A lighter one
	// costs little to check, and most of it lies in its last step, which a call can make miss its round.
	busySteps = 4
	// callSlack is allowed beyond distance and work. It covers an ordinary slow sync.
	callSlack = 40 * time.Millisecond
	// keptForReserves bounds a slice's parts that are kept for them. A spend in an overlay takes about overlayBytes.
	keptForReserves, overlayBytes = 256 << 20, 500
)

// staffing is a term's choice of seats for the slices to come.
type staffing struct {
	rota        rota
	spare       spare
	blamedUntil time.Duration // see WaitsForSeats
	busy        bool          // the latest slice with spends had enough of them attested
	next        ballot.Seats  // for the next slice; zero until it is chosen
}

// staff is the seats that check one slice.
type staff struct {
	chosen   ballot.Seats // from its start
	called   ballot.Seats // those, and the reserves since
	late     ballot.Seats // those that it no longer counts on
	bypassed ballot.Seats // those of them whose forwarders may be at fault
	slow     ballot.Seats // see spare.go
	trips    [proof.CommitteeSize]time.Duration

	calledAt [proof.CommitteeSize]time.Duration // zero for the chosen
	// calledFor is the step that the accused seats owe, until it has five attestations. Those show whether the calls inDoubt were needed.
	calledFor *step
	accused   ballot.Seats
	inDoubt   int
	// stranded says that it needs a reserve, and has dropped parts. It must be built again.
	stranded bool
}

// timing is when the seats attested one step.
type timing struct {
	attestedAt [proof.CommitteeSize]time.Duration
	// pace is thirdAt less that seat's round trip. Both are zero until three have.
	thirdAt time.Duration
	pace    time.Duration
	due     time.Duration // when the others must have
	judged  bool
}

// checkingSeats returns the seats that the next step will go to.
func (p *Proposer) checkingSeats() ballot.Seats {
	if s := p.openSlice(); s != nil {
		return s.staff.called
	}
	if p.staffing.next == 0 {
		p.staffing.next = allSeats
		if p.staffing.busy {
			seats := p.prospects()
			p.staffing.next = p.withSpare(p.staffing.rota.choose(seats, p.env.Elapsed()), seats)
		}
	}
	return p.staffing.next
}

// prospects counts a seat as absent while it is accused.
func (p *Proposer) prospects() prospects {
	seats := p.cfg.Routes.prospects(p.cfg.Rounds.Judge().Committee(), p.cfg.Trip)
	for _, s := range p.slices {
		for seat := range seats {
			if s.staff.accused.Has(seat) {
				seats[seat].trip = absent
			}
		}
	}
	return seats
}

// chooseStaff is for a new slice, which is not among the proposer's yet.
func (s *slice) chooseStaff() {
	p := s.p
	s.staff.chosen, p.staffing.next = p.checkingSeats(), 0
	s.staff.called = s.staff.chosen
	for seat := range s.staff.trips {
		s.staff.trips[seat] = p.cfg.Trip(seat)
	}
	s.outbox.env = p.env
	s.direct()
	p.supply(s.staff.called, s.parent.Index, p.ledger.ProposedEnd())
}

// direct has further parts sent to the seats that are called.
func (s *slice) direct() { s.outbox.direct(s.p.audienceOf(s.staff.called)) }

// noteAttestation follows each that is counted.
func (s *slice) noteAttestation(seat int, st *step) {
	now := s.p.env.Elapsed()
	if st.timing.attestedAt[seat] != 0 || s.staff.chosen == allSeats {
		return
	}
	st.timing.attestedAt[seat] = now
	switch st.votes.Count() {
	case paceSetter:
		st.timing.pace = max(now-s.staff.trips[seat], st.start)
		// A seat may take twice as long over the work as the third did.
		st.timing.due = 2*st.timing.pace - st.start + s.farthest() + callSlack
		s.p.ledger.After(st.timing.due-now, func() {
			s.noteSlow(st)
			s.callFor(st)
		})
		if st.last {
			s.watchLastStep(st)
		}
	case proof.Quorum:
		s.judge(st)
		if waiting := s.staff.calledFor; waiting != nil && slices.Index(s.steps, waiting) < slices.Index(s.steps, st) {
			s.endCall(st)
		}
	}
}

func (s *slice) farthest() (trip time.Duration) {
	for seat, t := range s.staff.trips {
		if s.staff.chosen.Has(seat) {
			trip = max(trip, t)
		}
	}
	return trip
}

// callFor calls a reserve for each seat that owes a step which is due. One that was a reserve itself has time to catch up.
func (s *slice) callFor(st *step) {
	number, now := slices.Index(s.steps, st), s.p.env.Elapsed()
	if number < 0 || slices.ContainsFunc(s.steps[number:], (*step).hasQuorum) {
		return
	}
	var owing ballot.Seats
	for seat, calledAt := range s.staff.calledAt {
		if s.staff.called.Has(seat) && s.reached[seat] <= number && (calledAt == 0 || s.p.flow.Overdue(calledAt, now)) {
			owing.Add(seat)
		}
	}
	if owing &^= s.staff.late; owing != 0 {
		s.staff.calledFor = cmp.Or(s.staff.calledFor, st)
		s.staff.accused |= owing
		s.staff.inDoubt += s.replace(owing)
	}
}

func (st *step) hasQuorum() bool { return st.votes != nil && st.votes.Count() >= proof.Quorum }

// reviewStaff replaces the seats that are plainly gone, and any reserve that has failed in its turn.
func (s *slice) reviewStaff() {
	if s.staff.called == allSeats || s.state == finished && s.landed() == len(s.steps) {
		return
	}
	var gone ballot.Seats
	now := s.p.env.Elapsed()
	for seat, p := range s.p.cfg.Routes.prospects(s.p.cfg.Rounds.Judge().Committee(), s.p.cfg.Trip) {
		if (s.staff.chosen &^ s.staff.late).Has(seat) && p.trip == absent {
			gone.Add(seat)
			s.p.staffing.rota.noteMiss(seat, now)
		}
	}
	s.replace(gone)
	for _, st := range s.steps {
		if st.timing.pace != 0 && now >= st.timing.due {
			s.callFor(st)
		}
	}
}

// replace sends the slice to a reserve for each of some seats, and returns how many there were to call.
func (s *slice) replace(late ballot.Seats) int {
	p, now, before := s.p, s.p.env.Elapsed(), s.staff.called
	s.staff.late |= late
	for seats := p.prospects(); s.staff.called != allSeats && (s.staff.called&^s.staff.late).Len() < proof.Quorum; {
		seat := p.staffing.rota.reserve(s.staff.called, seats)
		s.staff.called.Add(seat)
		s.staff.calledAt[seat] = now
		meters.ReserveCalls.Inc()
	}
	reserves := s.staff.called &^ before
	if reserves == 0 {
		return 0
	}
	p.staffing.next = 0
	s.bypassForwarders()
	if !s.outbox.whole() {
		s.staff.stranded, p.staffing.busy = true, false
		p.ledger.After(0, p.cfg.Wake)
		return reserves.Len()
	}
	end := p.ledger.ProposedEnd()
	if s.state != open {
		end = s.steps[len(s.steps)-1].end
	}
	p.supply(reserves, s.parent.Index, end)
	s.outbox.include(p.audienceOf(s.staff.called), p.audienceOf(reserves))
	return reserves.Len()
}

// bypassForwarders is for a slice whose reserves are about to be called. A seat that depends on a neighbour is sent the parts itself if
// either is late, as they may have died with that neighbour. If it is late it may be blameless, and that neighbour forwards nothing for a while.
func (s *slice) bypassForwarders() {
	for _, r := range s.outbox.audience() {
		if r.neighbour == "" || !s.staff.late.Has(r.seat) && !s.staff.late.Has(r.neighbourSeat) {
			continue
		}
		if s.staff.bypassed.Add(r.neighbourSeat); s.staff.late.Has(r.neighbourSeat) {
			s.p.staffing.rota.barForwarding(r.seat, r.neighbourSeat, s.p.env.Elapsed())
		}
		if s.reached[r.neighbourSeat] == len(s.steps) {
			continue
		}
		// Nobody forwards the slice after this, so it happens once. The pace of resendParts would leave out the next round's slice.
		for _, part := range s.outbox.sentFrom(uint8(s.reached[r.neighbourSeat])) {
			s.p.env.Send(r.neighbour, part)
		}
	}
}

// redoStranded drops an unsealed slice that is stranded or needs a plan, and all that stands on it.
func (p *Proposer) redoStranded(sealed int) {
	for depth, o := range p.ledger.Overlays() {
		if s := p.sliceOf(o); depth >= sealed && s != nil && (s.staff.stranded || s.needsPlan()) {
			p.ledger.KeepOverlays(depth)
			return
		}
	}
}

// judge tells the rota how the chosen seats did, once a step has five attestations or will get no more.
// Only last steps count, since rounds wait for no others, and those that reserves were called for.
func (s *slice) judge(st *step) {
	if st == s.staff.calledFor {
		s.endCall(st)
	}
	if st.timing.judged || st.timing.pace == 0 || !st.last {
		return
	}
	st.timing.judged = true
	now := s.p.env.Elapsed()
	for seat, at := range st.timing.attestedAt {
		if at == 0 {
			at = now
		}
		if s.staff.chosen.Has(seat) && !s.staff.bypassed.Has(seat) {
			s.p.staffing.rota.noteLateness(seat, at-s.staff.trips[seat]-st.timing.pace, now)
		}
	}
}

// endCall charges the seats that were late, given the step that shows whether the reserves were needed.
func (s *slice) endCall(st *step) {
	rota, now, needless := &s.p.staffing.rota, s.p.env.Elapsed(), true
	for seat, at := range st.timing.attestedAt {
		switch {
		case !s.staff.accused.Has(seat):
		case at == 0 && s.staff.bypassed.Has(seat):
			needless = false
		case at == 0:
			rota.noteMiss(seat, now)
			needless = false
		default:
			rota.noteCall(seat, now)
		}
	}
	if needless {
		meters.NeedlessReserveCalls.Add(float64(s.staff.inDoubt))
	}
	s.staff.calledFor, s.staff.accused, s.staff.inDoubt, s.p.staffing.next = nil, 0, 0, 0
}

// noteLanding follows each step that lands. The parts stay for the reserves, in the memory that overlays have left.
func (s *slice) noteLanding(number int) {
	p := s.p
	p.staffing.busy = !s.staff.stranded && (p.staffing.busy || s.heavy())
	keep := keptBytes
	if s.staff.called != allSeats {
		keep = max(keep, min(p.ledger.OverlayRoom(), keptForReserves/overlayBytes)*overlayBytes)
	}
	s.outbox.trim(uint8(number), keep)
}

// heavy reports whether much of the slice is attested, or all that its window had room for. On a thin link that is little, and seven copies would make it less.
func (s *slice) heavy() bool {
	return s.best != nil && (s.best.weight >= busySteps*s.p.flow.MinStep() || s.cramped)
}

// dismissStaff is for a slice that ends. After one that was light, or got little attested, all seats get the next.
func (s *slice) dismissStaff() {
	for _, st := range s.steps {
		s.judge(st)
	}
	s.p.staffing.spare.noteSlice((s.staff.late | s.staff.slow) &^ s.staff.bypassed)
	if s.weight > 0 && s.p.staffing.busy && !s.heavy() {
		s.p.staffing.busy, s.p.staffing.next = false, 0
	}
}
