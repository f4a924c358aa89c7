// Package crew is a voter's dealings with its seat's checkers: it shares the shards
// among those that work, licenses them, and tells each replica where to send its slices.
// Nothing here is stored, and nothing here grows with the number of spends.
//
// Invariants:
//   - Only a key that the seat's own operator approved is licensed. The roster and the
//     checkers' reports can only leave one out.
//   - A licence ends about a minute after a round that is known to be certified.
package crew

import (
	"slices"
	"time"

	"keelstone.example/keelstone/internal/certifier/check"
	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/proof"
)

const briefEvery = 250 * time.Millisecond

// Approved returns the keys that the seat's operator has approved, by checker's name.
type Approved func() map[string]proof.PublicKey

// Crew is one seat's checkers. It lives on the voter's loop.
type Crew struct {
	env      loop.Env
	seat     int
	approved Approved

	listed  []roster.Node // the roster's checkers of this seat
	members []*member     // those of them that are approved; with none, the voter checks for itself

	brief     check.Brief // what all are told
	certified chain.Block
	nextBrief time.Duration
	posts     map[uint16]*post // by shard
	voter     licensed         // see LicenseVoter
}

// Start returns a crew that is presumed to be at work, so that a voter's restart
// moves no shard. approved may be nil.
func Start(env loop.Env, approved Approved) *Crew {
	self, _ := env.Roster().Node(env.Name)
	c := &Crew{env: env, seat: self.Seat(), approved: approved, posts: map[uint16]*post{}}
	c.muster()
	for _, m := range c.members {
		m.presumeSteady(env.Elapsed())
	}
	c.share(env.Elapsed())
	return c
}

// Follow takes the voter's word for its checkers, and the newest round that it has verified.
func (c *Crew) Follow(brief check.Brief, certified chain.Block) {
	c.brief, c.certified, c.nextBrief = brief, certified, 0
	c.review()
}

// Tick follows the roster, the approvals and the checkers' health.
func (c *Crew) Tick() {
	c.muster()
	c.review()
}

// Handle takes a message from one of the seat's checkers.
func (c *Crew) Handle(from roster.Node, message any) {
	m := c.member(from.Name)
	if m == nil {
		return
	}
	switch message := message.(type) {
	case *check.Report:
		if message.Key == m.key {
			m.noteReport(c.env.Elapsed())
			m.short, m.stalled, m.sync = message.Short, message.Stalled, message.Sync
		}
	case *wire.Disconnected:
		m.noteBreak()
		c.review()
	}
}

// Answer takes a replica's Echo, and returns it with the name of the node that checks its shard.
func (c *Crew) Answer(replica roster.Node, m *wire.Echo) *wire.Echo {
	answer, p := &wire.Echo{Sent: m.Sent}, c.postOf(replica.Shard)
	p.askedAt = c.env.Elapsed()
	if c.Empty() {
		answer.Checker = c.env.Name
		return answer
	}
	if p.checker != nil && p.checker.name == m.Laggard {
		c.takeComplaint(replica.Shard, m)
	}
	if p.checker != nil {
		answer.Checker, answer.Full = p.checker.name, slices.Contains(p.checker.short, replica.Shard)
		answer.StepSync = p.checker.sync
	}
	return answer
}

// Empty reports whether the seat has no checkers, so that its voter checks for itself.
func (c *Crew) Empty() bool { return len(c.members) == 0 }

// Works is false while the seat relies on checkers, and has none at work on a shard.
func (c *Crew) Works(shard uint16) bool {
	m := c.postOf(shard).checker
	return c.Empty() || m != nil && !slices.Contains(m.stalled, shard)
}

func (c *Crew) member(name string) *member {
	if i := slices.IndexFunc(c.members, func(m *member) bool { return m.name == name }); i >= 0 {
		return c.members[i]
	}
	return nil
}

// muster makes the members those checkers that are both in the roster and approved.
func (c *Crew) muster() {
	c.listed = c.env.Roster().ServingCheckers(c.seat)
	var keys map[string]proof.PublicKey
	if len(c.listed) > 0 && c.approved != nil {
		keys = c.approved()
	}
	var members []*member
	for _, n := range c.listed {
		key, ok := keys[n.Name]
		if !ok {
			continue
		}
		m := c.member(n.Name)
		if m == nil || m.key != key {
			m = &member{name: n.Name, key: key}
		}
		members = append(members, m)
	}
	c.members = members
}

// review shares the shards out again, and briefs the checkers if that is news, or due.
func (c *Crew) review() {
	now := c.env.Elapsed()
	moved := c.share(now)
	if moved > 0 {
		shardMoves.Add(float64(moved))
		c.env.Log.Info("gave shards to other checkers", "shards", moved)
	}
	c.measure(now)
	// A voter that is still catching up says nothing, and the licences that it gave before stand.
	if c.brief.Attesting && (moved > 0 || now >= c.nextBrief) {
		c.nextBrief = now + briefEvery
		for _, n := range c.listed {
			if brief := c.briefFor(c.member(n.Name)); brief != nil {
				c.env.Send(n.Name, brief)
			}
		}
	}
}

// briefFor licenses a member for its shards. m is nil for a checker that is not approved.
// It returns nil while the licence is being signed.
func (c *Crew) briefFor(m *member) *check.Brief {
	brief := c.brief
	brief.Certified = c.certified.Header.Round
	if m == nil {
		return &brief
	}
	terms := wire.Licence{Key: m.key}
	for _, span := range c.Cut() {
		p := c.postOf(span.Shard)
		if p.checker == m {
			terms.Subtrees.Add(span.First, span.Last)
			brief.Shards = append(brief.Shards, span.Shard)
		}
		if p.askedAt > 0 && c.env.Elapsed()-p.askedAt < check.ReplicaSilence/4 { // so a shard that dies is left out in time
			brief.Probing = append(brief.Probing, span.Shard)
		}
	}
	if brief.Licence = c.license(&m.licensed, brief, terms, c.briefNow); brief.Licence == nil {
		return nil
	}
	return &brief
}

func (c *Crew) briefNow() {
	c.nextBrief = 0
	c.review()
}
