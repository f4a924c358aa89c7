package certifier

import (
	"slices"
	"strings"
	"time"

	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/proof"
)

// A seat on doubtful data may have voted for a lock that none of the peers that it has merged had yet, and that vote can still
// make a quorum. The sequencer's record makes up for that in a ballot, and fence/forgotten.go does for marks and grants.
// Nothing does in a confirmation, or when the seat is counted by a peer. So both wait until it has a lock that is recorded.
//
// To see a round go by is not enough: a liar can pass on an old one, and a deposed sequencer's requests can all be late.
// So the seat's replies carry a nonce, and a request for a commit vote repeats the one that the sequencer had before it
// recorded that round. If that is this process's, the sequencer has led since it began, and had every round that was certified before.

// awaitedFor is how long a seat remembers whom a sequencer awaits. It outlasts a change of ballot or of sequencer.
const awaitedFor = 5 * time.Second

// rejoining follows a certifier from its start to such a lock.
type rejoining struct {
	// locked is the highest header that it has locked since, and recorded the first that came with its nonce.
	locked   ballot.Rank
	recorded *ballot.Rank
	done     bool

	awaited      []string // see ballot.Renew
	awaitedUntil time.Duration
}

func (r *rejoining) noteLock(rank ballot.Rank) {
	if rank.Compare(r.locked) > 0 {
		r.locked = rank
	}
	r.review()
}

func (r *rejoining) noteRecord(rank ballot.Rank) {
	if r.recorded == nil {
		r.recorded = &rank
	}
	r.review()
}

// review allows for either order, since a seat with a slow disk is asked to commit before its own lock is synced.
func (r *rejoining) review() {
	r.done = r.done || r.recorded != nil && r.locked.Compare(*r.recorded) >= 0
}

// Recovered reports whether the folder has made up for what it may have lost, so that its data may be called intact.
func (c *Certifier) Recovered() bool {
	return (c.intact() || c.rejoining.done && c.registry.Recovered() && c.storedItsDoubt()) && c.tenure.KnowsEveryMove()
}

// storedItsDoubt reports whether a restart on intact data would still doubt the same shards. The next vote stores them.
func (c *Certifier) storedItsDoubt() bool {
	return !slices.ContainsFunc(c.registry.Confined(), func(shard uint16) bool { return !slices.Contains(c.store.doubted, shard) })
}

// Awaited names the replicas that must be heard because this seat's data is doubtful: by the seat
// before it serves their shard or grants a lease, or by the sequencer before it counts on the seat.
func (c *Certifier) Awaited() []string {
	names := append(c.registry.Awaited(), c.tenure.Awaited()...)
	if !c.knowsTheReplicas() || c.registry.LacksPeers() || !c.knowsItsLock() && c.paused() {
		names = append(names, c.unheard()...)
		if c.env.Elapsed() < c.rejoining.awaitedUntil {
			names = append(names, c.rejoining.awaited...)
		}
	}
	slices.Sort(names)
	return slices.DeleteFunc(slices.Compact(names), func(name string) bool { return name == c.env.Name })
}

// blocked explains a wait that no word ends, as its replicas are running.
func (c *Certifier) blocked() string {
	if !c.catchUp.done {
		return ""
	}
	names := c.registry.Blocking()
	if names == nil {
		return ""
	}
	return "this certifier's data was restored or copied, so it waits for " + strings.Join(names, ", ") + ", which runs and may have " +
		"the only copy of an accepted spend: let it start, and reach the other replicas. To give up such spends, stop it"
}

// reviewDoubt ends the registry's doubt once five intact peers have answered. They include an honest one of any five that signed something.
// A new network has none. The operator's word is about rounds, and gives up only the accepted spends of the replicas that it names.
func (c *Certifier) reviewDoubt() {
	var waived []string
	if c.cfg.Standing != nil {
		waived = c.cfg.Standing.Waived()
	}
	switch {
	case len(c.registry.Confined()) > 0: // its peers may have become intact on the same word
	case c.catchUp.intact.Quorum() && !c.intact() && len(c.catchUp.doubted) > 0:
		c.registry.Confine(c.catchUp.doubted)
	case c.catchUp.intact.Len() >= proof.Quorum || c.intact() || c.excused() && len(waived) == 0:
		c.registry.EndDoubt()
	case c.excused():
		c.registry.Confine(c.env.Roster().Shards())
	}
	c.registry.GoWithout(waived, c.Tally().Intact < IntactNeeded)
}

// knowsItsLock reports whether the certifier's lock is at least as high as any that its seat has voted for.
func (c *Certifier) knowsItsLock() bool { return c.intact() || c.excused() || c.rejoining.done }

// restsOnTheWord reports whether it knows that only from its operator, who cannot see a last round that survives
// only in the sequencer's record. A ballot finds that round, but a confirmation would deny it.
func (c *Certifier) restsOnTheWord() bool {
	return !c.intact() && !c.rejoining.done && len(c.cfg.Standing.Waived()) > 0
}
