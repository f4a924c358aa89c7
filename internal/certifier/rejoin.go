package certifier

import "keelstone.example/keelstone/internal/consensus/ballot"

// The count lets a seat on doubtful data vote, but two of its four intact seats may lie, and the other two may
// have missed its lock. Shard 0's log makes up for that in a ballot. Nothing does in a confirmation, or when the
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
// A mark that few peers have shown is not stored, so the data would lack it again after a restart.
func (c *Certifier) Recovered() bool { return c.rejoining.done && c.registry.StoredAllMerged() }

// knowsItsLock reports whether the certifier's lock is at least as high as any that its seat has voted for.
func (c *Certifier) knowsItsLock() bool { return c.intact() || c.excused() || c.rejoining.done }
