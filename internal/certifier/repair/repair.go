// Package repair is a seat's part in replacing replicas with no operator: it gathers evidence, judges each step of
// the roster by that, and takes its turn at running the planner.
//
// A seat believes only what it has heard itself since it started, and stores none of it. It agrees:
//
//	to add a learner    if the operator has asked for that place, or its holder has been silent for RepairAfter
//	to close the place  if that is still so, the learner keeps up, and the shard can do without the holder
//	to promote it       if the learner, and a replica that stays, hold a mark that the seat had after the place was closed
//
// From the moment that a seat installs a closing, it notes no mark that rests on the holder. Five seats noted each entry
// that the holder may alone have, and five must agree to the promotion. One honest seat is among both, and its mark covers
// that entry. So no accepted spend is given up, however long after its judgement the promotion is chosen. The word of a replica
// that stays is needed because a spare's key may be stolen. journal/unattended-repair.md has the drafts that failed.
package repair

import (
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/planner"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/fence"
	"keelstone.example/keelstone/internal/crypto/chain"
)

const (
	tickEvery = 250 * time.Millisecond
	// turnTime is how long a seat leaves a step to each seat before it. A step takes nine message delays.
	turnTime = time.Second
)

// Config is what the package needs of its certifier.
type Config struct {
	// Mark returns the seat's highest mark of a shard, and false unless it knows of every one that it has ever noted.
	Mark func(shard uint16) (fence.Mark, bool)
	// Latest returns the newest certified round.
	Latest func() chain.Block
	// Submit asks the chain for a step.
	Submit func(roster.Request)
}

// Seat lives on the certifier's loop.
type Seat struct {
	env      loop.Env
	cfg      Config
	roster   *roster.Roster // that the evidence is for
	presence presence
	spares   spares
	copies   map[uint16]*copying // of each shard that has a learner
	due      map[uint16]dueStep

	startedAt time.Duration
	report    wire.Repairs
	reviewed  *roster.Roster
	reviewAt  time.Duration
}

// dueStep is what the planner has lately wanted for a shard.
type dueStep struct {
	do    roster.Action
	index uint8
	since time.Duration
}

// Start begins to listen. The certifier must show it every message.
func Start(env loop.Env, cfg Config) *Seat {
	s := &Seat{env: env, cfg: cfg, presence: newPresence(env), spares: newSpares(env), startedAt: env.Elapsed()}
	s.follow()
	loop.Every(env, tickEvery, s.tick)
	return s
}

// Handle notes that a peer is alive, and reports whether the message was for this package alone.
func (s *Seat) Handle(from roster.Node, m any) bool {
	if _, hint := m.(*wire.Disconnected); hint {
		return false
	}
	s.follow()
	s.presence.note(from)
	switch m := m.(type) {
	case *wire.MachineReport:
		s.spares.take(from, m)
	case *wire.Holding:
		if c := s.copies[from.Shard]; c != nil {
			c.take(from, m)
		}
	default:
		return false
	}
	return true
}

// follow brings the evidence into line with the roster.
func (s *Seat) follow() {
	was, is := s.roster, s.env.Roster()
	if was == is {
		return
	}
	for shard, c := range s.copies {
		for _, l := range was.LearnersOf(shard) {
			switch now, kept := is.ByKey(l.Key); {
			case !kept && s.isStuck(c, l):
				s.env.Log.Warn("a learner has failed, and is given up", "learner", l.Name, "machine", l.On)
				s.spares.noteFailure(l.On)
			case now.Role == roster.Aggregator && !was.Planned(shard, l.Index):
				s.env.Log.Warn("a spare has taken a silent replica's place", "replica", now.Name, "machine", l.On)
				repaired.Inc()
			}
		}
	}
	s.roster = is
	s.presence.follow(is)
	s.spares.follow(is)
	copies := map[uint16]*copying{}
	for _, l := range is.Learners() {
		if copies[l.Shard] == nil {
			copies[l.Shard] = s.copies[l.Shard].under(s.env, is, l.Shard)
		}
	}
	s.copies = copies
}

func (s *Seat) tick() {
	s.follow()
	s.presence.tick()
	s.spares.tick()
	for _, shard := range s.roster.Shards() {
		if c := s.copies[shard]; c != nil {
			mark, known := s.cfg.Mark(shard)
			c.tick(mark, known, s.wanted)
		}
	}
	s.plan()
	s.review()
}

// plan asks for the planner's steps. Every seat works them out, so none is needed for that, and it goes on while rounds are paused.
// The first seat that is up asks at once, and each other only if the step is still due after those before it have had their turns.
func (s *Seat) plan() {
	now, due := s.env.Elapsed(), map[uint16]dueStep{}
	for _, step := range planner.Plan(s.roster, s.cfg.Latest().Cut, observer{s}) {
		d := s.due[step.Shard]
		if d.do != step.Do || d.index != step.Index {
			d = dueStep{step.Do, step.Index, now}
		}
		if step.Do == roster.Close || step.Do == roster.Promote {
			s.copies[step.Shard].noteUntaken(step)
		}
		if due[step.Shard] = d; now-d.since >= time.Duration(s.presence.seatsBefore())*turnTime {
			s.cfg.Submit(s.env.View().Ask(step))
		}
	}
	s.due = due
}

// observer is the seat's evidence, as the planner asks for it.
type observer struct{ s *Seat }

func (o observer) Silent(replica roster.Node) bool { return o.s.presence.silent(replica) }
func (o observer) Heard(replica roster.Node) bool  { return o.s.atWork(replica) }
func (o observer) Ready(learner roster.Node) bool  { return o.s.awaits(learner) == nil }

func (o observer) Stuck(learner roster.Node) bool {
	c := o.s.copies[learner.Shard]
	if learner.Closing {
		return c.closedTooLong(learner)
	}
	return o.s.isStuck(c, learner)
}

// Offer passes over a machine whose last learner failed, if another is fit for the place.
func (o observer) Offer(m roster.Machine, shard uint16, index int) (roster.Offer, bool) {
	s := o.s
	if failedAt, failed := s.spares.failedAt[m.Name]; failed {
		for _, other := range s.fitSpares(shard, index) {
			if s.spares.failedAt[other.Name] < failedAt {
				return roster.Offer{}, false
			}
		}
	}
	return s.spares.offer(m, s.bytesOf(shard))
}
