package rollback

import (
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/consensus/ballot"
)

// A certifier stores a certificate only with its next vote, so the last round may be on its disk only as a lock.
// If the other six are on snapshots, any five of them could open a ballot that never hears of that lock, and
// they catch up from any four peers. Only the poll waits for every seat, so it carries the locks.

// locker is a certifier's logic.
type locker interface {
	Lock() *ballot.Prepared
	AdoptLock(*ballot.Prepared) error
}

func (g *Gate) lock() *ballot.Prepared {
	lock := g.cfg.Lock
	if seat, ok := g.logic.(locker); ok {
		lock = seat.Lock()
	}
	return lock
}

// lockFor returns this node's lock if the asker may need it. A lock takes tens of kilobytes, and a request is repeated each tick.
func (g *Gate) lockFor(asker roster.Node, m *Request) *ballot.Prepared {
	lock := g.lock()
	if rank := lock.Rank(); asker.Role != roster.Certifier || rank.Round <= m.Round || rank.Compare(m.HasLock) <= 0 {
		return nil
	}
	return lock
}

// adoptLocks follows learnNewest, as a lock counts only beside the round that it stands on.
// It offers each lock, so that a liar's forged one cannot hide a true one.
func (g *Gate) adoptLocks(p *poll) {
	seat, ok := g.logic.(locker)
	if !ok {
		return
	}
	for _, peer := range g.env.Roster().Certifiers() {
		if err := seat.AdoptLock(p.locks[peer.Name]); err != nil {
			g.env.Log.Warn("ignored a lock that does not verify", "peer", peer.Name, "error", err)
		}
	}
}
