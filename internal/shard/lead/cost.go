package lead

import "time"

// A cost is a time, so that a slow disk and a cut link can be compared. What is not a
// delay is given one that ranks it: each is worse than any likely sum of those above it.
const (
	peerCost    = 250 * time.Millisecond // a gateway, or a replica of its own shard, is out of reach
	lateCost    = 400 * time.Millisecond // the least delay of a leader whose work stays late
	unreadyCost = 3 * time.Second        // the leader cannot start to work
	splitCost   = 10 * time.Second       // a split cannot end
	shardCost   = time.Minute            // a shard's clients are not served
	behindCost  = 2 * time.Minute        // a follower has not caught up
	seatsCost   = 3 * time.Hour          // it can have nothing marked or attested
	unfitCost   = 24 * time.Hour         // any follower that may lead is better
)

// Condition is what a replica measures of itself at each pulse.
type Condition struct {
	Delay  time.Duration // to sync, and to reach five seats
	Doubt  time.Duration // how much of that two lying seats may have added
	Pauses time.Duration // how much of it is for jitter
	Full   bool          // it has no room on its disk or in memory
	// Unable says why it cannot do a leader's work, if it has room for that.
	Unable string
	// A leader counts the nodes that it has lost, and a follower those that are only
	// quiet. So a node that stops is missed by the followers first.
	Lost, Quiet Gaps
}

// Hindrance says why the replica could serve none of its shard's clients, if that is so.
func (c Condition) Hindrance() string {
	switch {
	case c.Unable != "":
		return c.Unable
	case c.Full:
		return "it is short of disk or memory"
	case c.Lost.Seats:
		return "it reaches fewer than five seats"
	case c.Lost.AllGateways:
		return "it reaches no gateway"
	}
	return ""
}

// Cost is how badly a replica would serve.
type Cost struct {
	lack  time.Duration // for what it certainly cannot do
	delay time.Duration // for all else
	doubt time.Duration // how much of the delay may come of liars, or of leading itself
	timed time.Duration // how much of it was measured, and so explains late work
}

func (c Cost) total() time.Duration { return c.lack + c.delay }

func (c *Cost) addDoubtful(d time.Duration) { c.delay, c.doubt = c.delay+d, c.doubt+d }

func (c Condition) cost(g Gaps) Cost {
	cost := Cost{
		lack:  time.Duration(g.Children) * splitCost,
		delay: c.Delay + time.Duration(g.Gateways)*peerCost,
		timed: c.Delay,
		doubt: c.Doubt + time.Duration(min(g.Gateways, 1))*peerCost, // one gateway may lie
	}
	if c.Full || c.Unable != "" || g.AllGateways {
		cost.lack += shardCost
	}
	if g.Seats {
		cost.lack += seatsCost
	}
	// The replica that could serve may be a peer that this one is cut off from. It
	// catches up only under a leader that reaches it.
	if cost.total() >= shardCost {
		cost.delay += time.Duration(g.Peers) * peerCost
	}
	return cost
}
