package sim

import (
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
)

const (
	// moveLimit is how long a leader that cannot serve may keep the lead from one that can.
	moveLimit = 3 * time.Second
	// mostMovesInACut leaves room for a first successor that turns out no better.
	mostMovesInACut = 2
)

// cut is a lasting loss of the links between one replica and some other nodes. All
// other links work, so a working quorum is left, and nothing excuses an expiry.
type cut struct {
	replica *machine
	from    map[string]bool // by name
	shards  []uint16        // when it began
}

// cutForLong draws such a cut, one way or both. It lasts past a spend's deadline.
func (r *run) cutForLong() {
	shard := oneOf(r.Rand(), r.rounds.latest().Cut...).Shard
	leader := r.leader(shard)
	if r.storm.cut != nil || leader == nil || r.rounds.number() < 2 || slices.ContainsFunc(r.replicas(shard), func(m *machine) bool { return !m.ready() }) {
		return
	}
	c := &cut{replica: either(r.Chance(0.8), leader, oneOf(r.Rand(), r.replicas(shard)...)), from: map[string]bool{}, shards: r.Roster.Shards()}
	if s := r.sequencer(); s != nil && s.id.Shard == shard && r.Chance(0.5) {
		c.replica = s
	}
	if r.Chance(0.2) {
		r.splitWhole(shard)
	}
	for range 1 + r.Rand().IntN(2) {
		group := oneOf(r.Rand(), r.Roster.Gateways(), r.Roster.Certifiers(), r.Roster.Attesters(), r.Roster.Servers(),
			r.Roster.Replicas(shard), r.Roster.Replicas(r.anyShard()), r.Roster.Replicas(slices.Max(r.Roster.Shards())))
		share, checkersOnly := oneOf(r.Rand(), 0.4, 0.7, 1, 1), r.Chance(0.7) && slices.ContainsFunc(group, isChecker)
		for _, n := range group {
			if r.Chance(share) && (!checkersOnly || isChecker(n)) {
				c.from[n.Name] = true
			}
		}
	}
	term := leader.life.status.Term
	way, d := oneOf(r.Rand(), "in", "out", "both-ways"), r.between(12*time.Second, 16*time.Second)
	r.injected("lasting-cut-"+way, c.replica, c.from, d)
	r.storm.cut = c
	r.meddle(d, func(p *simloop.Packet) {
		p.Drop = way != "in" && p.From == c.replica.Node && c.from[p.To.Name] || way != "out" && p.To == c.replica.Node && c.from[p.From.Name]
	})
	for at := moveLimit; at < d; at += time.Second {
		r.later(at, func() { r.checkLeader(c) })
	}
	r.later(d, func() { r.checkCutsEnd(c, term) })
	r.later(d+3*time.Second, func() { r.storm.cut = nil })
}

func isChecker(n roster.Node) bool { return n.Role == roster.Checker }

// splitWhole starts a split with no other fault, if one can start.
func (r *run) splitWhole(shard uint16) {
	now := r.rounds.latest().Cut
	span, _ := now.Of(shard)
	if len(now) < len(r.Roster.Shards()) || len(now) == maxShards || span.First == span.Last {
		return
	}
	r.injected("shard-split", shard)
	for _, id := range r.Split(shard, span.Last) {
		r.addMachine(id)
	}
}

// fromMost reports whether the cut parts its replica from most of a shard.
func (c *cut) fromMost(shard uint16) bool {
	replicas := c.replica.run.Roster.Replicas(shard)
	lost := slices.DeleteFunc(roster.Except(replicas, c.replica.Name), func(n roster.Node) bool { return !c.from[n.Name] })
	return 2*len(lost) > len(replicas)
}

// disables reports whether the cut keeps its replica from serving as leader.
func (c *cut) disables(r *run) bool {
	seats := 0
	for seat, voter := range r.Roster.Certifiers() {
		crew := r.crewOf(seat)
		if !c.from[voter.Name] && (len(crew) == 0 || slices.ContainsFunc(crew, func(k *checker) bool { return !c.from[k.Name] })) {
			seats++
		}
	}
	return c.from[r.gateway.node.Name] || seats < quorum || c.fromMost(c.replica.id.Shard)
}

func (r *run) checkLeader(c *cut) {
	if r.sequencer() == c.replica && slices.ContainsFunc(c.shards, c.fromMost) {
		r.failf("lead-stays", "%s cannot sequence without %v", c.replica, c.from)
	}
	if !c.disables(r) {
		return
	}
	r.saw("cuts-that-disable")
	if leader := r.leader(c.replica.id.Shard); leader == nil || leader == c.replica {
		r.failf("lead-stays", "%s cannot serve without %v, and the leader is %v", c.replica, c.from, leader)
	}
}

// checkCutsEnd takes the term in which the cut began.
func (r *run) checkCutsEnd(c *cut, term uint64) {
	if leader := r.leader(c.replica.id.Shard); leader != nil && leader.life.status.Term > term+mostMovesInACut {
		r.failf("lead-bounces", "one cut took shard %d from term %d to %d", c.replica.id.Shard, term, leader.life.status.Term)
	}
	if len(r.rounds.latest().Cut) < len(r.Roster.Shards()) {
		r.failf("split-hangs", "%s is cut off from %v", c.replica, c.from)
	}
}
