package repair

import (
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/fence"
)

const (
	// reachTime is how long a node is asked about one mark. Marks move on, and one that few seats noted may be replaced.
	reachTime = 3 * time.Second
	// freshFor is how long after the seat had a mark it counts that a node holds that.
	freshFor = reachTime + 2*time.Second
	// longestClosed bounds the time for which a shard is a replica short. A promotion usually takes under a second.
	longestClosed = 15 * time.Second
)

// copying is the evidence about one shard that has learners. What it knows of marks
// is from after the last change to the shard's nodes, and so from after any closing.
type copying struct {
	env     loop.Env
	roster  *roster.Roster
	shard   uint16
	members []*member // its replicas, and then its learners
	// since is the roster's version at that change, and lasted how long the seat has asked since then.
	since  uint64
	lasted time.Duration
}

// member is one replica or learner.
type member struct {
	roster.Node
	query   wire.MarkQuery // that it has yet to answer with yes; Serial is zero if there is none
	takenAt time.Duration  // when that mark was the seat's
	said    wire.Holding
	// heldAt is when the seat had the last mark that the member has held together with its tree. It is zero if there is none.
	heldAt time.Duration

	// These are a learner's, and last as long as its key.
	lagged   time.Duration // while a replica had the marks to give it, its place's holder was heard, or its step was not taken
	reopened int
}

func sameNode(a, b roster.Node) bool { return a.Name == b.Name && a.Key.Equal(b.Key) }

// under returns the evidence that holds under another roster. c may be nil.
func (c *copying) under(env loop.Env, r *roster.Roster, shard uint16) *copying {
	nodes := slices.Concat(r.Replicas(shard), r.LearnersOf(shard))
	unchanged := func(m *member, n roster.Node) bool { return sameNode(m.Node, n) && m.Closing == n.Closing }
	// A seat that has skipped a version cannot tell whether the place was open in it.
	if c != nil && r.Version <= c.roster.Version+1 && slices.EqualFunc(c.members, nodes, unchanged) {
		c.roster = r
		return c
	}
	next := &copying{env: env, roster: r, shard: shard, since: r.Version}
	for _, n := range nodes {
		m := &member{Node: n}
		if old := c.member(n); old != nil {
			if m.lagged, m.reopened = old.lagged, old.reopened; old.Closing && !n.Closing {
				m.reopened++
			}
		}
		next.members = append(next.members, m)
	}
	return next
}

func (c *copying) member(n roster.Node) *member {
	if c != nil {
		if i := slices.IndexFunc(c.members, func(m *member) bool { return sameNode(m.Node, n) }); i >= 0 {
			return c.members[i]
		}
	}
	return nil
}

// tick asks every member about a mark. A seat that is unsure of its marks asks nothing, and forgets the answers.
func (c *copying) tick(mark fence.Mark, known bool, wanted func(shard uint16, index int) bool) {
	now, supplied := c.env.Elapsed(), len(c.sound(-1)) > 0
	for _, m := range c.members {
		if !known {
			m.query, m.heldAt = wire.MarkQuery{}, 0
			continue
		}
		if m.query.Serial == 0 || now-m.takenAt >= reachTime {
			m.query, m.takenAt = wire.MarkQuery{Serial: c.env.Rand().Uint64() | 1, At: mark.Position(), Link: mark.Link}, now
		}
		c.env.Send(m.Name, new(m.query))
		if supplied && !c.holds(m) || !wanted(m.Shard, m.Index) {
			m.lagged += tickEvery
		}
	}
	c.lasted += tickEvery
}

// noteUntaken counts a tick against learners that are ready for a step. If three seats do not find
// them so, the step never comes, and without this the other four would never agree to try another machine.
func (c *copying) noteUntaken(step roster.Step) {
	learner, _ := c.roster.Learner(step.Shard, int(step.Index))
	for _, l := range c.roster.Promoted(learner) {
		c.member(l).lagged += tickEvery
	}
}

func (c *copying) take(from roster.Node, answer *wire.Holding) {
	m := c.member(from)
	if m == nil || answer.Serial != m.query.Serial || answer.Serial == 0 {
		return
	}
	switch m.said = *answer; {
	case !answer.Tree:
		m.heldAt = 0
	case answer.Mark:
		m.heldAt, m.query = m.takenAt, wire.MarkQuery{}
	}
}

func (c *copying) holds(m *member) bool {
	return m != nil && m.heldAt != 0 && c.env.Elapsed()-m.heldAt < freshFor
}

func (c *copying) replicas() []*member { return c.members[:len(c.roster.Replicas(c.shard))] }

// sound lists the replicas that hold the seat's mark and the tree, but for one place.
func (c *copying) sound(without int) []*member {
	return slices.DeleteFunc(slices.Clone(c.replicas()), func(m *member) bool { return m.Index == without || !c.holds(m) })
}

// closedTooLong allows for a wait until the replicas are forewarned, if that is all that is missing.
func (c *copying) closedTooLong(learner roster.Node) bool {
	if c.holds(c.member(learner)) && !c.forewarned(learner.Index) {
		return false
	}
	return c.lasted >= longestClosed
}

// keepsUnarchived reports whether a replica that stays has the log back to where the archive ends, or to where
// the leaver's own log starts. A learner gets the leaves, but not the signed spends from before its tree.
func (c *copying) keepsUnarchived(leaver int) bool {
	needed := c.replicas()[leaver].said.First
	for _, m := range c.replicas() {
		needed = max(needed, m.said.Archived+1)
	}
	return slices.ContainsFunc(c.sound(leaver), func(m *member) bool { return m.said.First != 0 && m.said.First <= needed })
}

// gossipTime is allowed for a roster to reach a replica through any node that hears it.
const gossipTime = 5 * time.Second

// forewarned reports whether no majority of the replicas can still be going by an earlier roster. A newcomer could otherwise help
// to elect a leader while those followed another, which would go on denying spends. One that is cut off stops that after the silence.
func (c *copying) forewarned(leaver int) bool {
	unaware := 0
	for _, m := range c.replicas() {
		if m.Index == leaver || m.said.Roster < c.since {
			unaware++
		}
	}
	return unaware <= len(c.replicas())/2 || c.lasted >= c.warningTime()
}

func (c *copying) warningTime() time.Duration {
	return gossipTime + fence.Silence(c.env.Network.RoundLength)
}
