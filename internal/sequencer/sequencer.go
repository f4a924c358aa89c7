// Package sequencer closes rounds and gets them certified. The first shards' replicas are candidates
// for that (candidate.go), and the one that has the committee's lease does it (lease.go).
//
// A round is gathered (the shards offer slices that five seats have attested),
// prepared, locked and recorded, committed and announced. Up to
// [ballot.MaxAncestors] speculative rounds stand on the oldest uncertified one.
// When an attempt fails, a new ballot drops all that lies past its base. A new generation
// of the seats needs a new ballot too, but that drops nothing (generation.go).
//
// Two rules let a successor finish what a sequencer started, even if certifiers have lost state:
//   - Commit votes are asked for only once the prepare certificate is on a quorum of the holders' disks (holders.go).
//   - Each record and each Commit carries the certificates of the rounds that it leaves out of its
//     ancestors, and holders and seats sync those first. So history never has a hole.
//
// If a needed voter's clock is slow by over 4 s, dates stand still, and then follow it
// 4 s ahead. A ballot's first round may lag too. Once the clock is mended or another
// certifier is back, dates are right within 20 s.
package sequencer

import (
	"cmp"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/vitals"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/attest"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/sys/fault"
	"keelstone.example/keelstone/proof"
)

// DefaultTimeout is the default for Config.Timeout.
const DefaultTimeout = 4 * time.Second

// resendEvery is how long a request waits for its answer before it is repeated.
const resendEvery = 200 * time.Millisecond

// History is the certified rounds that the sequencer's host knows.
type History interface {
	// Latest is the newest certified round known, and Handovers lead up to it.
	Latest() chain.Round
	Handovers() []proof.Handover
	// Round returns a certified round shortly before Latest.
	Round(number uint64) (chain.Round, error)
	// Learn is given each certified round, in order and on the loop, in place of
	// a message to the host.
	Learn(chain.Round)
}

// Config is a sequencer's settings. Zero values are the defaults.
type Config struct {
	RoundLength time.Duration // the network's, if zero
	// Timeout is how long a round may take from its close to its certificate.
	// Failures lengthen it, to at most double, also those of earlier sequencers.
	Timeout time.Duration
	// CertifyDelay holds back each certificate until this long after its round closed.
	CertifyDelay time.Duration
	// FailAttempt is asked before each Prepare, and ends the attempt if it says so. It lets
	// a test make certification fail outright. The default is the fault control sequencer.fail.
	FailAttempt func() bool
}

// Sequencer is one node's time as the sequencer. Its methods are called on the loop.
type Sequencer struct {
	env  loop.Env
	host History
	cfg  Config

	candidate   *Candidate // nil in the operator's
	operator    Operator   // nil in a candidate's
	nonce       uint64     // see Bid
	lease       lease
	began       time.Duration
	established bool // a ballot of its own has found a base

	progress
	fullest  proof.Checkpoint // latest with its late votes, once any have come
	ballot   proof.Ballot     // the last one opened
	attempt  *attempt         // nil between ballots
	failures int              // since the last certificate
	slack    int              // how many halves of cfg.Timeout are added to it
	stopped  bool

	due           bool // a tick has passed since the last close
	nextTick      time.Duration
	extra         extraRound
	pulses        pulses
	credits       map[uint16]int // by shard: see grace.go
	lastCensus    *census
	handoverAfter time.Duration // a failed handover is not tried again before this
	heldBackUntil time.Duration // until then, headers are dated to suit the slowest clock
	lies          lies
}

// start opens a ballot and closes the first round at once.
func start(env loop.Env, host History, c *Candidate, term uint64, cfg Config) *Sequencer {
	cfg.RoundLength = cmp.Or(cfg.RoundLength, env.Network.RoundLength)
	cfg.Timeout = cmp.Or(cfg.Timeout, DefaultTimeout)
	if cfg.FailAttempt == nil {
		cfg.FailAttempt = func() bool { return fault.Active("sequencer.fail") }
	}
	s := &Sequencer{env: env, host: host, cfg: cfg, candidate: c, nonce: env.Rand().Uint64(), began: env.Elapsed(), pulses: pulses{}, credits: map[uint16]int{}}
	s.ballot.Term, s.network, s.lease = term, env.Network, newLease(s.began, cfg.Timeout)
	s.catchUp(host)
	s.slack = int(min(term-min(term, s.latest.Certificate.Term+1), maxSlack)) // each term in between has certified nothing
	// The host is not called back before start has returned.
	env.After(0, func() {
		// After a change of sequencer, the first round takes what the last left in the logs. Spends that
		// waited at the gateways come just too late for it, so the second follows in half the time.
		began := env.Elapsed()
		if s.latest.Header.Round > 0 {
			began -= cfg.RoundLength / 2
		}
		s.tick(began)
		s.open()
		if c != nil {
			s.renew()
		}
	})
	return s
}

// Stop makes the sequencer ignore all further events.
func (s *Sequencer) Stop() { s.stopped, s.attempt = true, nil }

// Handle takes a message, and reports whether it was one for a sequencer.
func (s *Sequencer) Handle(from roster.Node, m any) bool {
	s.followGeneration()
	s.lies.overhear(s, from, m)
	switch m := m.(type) {
	case *ballot.Promised:
		s.onReply(from, m.Reply, func() { s.onPromised(from, m) })
	case *ballot.PrepareVote:
		s.onReply(from, m.Reply, func() { s.onPrepareVote(from, m) })
	case *ballot.LockVote:
		s.onReply(from, m.Reply, func() { s.onLockVote(from, m) })
	case *ballot.CommitVote:
		count := s.onCommitVote
		if m.Round == s.latest.Header.Round {
			count = s.onLateVote
		}
		s.onReply(from, m.Reply, func() { count(from, m) })
	case *ballot.Refusal:
		s.onReply(from, m.Reply, func() { s.onRefusal(from, m) })
	case *ballot.Waited:
		s.onReply(from, m.Reply, func() { s.onWaited(from, m) })
	case *ballot.Renewed:
		if s.candidate != nil {
			s.onRenewed(from.Index, m)
		}
	case *Found:
		s.onFound(from, m)
	case *Written:
		s.onWritten(from, m)
	case *Outbid:
		s.onOutbid(from, m)
	case *wire.ProbeAnswer:
		delete(s.lease.unanswered, from.Name)
		return false // the host probes too
	case *attest.Cosigned:
		s.onCosigned(from, m)
	case *wire.Offer:
		s.onOffer(from, from.Shard, m)
	case *wire.Pulse:
		s.onPulse(from, m)
	default:
		return false
	}
	return true
}

// tick marks a round as due, on a fixed grid: a late tick, or a round that
// could not close on time, does not move the ticks after it.
func (s *Sequencer) tick(at time.Duration) {
	if s.stopped {
		return
	}
	now, length := s.env.Elapsed(), s.cfg.RoundLength
	next := now + length - (now-at)%length
	s.env.After(next-now, func() { s.tick(next) })
	s.due, s.nextTick = true, next
	s.followGeneration()
	s.closeIfDue()
}

// announce tells every node of a certified round, aggregators first: they hold
// the clients' proofs.
func (s *Sequencer) announce(round chain.Round) {
	m, nodes := &wire.Certified{Round: round}, s.env.Roster()
	for _, n := range nodes.Aggregators() {
		if n.Name != s.env.Name {
			s.env.Send(n.Name, m)
		}
	}
	loop.Broadcast(s.env, nodes.Gateways(), m)
	loop.Broadcast(s.env, nodes.Certifiers(), m)
	loop.Broadcast(s.env, nodes.Learners(), m)
	s.host.Learn(round)
}

// sendExcept sends m to the certifiers that are not in done.
func (s *Sequencer) sendExcept(done ballot.Seats, m any) {
	for _, n := range s.env.Roster().Certifiers() {
		if !done.Has(n.Index) {
			s.env.Send(n.Name, m)
		}
	}
}

func (s *Sequencer) badReply(from roster.Node, err error) {
	badReplies.WithLabelValues(from.Name).Inc()
	if from.Role == roster.Certifier {
		vitals.NoteFalse(from.Name)
	}
	s.env.Log.Debug("ignored a bad reply", "from", from.Name, "error", err)
}
