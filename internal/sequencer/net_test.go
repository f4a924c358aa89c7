package sequencer

import (
	"flag"
	"os"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/certifier"
	"keelstone.example/keelstone/internal/certifier/check"
	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/shardtest"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/proof"
)

var logFlag = flag.Bool("log", false, "print the nodes' logs")

// net is a simulated network of real certifiers and real candidates, with
// stand-ins for the shards. All times are simulated.
type net struct {
	*simloop.World
	t        *testing.T
	cfg      Config
	verifier *proof.Verifier
	approve  func(seat int, next proof.Committee) bool

	seats      [roster.Seats]shardtest.SeatData
	shards     []*shard
	leader     *simloop.Node // the sequencer's, which shard 0's stand-in shares
	sequencer  *Sequencer
	hidden     int // how many of the newest rounds no replica that starts has heard of
	turns      int // of elect
	candidates map[string]*Candidate
	fit        bool                     // candidates stand by themselves
	delays     map[string]time.Duration // of their hosts
	usual      map[string]time.Duration // the same, on average
	logged     [][]byte                 // in shard 0, by an earlier release
	lag        func() int               // how many of the newest rounds a new sequencer has not heard of

	rounds    []chain.Round // every one announced; the genesis is first
	certified []time.Duration
	closed    map[uint64]time.Duration // when each round last closed
	hook      func(*simloop.Packet)
}

func newNet(t *testing.T, seed uint64, shards int, cfg Config, shape ...func(*simloop.Options)) *net {
	n := newCommittee(t, seed, shards, cfg, shape...)
	n.elect()
	return n
}

// newCommittee returns a net in which nobody sequences yet.
func newCommittee(t *testing.T, seed uint64, shards int, cfg Config, shape ...func(*simloop.Options)) *net {
	options := simloop.Options{Shards: shards}
	for _, f := range shape {
		f(&options)
	}
	if *logFlag {
		options.Log = os.Stderr
	}
	n := &net{World: simloop.New(seed, options), t: t, cfg: cfg, candidates: map[string]*Candidate{}, closed: map[uint64]time.Duration{}}
	n.verifier = proof.NewVerifier(n.Network)
	n.rounds, n.certified = []chain.Round{{Block: n.Genesis}}, []time.Duration{0}
	n.Latency, n.JobTime = simloop.Span{Min: time.Millisecond, Max: 2 * time.Millisecond}, simloop.Span{Max: time.Millisecond}
	n.Hook, n.lag = n.watch, func() int { return n.Rand().IntN(3) }
	for _, c := range n.Roster.Certifiers() {
		n.Add(c.Name, func(env loop.Env) (loop.Handler, error) {
			return certifier.Start(env, certifier.Config{Standing: &n.seats[c.Index], Check: check.Config{Workers: 2}, Approved: func(_ uint32, next proof.Committee) bool {
				return n.approve == nil || n.approve(c.Index, next)
			}})
		})
	}
	for range shards {
		n.addShard()
	}
	for _, replica := range n.Roster.Aggregators() {
		if n.Node(replica.Name) == nil {
			n.Add(replica.Name, n.boot(n.shards[replica.Shard]))
		}
	}
	n.Run(300 * time.Millisecond) // the certifiers find each other
	return n
}

func (n *net) certifier(seat int) *simloop.Node { return n.Node(roster.CertifierName(seat)) }

// watch sees every message. It holds each announced round to the promises.
func (n *net) watch(p *simloop.Packet) {
	if m, ok := p.Message.(*wire.Certified); ok {
		n.announced(m.Round)
	}
	if n.hook != nil {
		n.hook(p)
	}
}

func (n *net) announced(round chain.Round) {
	number := round.Header.Round
	if number < uint64(len(n.rounds)) {
		if round.Header != n.rounds[number].Header {
			n.t.Fatalf("round %d has two headers", number)
		}
		return
	}
	if err := round.Verify(n.verifier); err != nil {
		n.t.Fatal(err)
	}
	if err := round.CheckChild(n.latest().Block); err != nil {
		n.t.Fatalf("history has a hole: %v", err)
	}
	n.rounds, n.certified = append(n.rounds, round), append(n.certified, n.Elapsed())
}

func (n *net) latest() chain.Round { return n.rounds[len(n.rounds)-1] }
func (n *net) round() uint64       { return n.latest().Header.Round }

// elect restarts the sequencer's process, and has the next replica of shard 0 stand.
func (n *net) elect() {
	if n.leader != nil {
		n.leader.Restart()
		n.Run(n.Latency.Max) // for the seats to see that
	}
	n.turns++
	n.leader = n.Node(roster.AggregatorName(0, n.turns%3))
	c := n.candidates[n.leader.Name]
	c.host.(*fakeHost).known = n.rounds[max(len(n.rounds)-1-n.lag(), 0)]
	for seat := range c.vacant { // as the seats would say
		if c.vacant[seat].term = uint64(n.turns - 1); n.sequencer != nil {
			c.vacant[seat].term = n.sequencer.ballot.Term
		}
	}
	c.stand()
	n.sequencer, n.shards[0].env = c.sequencer, n.leader.Env
}

// fakeHost is a replica with no shard.
type fakeHost struct {
	n        *net
	env      loop.Env
	known    chain.Round
	outdated bool
}

func (h *fakeHost) Latest() chain.Round                      { return h.known }
func (h *fakeHost) Handovers() []proof.Handover              { return h.n.verifier.Handovers() }
func (h *fakeHost) Round(number uint64) (chain.Round, error) { return h.n.rounds[number], nil }
func (h *fakeHost) Learn(round chain.Round) {
	h.learn(round)
}
func (h *fakeHost) HeardOf() uint64                     { return h.known.Header.Round }
func (h *fakeHost) OutOfRoom() bool                     { return false }
func (h *fakeHost) Fit() bool                           { return h.n.fit }
func (h *fakeHost) Outdated() bool                      { return h.outdated }
func (h *fakeHost) Delay() (delay, doubt time.Duration) { return h.n.delays[h.env.Name], 0 }
func (h *fakeHost) Logged() ([][]byte, bool)            { return h.n.logged, h.env.Name == h.n.shards[0].env.Name }

func (h *fakeHost) UsualDelay() (delay, doubt time.Duration) { return h.n.usual[h.env.Name], 0 }

func (h *fakeHost) learn(round chain.Round) {
	if number := round.Header.Round; number > h.known.Header.Round && number <= h.n.round() {
		h.known = h.n.rounds[number]
	}
}

// boot starts a replica, which may be the one that s stands in on.
func (n *net) boot(s *shard) simloop.Boot {
	return func(env loop.Env) (loop.Handler, error) {
		host := &fakeHost{n: n, env: env, known: n.rounds[len(n.rounds)-1-n.hidden]}
		c := NewCandidate(env, host, n.cfg)
		if n.candidates[env.Name] = c; s.id > 0 && env.Name == roster.AggregatorName(s.id, 0) {
			s.env = env
		}
		loop.Every(env, 1500*time.Millisecond, func() {
			if s := c.sequencer; s != nil && !s.stopped {
				loop.Broadcast(env, n.Roster.Certifiers(), new(wire.LatestRequest))
			}
		})
		return simloop.HandlerFunc(func(from roster.Node, m any) {
			switch m := m.(type) {
			case *wire.Certified:
				host.learn(m.Round)
			case *wire.Latest:
				host.learn(m.Round)
			case *wire.Probe:
				env.Send(from.Name, &wire.ProbeAnswer{})
			}
			if !c.Handle(from, m) && s.env.Name == env.Name {
				s.Handle(from, m)
			}
		}), nil
	}
}

// wantRounds runs until count more rounds are certified.
func (n *net) wantRounds(count uint64, within time.Duration) {
	n.t.Helper()
	target := n.round() + count
	if !n.RunUntil(within, func() bool { return n.round() >= target }) {
		n.t.Fatalf("after %v the latest round is %d, want %d (%v)", within, n.round(), target, n.Err())
	}
}

func (n *net) wantPause(d time.Duration) {
	n.t.Helper()
	before := n.round()
	n.Run(d)
	if n.round() != before {
		n.t.Fatalf("rounds went on from %d to %d", before, n.round())
	}
}

// wantAllIn stops the load, and runs until every logged spend is in the tree.
func (n *net) wantAllIn(within time.Duration) {
	n.t.Helper()
	var logged uint64
	for _, s := range n.shards {
		s.loaded = false
		logged += uint64(len(s.log) * entrySpends)
	}
	if !n.RunUntil(within, func() bool { return n.latest().Header.Leaves == logged }) || logged == 0 {
		n.t.Fatalf("round %d has %d leaves, want %d (%v)", n.round(), n.latest().Header.Leaves, logged, n.Err())
	}
}

// wait is how long a round took from its close to its certificate.
func (n *net) wait(round uint64) time.Duration { return n.certified[round] - n.closed[round] }

// includes reports whether a round moved a shard's cut.
func (n *net) includes(round uint64, shard uint16) bool {
	now, _ := n.rounds[round].Cut.Of(shard)
	before, _ := n.rounds[round-1].Cut.Of(shard)
	return now.Index > before.Index
}

// untilSent runs until a message of type T is sent, and returns it.
func untilSent[T any](n *net) (sent *T) {
	n.t.Helper()
	previous := n.hook
	n.hook = func(p *simloop.Packet) {
		if m, ok := p.Message.(*T); ok && sent == nil {
			sent = m
		}
		if previous != nil {
			previous(p)
		}
	}
	if !n.RunUntil(10*time.Second, func() bool { return sent != nil }) {
		n.t.Fatalf("no %T was sent", sent)
	}
	n.hook = previous
	return sent
}

// drop is a hook that loses every message of type T.
func drop[T any](p *simloop.Packet) {
	if _, ok := p.Message.(*T); ok {
		p.Drop = true
	}
}

func (n *net) untilClosed() {
	for !untilSent[wire.Agenda](n).Closed {
		continue
	}
}
