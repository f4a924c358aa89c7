package propose

import (
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/vitals"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/attest"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/shard/cosign"
	"keelstone.example/keelstone/internal/shard/flow"
	"keelstone.example/keelstone/internal/shard/ledger"
	"keelstone.example/keelstone/internal/shard/meters"
	"keelstone.example/keelstone/internal/store/tree"
	"keelstone.example/keelstone/internal/sys/fault"
	"keelstone.example/keelstone/proof"
)

// state is where a slice is in its life.
type state int

const (
	open     state = iota // more steps will be added
	finished              // it has had its last step
	ended                 // its round is sealed, with it or without, or the term is over
)

// slice is a round that this leader proposes, from its first step until it is sealed.
// It is the ledger.Witness of that round's overlay.
type slice struct {
	p       *Proposer
	id      wire.StepID    // of its latest step; it changes only between builds
	parent  proof.Position // the cut that it stands on
	before  proof.Hash     // the digest of the roots there
	state   state
	weight  int
	cramped bool // the window has kept spends out of some step
	steps   []*step
	best    *step // the latest that may be offered
	staff   staff
	outbox  outbox
	reached [proof.CommitteeSize]int // how many of its steps each seat has attested
	excused ballot.Seats             // from waiting for its witness to be synced
	keptBy  int                      // how many new ballots have kept it
	plan    *plan                    // nil for an ordinary slice; it is set before the first step is built
}

// step is a slice as far as one of its steps.
type step struct {
	start  time.Duration
	end    uint64 // the log index that it reaches
	weight int    // with the steps before it
	timing timing
	last   bool         // the round waits for it
	flight *flow.Flight // nil once it is attested, or if it has no spends

	// These are set once it is built. Attestations can overtake word of that, and then wait.
	offer    wire.Offer
	votes    *attest.Tally
	cosigned *cosign.Question          // nil until its cut is marked
	askedAt  time.Duration             // when that was asked
	early    map[int]*wire.Attestation // by seat
	dueAt    time.Duration             // see noteVote; zero until one seat has attested it
}

// newSlice starts a slice on the top overlay.
func (p *Proposer) newSlice(round uint64) *slice {
	l, span := p.ledger, p.ledger.Span()
	p.build++
	s := &slice{
		p: p, id: wire.StepID{Round: round, Build: p.build, First: span.First, Last: span.Last},
		parent: l.Top(), before: attest.Digest(l.TopRoots()),
	}
	s.chooseStaff()
	s.excused = p.keepers.excuse(s.staff.chosen, p.staffing.busy)
	p.slices = append(p.slices, s)
	return s
}

// sliceOf returns the slice that an overlay was built for, or nil if it has ended.
func (p *Proposer) sliceOf(o *ledger.Overlay) *slice {
	if s, ok := o.Witness.(*slice); ok && s.state != ended {
		return s
	}
	return nil
}

// Open implements ledger.Witness.
func (s *slice) Open() bool { return s.state == open }

// Add implements ledger.Witness.
func (s *slice) Add(p tree.Part, base uint64, places []ledger.Place) {
	part := &wire.SlicePart{StepID: s.id, Term: s.p.term, PartFirst: p.First, PartLast: p.Last, Excused: uint8(s.excused), Base: base, Bulk: wire.Bulk{Data: p.Witness}}
	if s.plan != nil {
		part.Plan = s.plan.name
	}
	part.Refs = make([]byte, 0, len(p.Picks)*wire.RefSize)
	for _, pick := range p.Picks {
		part.Refs = wire.AppendRef(part.Refs, places[pick].Entry, places[pick].Slot)
	}
	tamperPart(part)
	s.outbox.add(part)
}

// Built implements ledger.Witness.
func (s *slice) Built(o *ledger.Overlay) {
	if s.state == ended {
		return
	}
	p, number := s.p, len(s.steps)-1
	st, roots := s.steps[number], p.ledger.TopRoots()
	fact := attest.Fact{
		Round: s.id.Round, Shard: p.ledger.Span().Shard, First: s.id.First, Last: s.id.Last,
		Before: s.before, After: attest.Digest(roots), Added: uint64(len(o.Leaves())),
		Spends: p.ledger.SpendsDigest(o, s.parent.Index),
	}
	st.votes = attest.NewTally(p.epoch.Panel(), fact)
	st.offer = wire.Offer{Round: fact.Round, First: fact.First, Last: fact.Last, Parent: s.parent, Before: s.before, Cut: o.Cut, Split: o.Split}
	s.dropCancelledSplit(st)
	if fact.Added > 0 {
		st.offer.Added, st.offer.Spends, st.offer.Roots = fact.Added, fact.Spends, roots
	}
	if s.publish(number); st.attested() {
		return
	}
	for seat := range proof.CommitteeSize {
		if m := st.early[seat]; m != nil {
			s.count(seat, m)
		}
	}
}

// publish asks the followers about a step, once it is built and its cut is marked. Until then no follower
// or sequencer may hear of it: they take the leader's word that no later leader can have another log.
func (s *slice) publish(number int) {
	p, st := s.p, s.steps[number]
	if st.votes == nil || st.cosigned != nil || st.offer.Cut.Index > p.ledger.End() {
		return
	}
	tamperCut(p.env, &st.offer)
	if s.askFollowers(st); st.attested() {
		s.land(number)
	}
}

// askFollowers has a step's offer cosigned, and forgets any question about an earlier form of it.
func (s *slice) askFollowers(st *step) {
	p, id := s.p, s.id
	id.Step = uint8(slices.Index(s.steps, st))
	p.questions = slices.DeleteFunc(p.questions, func(q question) bool { return q.step == id })
	st.askedAt = p.env.Elapsed()
	st.cosigned = p.askFollowers(id, attest.OfferedMove(p.ledger.Span().Shard, &st.offer).Passage(attest.EvidenceOf(&st.offer)))
}

// dropCancelledSplit reports whether the step offered a split that is called off. Its cut then passes that entry, and keeps the range.
func (s *slice) dropCancelledSplit(st *step) bool {
	cancelled := st.offer.Split != nil && s.p.env.Roster().CallsOff(st.offer.Split.Shard)
	if cancelled {
		st.offer.Split = nil
	}
	return cancelled
}

// Marked follows the mark of each entry of spends.
func (p *Proposer) Marked() {
	for _, s := range p.slices {
		for number := s.landed(); number < len(s.steps); number++ {
			s.publish(number)
		}
	}
}

// attested takes a seat's attestation of one of the slice's steps.
func (s *slice) attested(seat int, m *wire.Attestation) {
	st := s.steps[m.Step]
	if st.votes != nil {
		s.count(seat, m)
		s.p.cfg.Wake()
		return
	}
	if st.early == nil {
		st.early = map[int]*wire.Attestation{}
	}
	st.early[seat] = m
}

// landed returns how many of the steps may be offered.
func (s *slice) landed() int { return slices.Index(s.steps, s.best) + 1 }

func (s *slice) count(seat int, m *wire.Attestation) {
	number, st := int(m.Step), s.steps[m.Step]
	if number < s.landed() { // it is not needed, and so not verified
		s.reached[seat] = max(s.reached[seat], number+1)
		return
	}
	if err := st.votes.Add(seat, m); err != nil {
		vitals.NoteFalse(s.p.cfg.Routes.BySeat()[seat])
		s.p.env.Log.Debug("ignored an attestation", "seat", seat, "round", s.id.Round, "error", err)
		return
	}
	s.reached[seat], s.p.missedBy[seat] = max(s.reached[seat], number+1), 0
	st.noteVote(s.p.env.Elapsed())
	s.noteAttestation(seat, st)
	s.review(number)
}

// review makes a step attested if it can be.
func (s *slice) review(number int) {
	st := s.steps[number]
	if st.votes.Count() < proof.Quorum {
		return
	}
	evidence := st.votes.Evidence()
	st.offer.Votes, st.offer.Licences = evidence.Votes, evidence.Licences
	clear(s.p.missedBy[:])
	if st.cosigned != nil {
		s.land(number)
	}
}

// attested reports whether a step that is built has all the attestations that it needs.
func (st *step) attested() bool { return st.offer.Added == 0 || len(st.offer.Votes) > 0 }

// land offers a step. Whoever attested it has checked those before it too.
func (s *slice) land(number int) {
	now, st := s.p.env.Elapsed(), s.steps[number]
	if st.last && st.flight != nil {
		whole := now
		if s.p.followersAreAway() { // or every other shard would wait for this one's cosignature
			whole = max(now, st.askedAt+s.p.flow.Detour())
		}
		s.p.flow.NoteLastStep(whole - st.start)
		meters.LastStepSeconds.Observe((now - st.start).Seconds())
	}
	for _, earlier := range s.steps[:number+1] {
		if earlier.flight != nil {
			s.p.flow.Land(earlier.flight, now)
			earlier.flight, s.p.hurry.took = nil, now-earlier.start
			meters.StepSeconds.Observe((now - earlier.start).Seconds())
		}
	}
	s.best = st
	s.noteLanding(number)
	s.offer()
	s.p.cfg.Attested()
}

// offer sends the sequencer the furthest that the slice has got, if anywhere.
func (s *slice) offer() {
	if s.best != nil {
		s.offerStep(s.best)
	}
}

func (s *slice) offerStep(st *step) {
	if withholdsOffers() {
		return
	}
	if s.dropCancelledSplit(st) { // the roster came after the step was built
		s.askFollowers(st)
	}
	offer := st.offer
	offer.Ballot = s.p.ballot
	offer.Final = s.state == finished && st == s.steps[len(s.steps)-1]
	offer.NewLeader = s.parent.Term != 0 && s.parent.Term < s.p.term
	env := s.p.env
	tamperOffer(&offer)
	self, _ := env.Roster().Node(env.Name)
	offer.Move = attest.OfferedMove(self.Shard, &offer).Sign(env.Network.ID, self.Index, env.Key)
	offer.Move.Cosignature = st.cosigned.Cosignature()
	env.Send(s.p.cfg.Calendar.sequencer, &offer)
	if st.cosigned.Settled() {
		s.p.showCertifiers(&offer)
	}
	if offer.Final {
		fault.Point("kill.after-slice")
	}
}

// flights returns those of the steps that are not attested, oldest first.
func (s *slice) flights() (flights []*flow.Flight) {
	for _, st := range s.steps {
		if st.flight != nil {
			flights = append(flights, st.flight)
		}
	}
	return flights
}

// chaseFollowers asks again about the step that is on offer, if it lacks a cosignature.
func (s *slice) chaseFollowers() {
	if s.best != nil {
		s.best.cosigned.Repeat()
	}
}

// chase asks the seats about the newest step that is built, once it has waited too long.
func (s *slice) chase() {
	p := s.p
	for number, st := range slices.Backward(s.steps) {
		if st == s.best {
			return
		}
		if st.votes == nil || !p.flow.Overdue(st.start, p.env.Elapsed()) {
			continue
		}
		query := &wire.StepQuery{StepID: s.id}
		query.Step = uint8(number)
		for seat, route := range p.cfg.Routes.seats {
			if !st.votes.Has(seat) && route.to != "" && s.staff.called.Has(seat) {
				p.env.Send(route.to, query)
			}
		}
		return
	}
}

// End implements ledger.Witness. The overlay was applied or dropped before any
// agenda said that the slice was taken.
func (s *slice) End() {
	if s.state != ended && s.weight > 0 {
		s.p.missed++
		s.p.flow.Lose(s.flights(), s.p.env.Elapsed())
	}
	s.end()
}

// taken ends a slice that its round holds in full. If some steps are still not
// attested here, an earlier leader's offer reached the same cut.
func (s *slice) taken() {
	if flights := s.flights(); len(flights) > 0 {
		s.p.flow.Lose(flights, s.p.env.Elapsed())
	}
	s.end()
}

func (s *slice) end() {
	if s.state != ended {
		s.noteMisses()
		s.dismissStaff()
	}
	s.state, s.steps, s.best = ended, nil, nil
	s.outbox.close()
	s.p.slices = slices.DeleteFunc(s.p.slices, func(other *slice) bool { return other == s })
}
