package newlog

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"keelstone.example/keelstone/internal/certifier"
	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/consensus/fence"
	"keelstone.example/keelstone/internal/consensus/rounds"
	"keelstone.example/keelstone/internal/consensus/trust"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/proof"
)

const (
	askEvery = 250 * time.Millisecond
	// reportLife is how long a certifier's answer counts after the next is due. That is judged by
	// the time between its last two, up to maxReportGap, as on a slow link other calls come between them.
	reportLife, maxReportGap = 3 * time.Second, 30 * time.Second
)

// survey keeps asking the certifiers what they know.
type survey struct {
	env     loop.Env
	nonce   uint64
	judge   *trust.Judge
	latest  chain.Round   // the newest that anyone has shown
	roseAt  time.Duration // when that was first shown
	reports [roster.Seats]report
	suspend *fence.Suspension // goes with each question, once it is set
}

type report struct {
	*certifier.Knowledge
	at, until time.Duration
}

func newSurvey(env loop.Env, genesis chain.Block) *survey {
	return &survey{
		env: env, nonce: env.Rand().Uint64(), roseAt: env.Elapsed(),
		judge: trust.ForNode(env), latest: chain.Round{Block: genesis},
	}
}

func (s *survey) ask() {
	loop.Broadcast(s.env, s.env.Roster().Certifiers(), &certifier.Inquiry{Nonce: s.nonce, Epoch: s.judge.Epoch(), Suspend: s.suspend})
	s.judge.AskSeats(s.env)
	if _, lacks := s.lacksHandover(); lacks {
		loop.Broadcast(s.env, s.env.Roster().Aggregators(), new(wire.LatestRequest))
	}
}

// lacksHandover reports whether an epoch is known to have ended in a round that nobody has shown. A liar
// can tell the certifiers just that much. They then drop their locks on it, so only a replica can have it.
func (s *survey) lacksHandover() (round uint64, lacks bool) {
	if handovers := s.judge.Handovers(); len(handovers) > 0 {
		round = handovers[len(handovers)-1].Round
	}
	return round, round > s.latest.Header.Round
}

// handle takes the certifiers' answers, and reports whether m was one.
func (s *survey) handle(from roster.Node, m any) bool {
	switch m := m.(type) {
	case *certifier.Knowledge:
		s.take(from, m)
	case *wire.Latest:
		s.judge.Hear(from, m.ID, m.Handovers)
		if from.Role == roster.Aggregator {
			_ = s.learn(m.Round) // another may have a true one
		}
	default:
		return false
	}
	return true
}

// take keeps an answer, unless it has a round or handover that is not believed.
func (s *survey) take(from roster.Node, m *certifier.Knowledge) {
	if m.Nonce != s.nonce || from.Role != roster.Certifier {
		return
	}
	s.judge.Hear(from, 0, m.Handovers)
	err := s.judge.Knows(m.Handovers)
	if err == nil && m.Latest != nil {
		err = s.learn(*m.Latest)
	}
	if err != nil {
		return
	}
	now, life := s.env.Elapsed(), reportLife
	if last := s.reports[from.Index]; last.Knowledge != nil {
		life += min(now-last.at, maxReportGap)
	}
	s.reports[from.Index] = report{m, now, now + life}
}

func (s *survey) learn(round chain.Round) error {
	if round.Header.Round <= s.latest.Header.Round {
		return nil
	}
	err := round.Check()
	if err == nil {
		err = s.judge.Round(round)
	}
	if err == nil {
		s.latest, s.roseAt = round, s.env.Elapsed()
	}
	return err
}

// fresh yields the answers that still count, by seat.
func (s *survey) fresh(yield func(int, *certifier.Knowledge) bool) {
	for seat, r := range s.reports {
		if s.env.Elapsed() < r.until && !yield(seat, r.Knowledge) {
			return
		}
	}
}

// saying returns the seats whose answers say so.
func (s *survey) saying(so func(*certifier.Knowledge) bool) (seats ballot.Seats) {
	for seat, k := range s.fresh {
		if so(k) {
			seats.Add(seat)
		}
	}
	return seats
}

func (s *survey) answering() ballot.Seats {
	return s.saying(func(*certifier.Knowledge) bool { return true })
}

func (s *survey) marking(shard uint16) ballot.Seats {
	return s.saying(func(k *certifier.Knowledge) bool { return slices.Contains(k.Marking, shard) })
}

func (s *survey) silent(shard uint16) ballot.Seats {
	return s.saying(func(k *certifier.Knowledge) bool { return slices.Contains(k.Silent, shard) })
}

// suspended leaves out a seat that has another roster, since its suspension ends when it gets this one.
func (s *survey) suspended(shard uint16) ballot.Seats {
	return s.saying(func(k *certifier.Knowledge) bool {
		return k.Member && k.Suspended.Covers(s.env.Roster().Version, shard)
	})
}

// oneGeneration reports whether five of some seats answered in one generation. Otherwise one of them may since have lost its data.
func (s *survey) oneGeneration(seats ballot.Seats) bool {
	var generations fence.Generations
	for seat, k := range s.fresh {
		generations[seat] = k.Generation
	}
	return generations.Quorum(seats.Has) != nil
}

// paused reports whether no round has been certified for a while.
func (s *survey) paused() bool {
	return s.env.Elapsed()-s.roseAt > rounds.PausedAfter(s.env.Network.RoundLength)
}

// stoppedWithout reports whether no replica can sequence without some shards. The holders that the newest cut calls for need them,
// or else the rounds have stopped, and so do the holders that three seats' locks name. An earlier release's name shard 0, and so
// does having no lock, if five intact seats say so. Liars can sway this, but it only settles who sequences.
func (s *survey) stoppedWithout(shards []uint16) bool {
	nodes := s.env.Roster()
	lost := s.saying(func(k *certifier.Knowledge) bool {
		holders := k.Lock.Holders()
		return holders == nil && slices.Contains(shards, 0) || holders.NoQuorumWithout(shards)
	})
	locked := s.saying(func(k *certifier.Knowledge) bool { return k.Lock != nil })
	intact := s.saying(func(k *certifier.Knowledge) bool { return k.Intact })
	return nodes.NoQuorumWithout(shards, s.latest.Cut) || s.paused() && ((lost&intact).Quorum() || (lost&locked).Blocking())
}

// promised returns a term that an honest seat has promised, and that at most two seats have passed.
func (s *survey) promised() uint64 {
	var terms [roster.Seats]uint64
	for seat, k := range s.fresh {
		if terms[seat] = k.Lock.Rank().Ballot.Term; k.Open != nil {
			terms[seat] = k.Open.Ballot.Term
		}
	}
	return max(fence.Vouched(terms, cmp.Compare), s.latest.Certificate.Term)
}

// locked returns the blocks above the newest certified round that any seat has locked. Parents come first.
// binding are those that cannot be passed over, since fewer than five seats answer without a lock on them.
func (s *survey) locked() (blocks []chain.Block, binding map[proof.Hash]bool) {
	lockers := map[proof.Hash]int{}
	epoch := ballot.CurrentEpoch(s.env.Network, s.judge.Handovers())
	for _, k := range s.fresh {
		if k.Lock == nil || epoch.Verify(k.Lock) != nil {
			continue
		}
		above, _ := k.Lock.Above(s.latest.Header)
		for _, block := range above {
			hash := block.Header.Hash()
			lockers[hash]++
			if lockers[hash] == 1 {
				blocks = append(blocks, block)
			}
		}
	}
	binding = map[proof.Hash]bool{}
	for hash, count := range lockers {
		binding[hash] = s.answering().Len()-count < proof.Quorum
	}
	return blocks, binding
}

// awaitsSeats reports whether fewer than five certifiers answer that may sign, and if so tells the operator.
func (t *task) awaitsSeats() bool {
	answering, members := t.survey.answering(), t.survey.saying(func(k *certifier.Knowledge) bool { return k.Member })
	if !answering.Quorum() {
		t.waitFor("five certifiers to answer: %d do", answering.Len())
	} else if !members.Quorum() {
		var doubtful []string
		for _, n := range t.env.Roster().Certifiers() {
			if (answering &^ members).Has(n.Index) {
				doubtful = append(doubtful, n.Name)
			}
		}
		t.waitFor("five certifiers on intact data, as %s may have forgotten a certified round: start the others. If that cannot be done, "+
			"and no round after %d was ever certified, run `keelstone resume --last-state` on %[1]s", strings.Join(doubtful, ", "), t.survey.latest.Header.Round)
	}
	return !members.Quorum()
}
