package certifier

import (
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/proof"
)

// The count lets a seat on doubtful data vote, but two of its four intact seats may lie, and the other two may
// have missed its lock. Shard 0's log makes up for that in a ballot, and fence/doubt.go protects the logs. Nothing does in a confirmation, or when the
// seat is counted by a peer. So both wait until the log has given it a lock.
//
// To see a round go by is not enough: a liar can pass on an old one, and so can a sequencer that has been deposed.
// But a sequencer asks for prepare votes before it logs a round, and for locks afterwards. If it has asked this
// process for both, it has logged since this process began. It then still led, and had every round that was locked before.

// rejoining follows a certifier from its start to such a lock.
type rejoining struct {
	asked *ballot.Rank // the first header of the epoch that it was asked to prepare
	done  bool
}

func (r *rejoining) notePrepare(rank ballot.Rank) {
	if r.asked == nil {
		r.asked = &rank
	}
}

func (r *rejoining) noteLock(rank ballot.Rank) {
	r.done = r.done || r.asked != nil && rank.Compare(*r.asked) >= 0
}

// Recovered reports whether doubtful data has made up for what it may have lost, and so may be called intact.
func (c *Certifier) Recovered() bool { return c.rejoining.done && c.registry.Recovered() }

// Awaited names the replicas that it must hear before it serves their shard, as long as it has too few intact peers.
func (c *Certifier) Awaited() []string { return c.registry.Awaited() }

// reviewDoubt ends the registry's doubt once five intact peers have answered. They include an honest one of any five that signed something.
func (c *Certifier) reviewDoubt() {
	if c.catchUp.intact.Len() >= proof.Quorum || c.excused() {
		c.registry.EndDoubt()
	}
}

// knowsItsLock reports whether the certifier's lock is at least as high as any that its seat has voted for.
func (c *Certifier) knowsItsLock() bool { return c.intact() || c.excused() || c.rejoining.done }
