package aggregator

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/chain"
	"keelstone.example/keelstone/internal/disk"
	"keelstone.example/keelstone/internal/fault"
	"keelstone.example/keelstone/internal/history"
	"keelstone.example/keelstone/internal/loop"
	"keelstone.example/keelstone/internal/roster"
	"keelstone.example/keelstone/internal/wire"
	"keelstone.example/keelstone/proof"
)

const (
	maxLag    = 2                  // rounds that a ready replica may be behind
	maxOffers = 4 * wire.MaxRounds // received rounds waiting to be verified
)

// rounds learns the certified rounds, verifies them and stores them in order.
type rounds struct {
	env      loop.Env
	history  *history.Store
	verifier *proof.Verifier
	changed  func()

	latest    chain.Round   // the newest stored
	heardOf   uint64        // the newest verified, stored or not
	learnedAt time.Duration // when latest last rose; 0 if it has not

	// A disk may be old, or the process held up, so the committee says how far there is to catch up.
	nonce    uint64
	polledAt time.Duration
	answered [proof.CommitteeSize]bool

	offers  []offer
	unsaved []offer // verified, but after a gap or a full disk; nobody else may have them
	storing bool
	damaged uint64 // a stored round to fetch again; 0 if none
	turn    int    // which peer to ask next
	serving int
}

// offer is a round that someone says is certified.
type offer struct {
	chain.Round
	handovers []proof.Handover
	seat      int    // of the certifier that gave it as its newest, or -1
	nonce     uint64 // of the poll that it answers
}

func openRounds(env loop.Env, genesis chain.Block, changed func()) (*rounds, error) {
	files, err := disk.Sub(env.FS, HistoryDir)
	if err != nil {
		return nil, err
	}
	stored, err := history.Open(files, genesis)
	if err != nil {
		return nil, err
	}
	s := &rounds{
		env: env, history: stored, verifier: proof.NewShapedVerifier(env.Network, env.Shape), changed: changed,
		latest: stored.Latest(),
	}
	s.heardOf = s.latest.Header.Round
	s.poll()
	s.tick()
	return s, s.verifier.Learn(stored.Handovers()...)
}

func (s *rounds) number() uint64 { return s.latest.Header.Round }

// poll forgets what the certifiers have answered, so that each tick asks them again.
func (s *rounds) poll() {
	s.nonce, s.polledAt, s.answered = s.env.Rand().Uint64(), s.env.Elapsed(), [proof.CommitteeSize]bool{}
}

// count notes an offer that answers the present poll.
func (s *rounds) count(o offer) {
	if o.seat >= 0 && o.nonce == s.nonce {
		s.answered[o.seat] = true
	}
}

func (s *rounds) polled() bool {
	n := 0
	for _, ok := range s.answered {
		if ok {
			n++
		}
	}
	return n >= proof.Quorum
}

// current reports whether the stored rounds are all that the committee knew of,
// but for those that are still arriving.
func (s *rounds) current() bool { return s.polled() && s.number()+maxLag >= s.heardOf }

// fresh reports whether rounds are being certified: one came within five
// seconds, or five rounds if that is longer.
func (s *rounds) fresh() bool {
	return s.current() && s.learnedAt != 0 && s.age() < 5*max(time.Second, s.env.Network.RoundLength)
}

func (s *rounds) age() time.Duration { return s.env.Elapsed() - s.learnedAt }

// blocked reports whether the next round is here, and found no room on the disk.
func (s *rounds) blocked() bool {
	return len(s.unsaved) > 0 && s.unsaved[0].Header.Round == s.number()+1
}

func (s *rounds) tick() {
	if s.blocked() {
		s.take(offer{Round: s.unsaved[0].Round, seat: -1})
		s.store()
	}
	quiet := s.learnedAt == 0 || s.age() > s.env.Network.RoundLength*3/2
	if quiet || !s.polled() {
		loop.Broadcast(s.env, s.env.Roster().Certifiers(), &wire.LatestRequest{ID: s.nonce})
	}
	if quiet || s.heardOf > s.number() {
		s.turn++
		s.fetchNext()
	}
	if s.damaged != 0 {
		s.turn++
		s.fetch(s.damaged, 1)
	}
}

func (s *rounds) fetchNext() { s.fetch(s.number()+1, wire.MaxRounds) }

func (s *rounds) fetch(from uint64, count int) {
	if peers := others(s.env.Roster().Aggregators(), s.env.Name); len(peers) > 0 {
		s.env.Send(peers[s.turn%len(peers)].Name, &wire.RoundsRequest{From: from, Count: count})
	}
}

func (s *rounds) handle(from roster.Node, m any) {
	switch m := m.(type) {
	case *wire.Certified:
		s.take(offer{Round: m.Round, seat: -1})
	case *wire.Rounds:
		for _, round := range m.Rounds {
			s.take(offer{Round: round, seat: -1})
		}
	case *wire.Latest:
		o := offer{m.Round, m.Handovers, -1, m.ID}
		if from.Role == roster.Certifier && m.ID == s.nonce && !s.answered[from.Index] {
			o.seat = from.Index
		}
		// One a certifier at a time, so that a liar cannot fill the queue.
		if len(s.offers) < proof.CommitteeSize || o.seat >= 0 && !slices.ContainsFunc(s.offers, func(p offer) bool { return p.seat == o.seat }) {
			s.take(o)
		}
	default:
		s.serve(from, m)
	}
	s.store()
}

// learn takes a round from this process's sequencer.
func (s *rounds) learn(round chain.Round) {
	s.take(offer{Round: round, seat: -1})
	s.store()
}

func (s *rounds) take(o offer) {
	switch n := o.Header.Round; {
	case n > s.number() || n == s.damaged && n != 0:
		if len(s.offers) < maxOffers {
			s.offers = append(s.offers, o)
		}
	default:
		s.count(o)
	}
}

// store verifies the waiting offers, and stores those that come next.
func (s *rounds) store() {
	if s.storing || len(s.offers) == 0 {
		return
	}
	offers, unsaved, damaged, before := s.offers, s.unsaved, s.damaged, s.number()
	s.offers, s.storing = nil, true
	var err error
	s.env.Go(func() {
		offers = slices.DeleteFunc(offers, func(o offer) bool {
			return s.verifier.Learn(o.handovers...) != nil || o.Verify(s.verifier) != nil
		})
		offers = append(offers, unsaved...)
		slices.SortStableFunc(offers, byRound)
		err = s.write(offers, damaged)
	}, func() {
		s.storing, s.latest = false, s.history.Latest()
		for _, o := range offers {
			s.heardOf = max(s.heardOf, o.Header.Round)
			s.count(o)
			if o.Header.Round == s.damaged && damaged == s.damaged {
				s.damaged = 0
			}
		}
		s.keep(offers)
		if err != nil && !errors.Is(err, disk.ErrFull) && !s.noteDamage(err) {
			s.env.Fail(fmt.Errorf("store certified rounds: %w", err))
			return
		}
		if s.number() > before {
			s.learnedAt = s.env.Elapsed()
			if s.heardOf > s.number() {
				s.fetchNext()
			}
		}
		s.changed()
		s.store()
	})
}

// keep holds on to the oldest of the verified, sorted offers that were not stored.
func (s *rounds) keep(offers []offer) {
	offers = slices.DeleteFunc(offers, func(o offer) bool { return o.Header.Round <= s.number() })
	offers = slices.CompactFunc(offers, func(a, b offer) bool { return byRound(a, b) == 0 })
	s.unsaved = slices.Clone(offers[:min(len(offers), wire.MaxRounds)])
}

func byRound(a, b offer) int { return cmp.Compare(a.Header.Round, b.Header.Round) }

// write runs in a job. offers are verified, and sorted by round.
func (s *rounds) write(offers []offer, damaged uint64) error {
	if i := slices.IndexFunc(offers, func(o offer) bool { return o.Header.Round == damaged }); i >= 0 && damaged != 0 {
		if err := s.history.Repair(offers[i].Round); err != nil {
			return err
		}
	}
	var run []chain.Round
	next := s.history.Latest().Header.Round + 1
	for _, o := range offers {
		if o.Header.Round == next {
			run, next = append(run, o.Round), next+1
		}
	}
	if len(run) == 0 {
		return nil
	}
	fault.Point("kill.before-round-stored")
	return s.history.Append(run...)
}

// noteDamage reports whether err names a damaged stored round, and if so has
// it fetched again. The lowest goes first: a round's repair reads those before it.
func (s *rounds) noteDamage(err error) bool {
	damage, ok := errors.AsType[*history.DamageError](err)
	if ok && (s.damaged == 0 || damage.Round < s.damaged) {
		s.env.Log.Warn("a stored round is damaged; fetching it from a peer", "round", damage.Round)
		repairs.Inc()
		s.damaged = damage.Round
	}
	return ok
}
