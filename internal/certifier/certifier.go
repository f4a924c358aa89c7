// Package certifier is one member of the committee. It votes by the rules of
// package ballot, for headers whose every change five seats have attested. It
// hosts the registry of claims and marks, and a checker for as long as its seat has no others.
//
// Invariants:
//   - Nothing is signed until the state that it rests on is synced.
//   - No round gets a lock vote or a commit vote until the certificates that it stands on are synced.
//   - Nothing is signed after a start until it has merged the state of five seats, its own
//     included, of which four have intact data. State that parity cannot correct is lost state.
//   - On doubtful data, it signs nothing until the chain has admitted it in a new generation and five
//     intact peers have briefed it (rejoin.go), or its operator has spoken.
//   - It signs only in the generation that it has installed.
//
// The first format of the ballot file opens too. A promise in a term far over the
// ceiling is dropped, with a warning. A lock that no ballot can build on stays, unless
// the certifier's operator allows its release: see AllowRelease.
package certifier

import (
	"errors"
	"time"

	"keelstone.example/keelstone/internal/certifier/check"
	"keelstone.example/keelstone/internal/certifier/check/kept"
	"keelstone.example/keelstone/internal/certifier/crew"
	"keelstone.example/keelstone/internal/certifier/repair"
	"keelstone.example/keelstone/internal/certifier/tenure"
	"keelstone.example/keelstone/internal/cluster/floors"
	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/consensus/fence"
	"keelstone.example/keelstone/internal/consensus/rosters"
	"keelstone.example/keelstone/internal/consensus/trust"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

const (
	tickEvery   = 50 * time.Millisecond
	statusEvery = 250 * time.Millisecond
)

// Config holds a certifier's settings. The zero Config is the default.
type Config struct {
	// Approved reports whether this certifier's operator agrees to hand over to
	// next at the end of that epoch. If it is nil, the roster's committee is approved.
	Approved func(epoch uint32, next proof.Committee) bool
	// Checkers lists those that its operator has approved. If it is nil, there are none.
	Checkers crew.Approved
	// Floors tells those two which approvals were withdrawn. If it is nil, the certifier only keeps its peers'.
	Floors *floors.Book
	Check  check.Config
	// Standing says whether the data is intact. If it is nil, it is.
	Standing Standing
	Tenure   tenure.Config
	Rosters  rosters.Config
	// Synced, if set, is told what StoredRound would now return after a power cut.
	Synced func(round uint64)
}

// Certifier is a running certifier. Its methods are called on the loop.
type Certifier struct {
	env      loop.Env
	cfg      Config
	registry *fence.Registry
	trust    *trust.Judge
	store    *store
	checker  *check.Checker
	crew     *crew.Crew
	tenure   *tenure.Tenure
	seat     *membership
	chain    *rosters.Seat
	repairs  *repair.Seat
	catchUp  catchUp
	recent   *kept.Rounds
	rations  rations
	lease    lease
	reach    reach
	offers   heldOffers

	secret   proof.Hash  // see seal
	brief    check.Brief // the checkers' latest
	wasStuck bool

	doubtedAtStart []uint16 // see saved

	latest    *chain.Round  // nil until a round after the genesis is known
	learnedAt time.Duration // when that came
	undecided []chain.Round // later ones, which wait for something to vouch for them
	settled   chain.Block   // the newest that is certified, or prepared in the promised ballot
	voter     ballot.Voter
	seated    bool              // its key is in the epoch's committee
	open      *ballot.Open      // proves the voter's promise; nil if no Open of it is known
	held      []*ballot.Prepare // of the promised ballot, by round: they wait for a parent
}

// Start loads the certifier's state and starts catching up from its peers.
func Start(env loop.Env, cfg Config) (*Certifier, error) {
	if cfg.Approved == nil {
		cfg.Approved = func(_ uint32, next proof.Committee) bool { return next == env.Roster().Committee() }
	}
	env.Loop, env.FS = withLies(env.Loop), disk.Guard(env.FS, env.Log)
	if cfg.Floors == nil {
		cfg.Floors = floors.Open(env)
	}
	if cfg.Standing == nil {
		cfg.Standing = new(trusted)
	}
	c := &Certifier{env: env, cfg: cfg, trust: trust.ForNode(env), offers: heldOffers{}, reach: reach{shardAt: map[uint16]time.Duration{}}}
	c.secret = env.Signer().Secret()
	var err error
	c.checker, err = check.Start(env, cfg.Check)
	if err == nil {
		c.recent, err = kept.OpenRounds(env)
	}
	if err != nil {
		return nil, err
	}
	c.crew = crew.Start(env, cfg.Checkers)
	c.startTenure()
	if err := c.startChain(); err != nil { // its file is made first: see StoredLatest
		return nil, err
	}
	if err := c.load(); err != nil {
		return nil, err
	}
	c.registry, err = fence.OpenRegistry(c.registryEnv())
	if err != nil {
		return nil, errors.Join(err, c.store.close())
	}
	c.registry.OnLapse(c.askAfresh)
	c.registry.OnlyWhile(c.seat.member)
	c.squarePromise()
	c.catchUp.nonce, c.catchUp.answers = env.Rand().Uint64(), loop.NewSpacer(inquireEvery/2)
	c.catchUp.marking = map[int][]uint16{}
	if c.seat.newcomer || len(c.doubtedAtStart) > 0 {
		c.registry.Doubt(c.catchUp.nonce)
	}
	if !c.seat.newcomer {
		c.registry.Confine(c.doubtedAtStart)
	}
	c.keepAsking()
	loop.Every(env, tickEvery, func() {
		c.tenure.Tick()
		c.reviewSeat()
		c.reviewSigner()
		c.cfg.Floors.Tick()
		c.crew.Tick()
		c.callCandidates()
		c.keepAsking()
	})
	loop.Every(env, statusEvery, func() {
		c.sendStatus()
		c.askSeats()
		c.registry.AskTails()
		c.boundDeadlines()
	})
	return c, nil
}

// Handle implements loop.Handler.
func (c *Certifier) Handle(from roster.Node, m any) {
	if c.store.closed || c.repairs.Handle(from, m) || c.chain.Handle(from, m) {
		return
	}
	taken := c.tenure.Handle(from, m) || c.tenure.Held() && c.registry.Handle(from, m) || c.lie(from, m)
	if taken {
		return
	}
	switch m := m.(type) {
	case *wire.Echo:
		if from.Role == roster.Aggregator {
			if c.reach.shardAt[from.Shard] = c.env.Elapsed(); c.seat.newcomer || c.stuck() {
				return // so that the leader chooses five other seats, and need call no reserve
			}
			answer := c.crew.Answer(from, m)
			answer.MarkSync = c.registry.SyncTime()
			if answer.Checker == c.env.Name {
				answer.Full, answer.StepSync = c.checker.Short(from.Shard), c.checker.SyncTime()
			}
			c.env.Send(from.Name, answer)
		}
	case *check.Report:
		c.crew.Handle(from, m)
	case *wire.Disconnected:
		c.crew.Handle(from, m)
		c.endLease(from)
	case *fence.Note:
		if c.tenure.InMajority() && c.seat.member() {
			c.registry.Hear(from, m)
		}
	case *ballot.Renew:
		c.onRenew(from, m)
	case *ballot.Open:
		c.onOpen(from, m)
	case *ballot.Prepare:
		c.onPrepare(from, m)
	case *ballot.Wait:
		c.onWait(from, m)
	case *wire.Offer:
		c.onOffer(from, m)
	case *ballot.Commit:
		c.onCommit(from, m)
	case *wire.Certified:
		if err := c.learnRound(&m.Round); errors.Is(err, proof.ErrUnknownEpoch) {
			c.askPeers()
		}
		c.askForAdmission()
	case *wire.LatestRequest:
		c.env.Send(from.Name, &wire.Latest{ID: m.ID, Round: c.latestRound(), Handovers: c.trust.Handovers()})
	case *wire.Poll:
		c.answerPoll(from, m)
	case *wire.Latest:
		c.onLatest(from, m)
	case *wire.RoundsRequest:
		c.recent.Serve(from, m)
	case *wire.Archived:
		c.recent.Hear(from, m)
		c.checker.Handle(from, m)
	case *floors.Note:
		c.cfg.Floors.TakeNote(from, m)
	case *Inquiry:
		c.onInquiry(from, m)
	case *Knowledge:
		c.onKnowledge(from, m)
	default:
		c.checker.Handle(from, m)
	}
}

// mayVote reports whether the certifier has caught up, holds its seat in the chain and in the committee, is that seat's only instance, and can sign.
func (c *Certifier) mayVote() bool {
	return c.catchUp.done && c.seated && c.seat.member() && c.tenure.Held() && !c.stuck()
}

func (c *Certifier) startTenure() {
	c.cfg.Tenure.Member = func() bool { return c.seat.member() }
	c.tenure = tenure.Start(c.env, c.cfg.Tenure, func() proof.Committee { return c.voter.Epoch.Committee }, func() {
		c.briefChecker()
		c.sendStatus()
	})
}

// Close stops answering and releases the files. All that was signed is already synced.
func (c *Certifier) Close() error { return errors.Join(c.registry.Close(), c.store.close()) }

// latestRound returns the newest certified round. Of the genesis, a certifier
// knows only the header.
func (c *Certifier) latestRound() chain.Round {
	if c.latest == nil {
		return chain.Round{Block: chain.Block{Header: c.env.Network.Genesis}}
	}
	return *c.latest
}

func (c *Certifier) enterEpoch() {
	c.voter = ballot.Voter{Epoch: ballot.CurrentEpoch(c.env.Network, c.trust.Handovers())}
	c.open, c.held, c.catchUp.promises = nil, nil, [proof.CommitteeSize]ballot.Promise{}
	self, _ := c.env.Roster().Node(c.env.Name)
	c.seated = c.voter.Epoch.Committee[self.Index] == c.env.PublicKey()
	c.briefChecker()
}

// briefChecker follows every change of the epoch, of readiness, or of the settled or the newest round.
func (c *Certifier) briefChecker() {
	brief := check.Brief{Epoch: c.voter.Epoch.Number, Attesting: c.mayVote(), Settled: c.settled.Header.Round, Cut: c.settled.Cut}
	brief.Certified = c.latestRound().Header.Round
	c.brief = brief
	c.briefOwnChecker()
	c.crew.Follow(brief, c.latestRound().Block)
}
