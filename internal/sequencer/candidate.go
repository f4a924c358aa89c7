package sequencer

import (
	"cmp"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/consensus/fence"
	"keelstone.example/keelstone/internal/consensus/rounds"
	"keelstone.example/keelstone/proof"
)

// turnTime is how long each candidate has to take over before the next tries. It takes one and a half round trips and a sync.
const turnTime = 120 * time.Millisecond

// laggardsTurns is how many turns a candidate that is usually slow leaves to others.
const laggardsTurns = 3

// Host is the replica in which a Candidate runs. It needs no tree and no lead.
type Host interface {
	History
	// HeardOf is the newest round that the replica knows to be certified.
	HeardOf() uint64
	// Fit reports whether the replica has asked the seats for that, can build on Latest, and means to stay.
	Fit() bool
	// Outdated reports whether the network uses a roster that the replica cannot take, and which may name a new shard.
	Outdated() bool
	// OutOfRoom reports whether the replica's disk is too full for the next round.
	OutOfRoom() bool
	// Delay is how long the replica takes to get an answer from five seats. Two liars may have added doubt of that.
	Delay() (delay, doubt time.Duration)
	// UsualDelay is the same, on average over some seconds.
	UsualDelay() (delay, doubt time.Duration)
	// Logged returns the records that earlier releases left in shard 0's log, if the replica leads that shard.
	Logged() (records [][]byte, leads bool)
}

// Candidate is one replica's part in sequencing. It holds a copy of the record, and runs a Sequencer from when five
// seats have none until they have another. In a replica that the roster does not choose, nobody asks it for either.
type Candidate struct {
	env    loop.Env
	host   Host
	cfg    Config
	holder holder

	sequencer *Sequencer // nil unless it runs one
	defeats   int        // how often in a row it has stood in vain
	restUntil [complaints]time.Duration

	last     string // the sequencer that was last heard
	lastAt   time.Duration
	vacant   [proof.CommitteeSize]vacancy
	quickest time.Duration // see Write
	waiting  bool          // for its turn

	roster *roster.Roster
	names  []string // of that roster's candidates
}

// vacancy is a seat's last word that it has no sequencer.
type vacancy struct {
	term  uint64
	until time.Duration
}

// NewCandidate returns one that waits to be asked.
func NewCandidate(env loop.Env, host Host, cfg Config) *Candidate {
	c := &Candidate{env: env, host: host, cfg: cfg, lastAt: env.Elapsed()}
	c.holder = holder{env: env, settled: func() uint64 { return host.Latest().Certificate.Term }}
	if slices.Contains(c.all(), env.Name) {
		c.holder.whenLoaded(func() {}) // so that the file is there before the disk can fill
	}
	return c
}

// all names the roster's candidates.
func (c *Candidate) all() []string {
	if nodes := c.env.Roster(); nodes != c.roster {
		c.roster, c.names = nodes, names(nodes.Candidates())
	}
	return c.names
}

// born reports whether the replica's shard is known to exist. Until its split is certified it does not sequence,
// since a split can be called off, and nobody could then check what it had endorsed.
func (c *Candidate) born() bool {
	self, _ := c.env.Roster().Node(c.env.Name)
	_, split := c.env.Roster().Origin(self.Shard)
	_, certified := c.host.Latest().Cut.Of(self.Shard)
	return !split || certified
}

// Sequencing reports whether the replica has taken over, and three seats have lately said that no other has.
func (c *Candidate) Sequencing() bool {
	s := c.sequencer
	return s != nil && s.established && (s.lease.heard(c.env.Elapsed()) &^ s.lease.taken).Blocking()
}

// Leave hands the lease on, ahead of a clean shutdown. The host must no longer be Fit.
func (c *Candidate) Leave() {
	if c.sequencer != nil {
		c.sequencer.stepDown()
	}
}

// Handle takes a message, and reports whether it was only for the candidate.
func (c *Candidate) Handle(from roster.Node, m any) bool {
	switch m := m.(type) {
	case *ballot.Vacant:
		c.onVacant(from.Index, m)
	case *Read:
		c.holder.whenLoaded(func() { c.onRead(from.Name, m) })
	case *Write:
		c.holder.whenLoaded(func() { c.onWrite(from.Name, m) })
	case *wire.SeatRelay:
		if to, _ := c.env.Roster().Node(m.To); from.Name == m.From && to.Role == roster.Certifier {
			c.env.Send(m.To, m)
		}
	default:
		return c.sequencer != nil && c.sequencer.Handle(from, m)
	}
	return true
}

func (c *Candidate) onVacant(seat int, m *ballot.Vacant) {
	c.vacant[seat] = vacancy{m.Term, c.env.Elapsed() + ballot.LeaseTime}
	if c.waiting || !c.mayStand() {
		return
	}
	c.waiting = true
	c.env.After(c.turn(), func() {
		if c.waiting = false; c.mayStand() {
			c.stand()
		}
	})
}

func (c *Candidate) mayStand() bool {
	var seats ballot.Seats
	for seat, v := range c.vacant {
		if c.env.Elapsed() < v.until {
			seats.Add(seat)
		}
	}
	// An outdated sequencer holds up only a split, so it is better than none.
	needed := !c.host.Outdated() || c.env.Elapsed()-c.lastAt > rounds.PausedAfter(c.env.Network.RoundLength)
	return c.sequencer == nil && seats.Quorum() && c.fit() && needed && slices.Contains(c.all(), c.env.Name)
}

// fit allows for a few missing rounds. Their certificates may have died with the last sequencer, and only a new one can make them again.
func (c *Candidate) fit() bool {
	return c.born() && c.host.Fit() && c.host.Latest().Header.Round+ballot.MaxAncestors+1 >= c.host.HeardOf()
}

// turn is how long the candidate leaves to others. The order starts after the last sequencer, so one that has
// failed comes last. A slow candidate lets quicker ones pass, and chance parts those that have met in a duel.
func (c *Candidate) turn() time.Duration {
	all := c.all()
	place := (slices.Index(all, c.env.Name) - slices.Index(all, c.last) - 1 + len(all)) % len(all)
	if c.lagsBehind(c.quickest) {
		place += laggardsTurns
	}
	delay, doubt := c.host.Delay()
	chance := c.env.Rand().Int64N(1 + int64(min(c.defeats, 16))*int64(2*turnTime))
	return time.Duration(place)*turnTime + min(2*(delay-doubt), time.Second) + time.Duration(chance)
}

// lagsBehind reports whether the replica's usual delay is clearly above another's. Zero is unknown.
func (c *Candidate) lagsBehind(other time.Duration) bool {
	usual, doubt := c.host.UsualDelay()
	return other > 0 && usual-doubt > other+max(other/4, usuallySlower)
}

func (c *Candidate) stand() {
	promised := fence.Vouched(c.vacant, func(a, b vacancy) int { return cmp.Compare(a.term, b.term) }).term
	term := max(promised, c.holder.Promise.Ballot.Term, c.host.Latest().Certificate.Term) + 1
	c.heardFrom(c.env.Name)
	c.env.Log.Info("standing as sequencer", "term", term, "round", c.host.Latest().Header.Round)
	c.sequencer = start(c.env, c.host, c, term, c.cfg)
}

func (c *Candidate) ended(s *Sequencer) {
	c.sequencer = nil
	if c.defeats++; s.established {
		c.defeats = 0
	}
	c.measure()
}

func (c *Candidate) measure() {
	if c.Sequencing() {
		sequencing.Set(1)
	} else {
		sequencing.Set(0)
	}
}

// heardFrom notes that a sequencer is at work, so what the seats said before is out of date.
func (c *Candidate) heardFrom(sequencer string) {
	c.last, c.lastAt, c.vacant = sequencer, c.env.Elapsed(), [proof.CommitteeSize]vacancy{}
}

// maySequence allows for a sequencer that a new roster has dropped, until another takes over.
func (c *Candidate) maySequence(name string) bool {
	return name == c.last || name == roster.OperatorName || slices.Contains(c.all(), name)
}

func (c *Candidate) onRead(from string, m *Read) {
	if !c.maySequence(from) || !c.holder.promise(from, m.Bid) {
		return
	}
	c.heardFrom(from)
	found := &Found{Bid: m.Bid, Record: c.holder.Record}
	if latest := c.host.Latest(); !latest.Thin() {
		known := progress{network: c.env.Network}
		if known.catchUp(c.host); latest.Header.Round > m.Round {
			found.Later = known.recent
		}
		if m.Logged {
			found.Logged = c.readLog(known)
		}
	}
	c.holder.whenSynced(func() { c.env.Send(from, found) })
}

// readLog makes one record of those that an earlier release logged. It returns nil unless the replica leads shard 0.
func (c *Candidate) readLog(p progress) *Record {
	entries, leads := c.host.Logged()
	if !leads {
		return nil
	}
	for _, entry := range entries {
		r, err := parseLogged(entry)
		if err = cmp.Or(err, p.absorb(r, c.host.Learn)); err != nil {
			c.env.Log.Warn("passing over a record in the log", "error", err)
		}
	}
	return &Record{Prepared: p.best, Certified: p.recent}
}

func (c *Candidate) onWrite(from string, m *Write) {
	if c.host.OutOfRoom() { // rounds that the holders cannot store would only use up deadlines
		return
	}
	// A seat may have promised this replica's own ballot and then lost its data. No holder has heard of that ballot yet.
	outbidding := c.sequencer != nil && c.sequencer.ballot.Compare(m.Ballot) > 0
	if m.Record.Prepared == nil || outbidding || !c.maySequence(from) || !c.holder.promise(from, m.Bid) || !c.holder.keep(m.Record) {
		return
	}
	c.last, c.lastAt = from, c.env.Elapsed()
	c.quickest = m.Quickest
	c.holder.whenSynced(func() {
		delay, _ := c.host.Delay()
		usual, _ := c.host.UsualDelay()
		c.env.Send(from, &Written{Bid: m.Bid, Serial: m.Record.Serial, Fit: c.fit() && !c.host.Outdated(), Delay: delay, UsualDelay: usual})
	})
}
